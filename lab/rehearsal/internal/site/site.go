// Package site is what every part of a rehearsal on one machine has in common: what is played, where,
// and where its traces go. None of that changes once the machines have agreed on who takes part.
package site

import (
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/faults"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/x/changeover/types"
)

// Site is one machine's view of a run.
type Site struct {
	Scenario  scenario.Scenario
	Layout    *layout.Layout
	Hosts     []layout.Host
	Host      layout.Host // this one
	Returning bool        // to a run that it was part of

	Out      string // the run's folder
	Record   *record.Writer
	Narrator *Narrator
}

// MayStrike reports whether any fault with one of the verbs could fall on a process.
func (s *Site) MayStrike(p *layout.Process, verbs ...scenario.Verb) bool {
	return faults.MayStrike(s.Scenario.Faults, p, verbs...)
}

// First reports whether this host is the one that conducts the run, and gathers its record.
func (s *Site) First() bool { return s.Host.Name == s.Hosts[0].Name }

// Own lists those of the processes that this host runs.
func (s *Site) Own(processes []*layout.Process) []*layout.Process {
	return layout.On(s.Host.Name, processes)
}

// Names lists the names of some processes.
func Names(processes []*layout.Process) (names []string) {
	for _, p := range processes {
		names = append(names, p.Name)
	}
	return names
}

// HubEpoch is the time between the hub's updates of its consumers' sets.
func (s *Site) HubEpoch() time.Duration {
	return time.Duration(s.Scenario.Hub.Epoch) * genesis.StockBlockTime
}

// Mark records a point that the run has reached.
func (s *Site) Mark(mark record.Mark) {
	s.Record.Write(record.Entry{Chain: s.Layout.Chain.ID, Mark: &mark})
}

// Switched reports whether the new set has committed a block.
func Switched(s *types.QueryStatusResponse) bool {
	return s.Changeover.Phase == types.PhaseSwitched || s.Changeover.Phase == types.PhaseSettled
}

// BlockTime is the interval that a chain aims at.
func (s *Site) BlockTime(chain layout.Chain) time.Duration {
	if chain.ID == s.Layout.Chain.ID {
		return s.Scenario.Chain.BlockTime
	}
	return genesis.StockBlockTime
}
