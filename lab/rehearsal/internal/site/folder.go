package site

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/layout"
)

const (
	// ProfilesFolder holds the profiles of CPU and heap.
	ProfilesFolder = "profiles"
	// TailsExtension is that of the file in which a host keeps the ends of its logs.
	TailsExtension = ".tails"
)

// Open makes the run's folders, and begins this host's record and its log.
func (s *Site) Open() (err error) {
	if s.Record, err = record.Create(s.RecordDir(), record.Conductor(s.Host.Name)); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(s.RecordDir(), "scenario.toml"), []byte(s.Scenario.Source), 0o600); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(s.Path("logs"), 0o750), os.MkdirAll(s.Path("homes"), 0o700), os.MkdirAll(s.Path(ProfilesFolder), 0o750)); err != nil {
		return err
	}
	return s.Narrator.openLog(s.Path("logs", "run.log"))
}

// Close undoes as much as Open has done. It may be called more than once.
func (s *Site) Close() {
	if s.Record != nil {
		_ = s.Record.Close() // a run that got as far as its end has closed it already, and seen the error
	}
	s.Narrator.closeLog()
}

// RecordDir holds the record, from which the audit works.
func (s *Site) RecordDir() string { return record.Dir(s.Out) }

// WireFile has the partitions and delays that are in force.
func (s *Site) WireFile() string { return s.Path("homes", "wire.json") }

// LoadStartFile tells the load clients, by existing, to begin.
func (s *Site) LoadStartFile() string { return s.Path("homes", "load-begun") }

// LoadStopFile tells the load clients, by existing, to offer no more.
func (s *Site) LoadStopFile() string { return s.Path("homes", "load-ended") }

// LoadProgressFile is where a load client keeps its counts.
func (s *Site) LoadProgressFile(p *layout.Process) string {
	return filepath.Join(s.Home(p), "progress.json")
}

// WakeFile tells the relayers that have fallen behind, by existing, to wake.
func (s *Site) WakeFile() string { return s.Path("homes", "relayers-wake") }

// Path is that of a file in the run's folder.
func (s *Site) Path(parts ...string) string {
	return filepath.Join(append([]string{s.Out}, parts...)...)
}

// FoundingMark is an empty file, since a name outlasts a loss of power better than contents do.
func (s *Site) FoundingMark(founded time.Time) string {
	return s.Path("homes", fmt.Sprint("founded-", founded.UnixNano()))
}

// Home is a process's own folder.
func (s *Site) Home(p *layout.Process) string { return s.Path("homes", p.Name) }

// BehaviourPath is the file from which a process learns how to misbehave.
func (s *Site) BehaviourPath(p *layout.Process) string {
	return s.Path("homes", p.Name, "behaviour.json")
}

// GoneDir has an empty file for every process that has left for good.
// The load's fixed wallets go by it, as people go by an operator's notice.
func (s *Site) GoneDir() string { return s.Path("homes", "gone") }

// AnnounceDeparture adds some processes to the GoneDir.
func (s *Site) AnnounceDeparture(names []string) error {
	err := os.MkdirAll(s.GoneDir(), 0o700)
	for _, name := range names {
		err = errors.Join(err, os.WriteFile(filepath.Join(s.GoneDir(), name), nil, 0o600))
	}
	return err
}
