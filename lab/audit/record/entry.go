package record

import (
	"crypto/sha256"
	"strings"
	"time"
)

// An Entry is one thing that a client did or saw. Exactly one of its pointers is set.
type Entry struct {
	At    time.Time // on the rehearsal's clock, which no fault skews; the Writer fills it in if zero
	Chain string    // the chain's id
	Node  string    // the node that answered, by its name in the Manifest; empty behind a gateway

	// What nodes returned.
	Header     *Header
	Validators *Validators
	Block      *Block
	Query      *Query
	Vote       *Vote
	Status     *Status
	Unserved   *Unserved

	// The life of a transaction.
	Tx      *Tx
	Attempt *Attempt
	Saved   *Saved
	Lookup  *Lookup

	// What stand-alone light clients made of the chain.
	Followed *Followed

	// What the run itself did.
	Mark   *Mark
	Fault  *Fault
	Usage  *Usage
	Strain *Strain
	Loss   *Loss
	Panics *Panics
	Attack *Attack

	// What a crowd offered, and how soon that was refused.
	Overload *Overload

	// Where the time went. No check rests on these.
	Trace    *Trace
	Activity *Activity
}

// A Hash identifies a transaction, as CometBFT does.
type Hash [sha256.Size]byte

// HashOf returns the hash of a transaction's bytes.
func HashOf(tx []byte) Hash { return sha256.Sum256(tx) }

// A Header is an answer to /commit. The first entry for a height dates that height.
type Header struct {
	Signed []byte // tendermint.types.SignedHeader
}

// Validators is an answer to /validators, all pages. The audit finds sets by their hash, so a
// writer need only record one that it has not recorded before.
type Validators struct {
	Height  int64
	Members []Validator
}

// A Validator is a member of a set.
type Validator struct {
	PubKey []byte `json:"pub_key"` // ed25519
	Power  int64  `json:"power"`
}

// A Block is the answers to /block and /block_results for one height.
type Block struct {
	Block   []byte // tendermint.types.Block
	Results []byte // tendermint.abci.ResponseFinalizeBlock
}

// A Query is an ABCI query and its answer, with a proof if one was asked for.
type Query struct {
	Path     string
	Data     []byte
	Response []byte // tendermint.abci.ResponseQuery
	Latest   bool   // it named no height; the entry's time is then that of the asking
}

// A Vote is a prevote or precommit, seen outside any commit.
type Vote struct {
	Vote []byte // tendermint.types.Vote
}

// The first and the last of a node's stages.
const (
	StageJoining = "joining" // it is fetching the state
	StageReady   = "ready"   // it claims to hold verified state at the tip
)

// Status is what a node says of itself. A node that does not answer leaves no entry.
type Status struct {
	Stage        string // from changeover_node: joining, catching_up, filling_archive or ready
	Height       int64  // from /abci_info
	AppHash      []byte // from /abci_info: the state after Height
	Earliest     int64  // from /status: the oldest block that it holds
	StateFetched int64  // bytes, from changeover_node, as are the next two
	StateTotal   int64
	StateServed  int64
}

// Unserved is a node's answer that it does not have something.
type Unserved struct {
	Route  string // "block", "block_results", "commit" or "validators"
	Height int64
	Error  string
}

// TxKind says what a transaction is for.
type TxKind uint8

// All but probes count as payments.
const (
	Payment  TxKind = iota // moves coins within the chain
	Cold                   // reads and amends an old record
	Transfer               // sends a packet on an unordered channel
	Ordered                // sends a packet on an ordered channel
	Probe                  // sends a packet that is no part of the offered load
	Call                   // executes a contract
)

// A Tx is a valid transaction that a client means to get saved. It is written before it is first sent.
type Tx struct {
	Bytes    []byte
	Kind     TxKind
	Due      time.Time // when the schedule said to send it, however late the client was
	Replaces Hash      // if the same payment had to be signed again: the transaction that it stands in for
	Fixed    bool      // its wallet uses one node and sends it once, so it has one Attempt and may never be saved
}

// Reply is a client's reading of what came of one attempt.
type Reply uint8

// The replies to an attempt.
const (
	NoReply      Reply = iota // no live, caught-up node was reached, or none answered
	Accepted                  // queued, now or by an earlier attempt
	Duplicate                 // turned away because an earlier attempt had got through
	Refused                   // a live, caught-up node turned it away; a client that resends will try again
	RefusedFinal              // turned away with a non-zero code, and the client gives up
)

// An Attempt is one broadcast. The entry's time is that of the reply, and its Node is the node asked, if the client chose one.
type Attempt struct {
	Tx        Hash
	Sent      time.Time
	Reply     Reply
	Deferred  bool   // with NoReply: a node did answer, but only that the client should send it again
	Code      uint32 // of the reply; zero if that was an RPC error, or never came
	Codespace string
	Log       string // the node's log or the transport's error; empty on success
}

