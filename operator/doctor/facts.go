package doctor

import (
	"time"

	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"

	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

// Facts are all that the rules look at: the picture, and what is too dull to be in it.
type Facts struct {
	*overview.Picture
	// Subject is the plan in question: a draft, or else the latest that was not cancelled. It may be nil.
	Subject *overview.Plan
	// Incumbent is the plan in power, or nil.
	Incumbent *overview.Plan
	// Electorate is who votes, if there is a draft. It is nil on a chain that lacks x/gov or x/staking.
	Electorate *overview.Governance
	Draft      *Draft
	Gov        gov.Params   // if the draft is still to be submitted
	Basis      *types.Basis // the plan in power, if there is a draft; nil on 0.3.0
	Rivals     []uint64     // other undecided proposals that plan or cancel, if there is a draft
	Refusal    error        // why the chain would refuse the draft's changes to a list

	Unbonding      time.Duration
	EvidenceWindow time.Duration            // as it will be, if the draft changes it
	Consensus      cmtproto.ConsensusParams // as they are now
	CommunityPool  sdk.Coins
	NoPool, NoGov  bool   // the chain lacks x/distribution, or x/gov
	Governance     string // the address that may plan
	EVMNeedsStake  bool   // it has an EVM, which looks the proposer up in x/staking
	RunsContracts  bool

	Provider  *Provider               // nil unless the subject names a provider, and its address is known
	Follow    *Follow                 // nil unless the subject follows another chain
	Own       *Own                    // nil if the subject names a provider
	Published []types.ListedValidator // a roster's validators; nil with no roster
	Couriers  map[string]error        // why a courier cannot pay, by chain; nil with no courier's configuration
	Signers   map[string]string       // that courier's address, by chain
	Holders   []Holder                // the chain's endpoints that have said which blocks they have
	Named     map[string][]string     // the clients that it keeps, on each chain that it serves

	PublishedAsEqual bool             // the roster is a folder, which names no powers
	Unindexed        map[string]error // its endpoints that have no transaction index, by chain
	Unnamed          error            // why it would not start
	Node             *Node            // nil with no node's home
}

// A Draft is a proposal that has not been put to the vote.
type Draft struct {
	Foreign        string // the type of its terms, if that is not the library's
	Plan           *overview.Plan
	Submission     *Submission // nil once governance has taken it
	Authority      string
	Cancels        bool                              // it first cancels the plan that is pending
	EvidenceWindow time.Duration                     // that it sets before the plan; zero if none
	Params         []*consensustypes.MsgUpdateParams // that come before the plan
	CancelsID      uint64                            // the id of that plan, or zero for any
	Msg            *types.MsgPlan                    // with a stand-in for foreign terms
	Changes        *types.ListChanges                // its terms, if they change single members
	Encoded        []byte                            // that message, by which the draft is told from other proposals
	Others         []string                          // the types of its messages that are no part of a changeover
}

// Provider is what the provider says of the consumer that a plan names.
type Provider struct {
	Route      gather.ProviderRoute
	RouteErr   error
	Unbonding  time.Duration
	Rewards    []Reward // none if the plan's channel is not open
	HijackedBy string
	Spent      bool   // it had its one channel under an earlier plan, and the chain has given it up or left it
	Unproven   *Queue // nil unless the chain lacks only the proof that it has the provider's newest set

	Consumer    Consumer
	ConsumerErr error
	Rivals      []string // other consumers that are registered on the same connection
}

// A Reward is a coin that the plan pays in.
type Reward struct {
	Denom, OnProvider string
	Err               error // why the provider's name for it is not known
}

// Queue is the updates that the provider has made for a consumer, and sends at its next epoch.
type Queue struct {
	Bytes         int
	BlocksToEpoch int64
}

// Consumer is a chain's registration with the provider.
type Consumer struct {
	Chain, Owner, Connection string
	Phase                    ConsumerPhase
	Spawn                    time.Time
	Unbonding                time.Duration
	RewardDenoms             []string // that the provider accepts from it
	// OptedIn are the validators that it has or would have; SharedKeys, those of them that use their provider key.
	OptedIn    overview.Set
	SharedKeys []string
}

// ConsumerPhase is how far a consumer has come.
type ConsumerPhase string

// The phases that matter here.
const (
	Launched ConsumerPhase = "launched"
	Stopped  ConsumerPhase = "stopped"
	Deleted  ConsumerPhase = "deleted"
)

// Node is what a node's home and its RPC say of it.
type Node struct {
	overview.Node
	RPC       string
	Validator string   // its consensus address, if it has said
	Peers     []string // their monikers; nil if it did not say
	Archive   bool
	// TrustServers counts the RPC servers through which it can find signed headers.
	TrustServers         int
	ServersByVariable    bool // config.toml says that a variable gives them
	DataBytes, FreeBytes int64
	Settings             StockSettings
	NoRoom               bool          // a stock node has said that it keeps none for heartbeats
	HasSender            bool          // a stock node has said that one runs in its process
	BlockInterval        time.Duration // the mean, over the blocks that a stock node has
}
