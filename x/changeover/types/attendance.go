package types

import (
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
)

// Recruiter is a [Source] that may seat validators which it does not offer yet.
type Recruiter interface {
	// Candidates may send heartbeats, and are not told to leave, while the source is planned or in power.
	// Their powers must be positive, and mean nothing. It may read only state.
	Candidates(ctx sdk.Context) (handoff.Set, error)
}

// Attentive is a [SourceKind] whose offers depend on who is running.
type Attentive interface {
	// Attend is called at the end of every block but a chain's first, before any offer is read.
	Attend(ctx sdk.Context, attendance Attendance) error
}

// Attendance is what the module knows of who is running.
type Attendance struct {
	// Incumbent has the terms of the set that CometBFT was last given, and Planned those of a pending plan, or nil.
	// Either may be another kind's. If both are, the rest may be left empty.
	Incumbent, Planned Terms
	// Rules are those of the latest plan.
	Rules handoff.Rules
	// Ready have a heartbeat. Live are in the last commit, or have a heartbeat and have not fallen silent since.
	Ready, Live handoff.AddressSet
	// Heartbeats say when each of the ready was heard.
	Heartbeats handoff.Heartbeats
	// Earliest is the earliest time that a heartbeat which lands from now on can name.
	Earliest time.Time
	// Shed are left out of whatever the incumbent offers, until they send a heartbeat.
	Shed handoff.AddressSet
	// Held says that the incumbent's last offer has not been applied, or that a new one would not be yet.
	Held bool
}
