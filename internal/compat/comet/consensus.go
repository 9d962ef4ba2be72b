package comet

import (
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// The consensus machine, its reactor, and what each knows of a round.
type (
	Consensus        = consensus.State
	ConsensusReactor = consensus.Reactor
	PeerState        = consensus.PeerState
	TimeoutTicker    = consensus.TimeoutTicker
	RoundState       = cstypes.RoundState
	RoundStepType    = cstypes.RoundStepType
	HeightVoteSet    = cstypes.HeightVoteSet
)

// The steps of a round, in their order.
const (
	RoundStepNewHeight     = cstypes.RoundStepNewHeight
	RoundStepNewRound      = cstypes.RoundStepNewRound
	RoundStepPropose       = cstypes.RoundStepPropose
	RoundStepPrevote       = cstypes.RoundStepPrevote
	RoundStepPrevoteWait   = cstypes.RoundStepPrevoteWait
	RoundStepPrecommit     = cstypes.RoundStepPrecommit
	RoundStepPrecommitWait = cstypes.RoundStepPrecommitWait
	RoundStepCommit        = cstypes.RoundStepCommit
)

// The consensus reactor's channels.
const (
	StateChannel       = consensus.StateChannel
	DataChannel        = consensus.DataChannel
	VoteChannel        = consensus.VoteChannel
	VoteSetBitsChannel = consensus.VoteSetBitsChannel
)

// Its messages, once they are decoded.
type (
	ConsensusMessage    = consensus.Message
	BlockPartMessage    = consensus.BlockPartMessage
	NewRoundStepMessage = consensus.NewRoundStepMessage
	ProposalMessage     = consensus.ProposalMessage
	ProposalPOLMessage  = consensus.ProposalPOLMessage
	VoteMessage         = consensus.VoteMessage
	VoteSetBitsMessage  = consensus.VoteSetBitsMessage
)

// The functions that decode its messages and its log, and make its timer.
var (
	ConsensusMessageFromProto = consensus.MsgFromProto
	NewWALDecoder             = consensus.NewWALDecoder
	WALToProto                = consensus.WALToProto
	NewTimeoutTicker          = consensus.NewTimeoutTicker
)

// WALFailure is what CometBFT logs once it cannot write the consensus log. It says so in no other way.
const WALFailure = "Periodic WAL flush failed"