// Saved is a client seeing its transaction in a committed block. The entry's time ends its wait.
type Saved struct {
	Tx     Hash
	Height int64
	Code   uint32

	Late   time.Duration // how much of the wait the client itself took, in sending it and in reading the block
	Queued bool          // it waited for a connection, since the node held all that the client may open
}

// A Lookup is an answer to /tx.
type Lookup struct {
	Tx       Hash
	Height   int64 // zero if the node did not find it
	Code     uint32
	Error    string
	Earliest int64 // if not found: the oldest block that the node said it holds
	Latest   int64 // and the newest, asked before the lookup
}

// Followed is a stand-alone light client's attempt to catch up. The entry's Node names the watcher.
// A watcher writes one for its root of trust, and then one for each time it wakes.
type Followed struct {
	Height int64
	Hash   []byte // of the header that it now trusts
	Error  string // set instead if it could not
}

// MarkKind names a moment of the run.
type MarkKind string

// The moments of a run.
const (
	LoadBegan       MarkKind = "load_began"
	LoadEnded       MarkKind = "load_ended"       // nothing is due after this
	LoadClosed      MarkKind = "load_closed"      // a load client has made its last payment due; Who is set
	PlanApproved    MarkKind = "plan_approved"    // one for each leg of the route; Height is set
	PlanRenewed     MarkKind = "plan_renewed"     // the latest leg's plan was cancelled, and has been approved again; Height is set
	RelayerSlept    MarkKind = "relayer_slept"    // Who and Height are set
	RelayerWoke     MarkKind = "relayer_woke"     // Who and Height are set
	ProposalRefused MarkKind = "proposal_refused" // one of the first few that a node's log calls invalid; Who is the node, and Note the line
	Ejected         MarkKind = "ejected"          // a load client's gateway took a node out of service; Who is set
	DrainEnded      MarkKind = "drain_ended"
	SurveyOpened    MarkKind = "survey_opened" // the first entry of a survey's file; Who is set
	SurveyClosed    MarkKind = "survey_closed" // its last; Who is set
	RunFailed       MarkKind = "run_failed"    // the run could not be carried through; Note says why
)

// A Mark is a moment of the run.
type Mark struct {
	Kind   MarkKind
	Height int64
	Who    string
	Note   string
}

// A Fault is the beginning or the end of one of the Manifest's faults.
type Fault struct {
	Index int      // into Manifest.Faults
	Nodes []string // the nodes, relayers or couriers that it holds
	Ended bool     // false when it begins; true once it has been undone
	Error string   // why it could not be carried out

	Flipped map[string][]string // at the end of a corrupt: by node, the files of its data folder that were damaged
}

// An Attack is how often the stranger that the entry's Node names has delivered one of its attacks, since it last
// said. With a count of zero, it says that it is trying.
type Attack struct {
	Name      string
	Delivered int
}

// Usage is what the entry's Node has cost since its process started.
type Usage struct {
	CPU           time.Duration
	Uptime        time.Duration
	RSSBytes      int64 // at its peak
	ResidentBytes int64 // just then
	StoredBytes   int64 // its data on disk; zero if not measured this time
}

// Conductor names the process that runs the others on a host.
func Conductor(host string) string { return "run-" + host }

// Strain is how hard the machine that the entry's Node names has lately been working.
type Strain struct {
	Busy      float64 // the share of its cores
	FreeBytes int64   // of memory
	Time      *CoreTime
}

// CoreTime is how the cores that the run may use have spent their seconds, since the machine started.
type CoreTime struct {
	Cores                   int
	Busy, Idle, Disk, Steal float64
}

// A Trace is the next piece of the file in which the entry's Node marked its transactions and blocks.
type Trace struct {
	Marks []byte
}

// Activity is what the threads of the entry's Node did in a stretch that has just ended.
type Activity struct {
	Over                time.Duration
	CPU, Kernel, Queued time.Duration // on a core; of that, in the kernel; and waiting for a core
	// Of so many looks at it, some found a thread that could run, and some only threads that waited for the disk.
	Looks, Runnable, OnlyOnDisk int
	ThreadsOnDisk               int // summed over the looks
}

// Panics is what the log of the entry's Node tells of panics, recovered or not, over all its starts.
type Panics struct {
	Count int
	First []string // the lines of the first few, and of the first that was fatal
}

// IsFatal reports whether a line of a log tells of a panic that ended its process, or its part in consensus.
func IsFatal(line string) bool {
	return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") || strings.Contains(line, "CONSENSUS FAILURE")
}

// A Loss is a machine falling silent, which no scenario asked for, or being heard again.
// One that begins is dated by the machine's last word.
type Loss struct {
	Host      string
	Processes []string
	Ended     bool
}
