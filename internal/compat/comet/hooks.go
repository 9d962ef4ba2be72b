package comet

import (
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/events"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/internal/private"
)

// The consensus log, and its records.
type (
	WAL              = consensus.WAL
	WALMessage       = consensus.WALMessage
	EndHeightMessage = consensus.EndHeightMessage
)

// Overhear has consensus tell of each step that it enters, and of each vote that it counts. It does so with its lock held. The name must be new.
func Overhear(state *Consensus, name string, step func(*RoundState), vote func(*types.Vote)) error {
	bus, err := private.Field[events.EventSwitch](state, "evsw")
	if err != nil {
		return err
	}
	// The event itself is a pointer or a copy, by release.
	if err := (*bus).AddListenerForEvent(name, types.EventNewRoundStep, func(events.EventData) { step(&state.RoundState) }); err != nil {
		return err
	}
	return (*bus).AddListenerForEvent(name, types.EventVote, func(e events.EventData) { vote(e.(*types.Vote)) })
}

// WALOf returns where consensus keeps its log. It has opened that by the time that it starts its ticker, and does not use it before.
func WALOf(state *Consensus) (*WAL, error) { return private.Field[WAL](state, "wal") }

// KeepVotesQuiet stops a reactor that has started from telling every peer of each vote that consensus counts.
func KeepVotesQuiet(state *Consensus) error {
	bus, err := private.Field[events.EventSwitch](state, "evsw")
	if err == nil {
		(*bus).RemoveListenerForEvent(types.EventVote, "consensus-reactor")
	}
	return err
}
