// Package web draws a changeover in a browser: live, from a running chain, or as the report of a
// rehearsal. Both are one self-contained page. Go works out a [View], in its final words, and the
// script only lays it out.
//
// The plots are drawn by uPlot 1.6.32, which is copied unchanged from its npm package into uplot/.
package web

import "example.org/changeover/internal/overview"

// A View is all that the page shows. What is left empty is not drawn.
type View struct {
	Title     string     `json:"title"`
	Badge     string     `json:"badge"`
	Tone      Tone       `json:"tone"`
	Headline  string     `json:"headline"`
	Notices   []string   `json:"notices"`
	Steps     []Step     `json:"steps"`
	Tiles     []Tile     `json:"tiles"`
	Signers   []Signer   `json:"signers"`
	Plots     *Plots     `json:"plots"`
	Handovers []Handover `json:"handovers"`
	Nodes     []Chip     `json:"nodes"`
	Links     []Chip     `json:"links"`
}

// Tone is how something should strike the reader.
type Tone string

// The tones.
const (
	Plain Tone = "plain"
	Good  Tone = "good"
	Busy  Tone = "busy"
	Bad   Tone = "bad"
)

// GoodIf is Good, or else another tone.
func GoodIf(good bool, otherwise Tone) Tone {
	if good {
		return Good
	}
	return otherwise
}

// A Step is a phase on the way.
type Step struct {
	Name    string `json:"name"`
	Reached bool   `json:"reached"`
	Current bool   `json:"current"`
}

// A Tile is one of the few figures that matter most.
type Tile struct {
	Label string `json:"label"`
	Value string `json:"value"`
	Note  string `json:"note"`
	Tone  Tone   `json:"tone"`
}

// A Handover is a pair of sets, side by side.
type Handover struct {
	Old Side `json:"old"`
	New Side `json:"new"`
}

// A Side is a set, and what to say of it.
type Side struct {
	overview.Set
	Title  string `json:"title"`
	Note   string `json:"note"`
	Margin int64  `json:"margin_power"` // marked beside the quorum, unless it is zero
}

// A Chip is a node or a link.
type Chip struct {
	Name     string  `json:"name"`
	State    string  `json:"state"`
	Detail   string  `json:"detail"`
	Tone     Tone    `json:"tone"`
	Progress float64 `json:"progress"` // from 0 to 1
}
