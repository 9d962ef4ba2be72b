package cluster

import (
	"encoding/json"
	"fmt"
	"strings"

	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/machine"
)

// LoadSaved relies on a load client's leaving once all that it offered is saved.
func (c *Cluster) LoadSaved() bool {
	for _, said := range c.loadNotes() {
		if said.Loading {
			return false
		}
	}
	return true
}

// A Note is what a host says of itself with each pulse.
type Note struct {
	Payments load.Progress
	Loading  bool // a load client is still running
	Strain   machine.Strain
}

// noteOf is for the first host. Of one that has said nothing, it is the zero value.
func (c *Cluster) noteOf(host string) (said Note) {
	_ = json.Unmarshal(c.board.Note(host), &said)
	return said
}

// loadNotes are those of the hosts that have load clients.
func (c *Cluster) loadNotes() map[string]Note {
	notes := map[string]Note{}
	for _, p := range c.Layout.Role(layout.Load) {
		notes[p.Host.Name] = c.noteOf(p.Host.Name)
	}
	return notes
}

// LoadProgress adds up the hosts' latest counts of payments.
func (c *Cluster) LoadProgress() (total load.Progress) {
	for _, said := range c.loadNotes() {
		total.Add(said.Payments)
	}
	return total
}

// Strained names the machines that are running out of cores or memory.
func (c *Cluster) Strained() string {
	const busy, littleMemory = 0.9, 300e6
	var worst []string
	for _, host := range c.Hosts {
		strain := c.noteOf(host.Name).Strain
		if len(c.Hosts) > 1 && (strain.Busy > busy || strain.FreeMemory > 0 && strain.FreeMemory < littleMemory) {
			worst = append(worst, fmt.Sprintf("%s(%.0f%%, %.1f GB free)", host.Name, 100*strain.Busy, strain.FreeMemory/1e9))
		}
	}
	if len(worst) == 0 {
		return ""
	}
	return fmt.Sprintf("; %d strained: %s", len(worst), strings.Join(worst[:min(3, len(worst))], " "))
}

// SendNotes has each pulse from now on carry what noter says.
func (c *Cluster) SendNotes(noter func() Note) { c.noter.Store(&noter) }

func (c *Cluster) ownNote() []byte {
	noter := c.noter.Load()
	if noter == nil {
		return nil
	}
	text, _ := json.Marshal((*noter)()) // it is only numbers
	return text
}
