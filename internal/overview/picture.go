// Package overview is one picture of a changeover: its phase, both sets, the gate, the nodes that
// are fetching state, and every link. The status command, the doctor, the live page and the metrics
// are all drawn from it, so they cannot disagree.
//
// It does no I/O. Package gather fills a picture in from live chains.
package overview

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"example.org/changeover/handoff"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

// A Picture is a changeover at one height. It rests on the word of the endpoints that were asked.
type Picture struct {
	Chain     string    `json:"chain"`
	Height    int64     `json:"height"`
	BlockTime time.Time `json:"block_time"`
	Taken     time.Time `json:"taken"`

	Phase handoff.Phase `json:"phase"`
	Plan  *Plan         `json:"plan"` // the latest; nil if there has been none
	Gate  *Gate         `json:"gate"` // nil unless a plan waits at it
	// Old is the set that the plan replaces or, with no plan, the one that signs.
	Old Set `json:"old"`
	// New is the set that waits and, from the swap on, the one that signs.
	New  Set   `json:"new"`
	Held *Held `json:"held"`
	// Overlap is nil unless one is running.
	Overlap *Overlap `json:"overlap,omitempty"`
	// ShedPower is the power of those who are shed. No more are shed beyond the allowance, but it can grow past it.
	ShedPower     int64 `json:"shed_power"`
	ShedAllowance int64 `json:"shed_allowance"`
	// Alarm says why the source in power can no longer be relied on to keep the set current, if so.
	Alarm string `json:"alarm,omitempty"`
	// InPower is the source of the set that CometBFT was last given.
	InPower string `json:"source_in_power"`
	// Settles is when no old stake will answer for any handoff so far. It is zero if that is so already.
	Settles time.Time `json:"settles,omitzero"`
	// ByVotes is set in a stall, if the standings of those who sign are by a node's votes for the next block.
	ByVotes bool `json:"by_votes,omitempty"`
	// Handoffs is L of each swap there has been, oldest first. A restart on other validators has none.
	Handoffs []int64 `json:"handoffs"`

	// Followed are the chains whose validators the plan in power follows, and a pending one.
	Followed []Followed `json:"followed,omitempty"`

	// Governance is nil while staking is in power, and on a chain that lacks x/gov or x/staking.
	Governance *Governance `json:"governance,omitempty"`

	Links []Link `json:"links"`
	Nodes []Node `json:"nodes"`
	// Unread says what is left out because it could not be had.
	Unread []string `json:"unread"`
}

// A Plan is what governance approved.
type Plan struct {
	ID           uint64             `json:"id"`
	Source       string             `json:"source"` // of the new set, such as "provider"
	Provider     *ProviderTerms     `json:"provider,omitempty"`
	List         *types.ListTerms   `json:"list,omitempty"`
	Follow       *followtypes.Terms `json:"follow,omitempty"`
	Words        string             `json:"-"` // what matters most of those terms
	Bonus        string             `json:"bonus"`
	Overlap      time.Duration      `json:"overlap_ns,omitempty"`
	OverlapPay   types.Fraction     `json:"-"`
	SignersVotes string             `json:"signers_votes,omitempty"`
	Approved     time.Time          `json:"approved"`
	// Handoff is L: expected while armed, and certain from then on.
	Handoff  int64     `json:"handoff_height,omitempty"`
	Switched time.Time `json:"switched,omitzero"`
	Restart  bool      `json:"restart,omitempty"` // as by [IsRestart]
}

// IsRestart reports whether `changeover recover` wrote a changeover into a genesis file. No header hands over to its set.
func IsRestart(c types.Changeover) bool {
	return c.Phase == types.PhaseSettled && len(c.HandoffHash) == 0 && c.Planned.Height >= c.HandoffHeight
}

// ProviderTerms say where on a provider the new set comes from. They are not the module's own type, so that
// a node can draw its metrics without linking Interchain Security.
type ProviderTerms struct {
	Consumer        string   `json:"consumer_id"`
	Connection      string   `json:"connection_id"`
	TransferChannel string   `json:"transfer_channel_id"`
	RewardDenoms    []string `json:"reward_denoms"`
	FeeShare        float64  `json:"fee_share"`
}

// The sources that the tools know.
const (
	Staking  = "staking"
	List     = "list"
	Provider = "provider"
	Follow   = "follow"
)

// ModuleSource is the name of the source that another module is, or with none, of staking.
func ModuleSource(module string) string {
	if module == "" {
		return Staking
	}
	return "x/" + Plain(module)
}

// sourceName finds the word in changeover.provider.v1.Terms, and in changeover.v1.StakingTerms.
var sourceName = regexp.MustCompile(`(\w+)\.v\d+\.Terms$|(\w+)Terms$`)

// PlanOf describes a plan. Package gather adds its terms.
func PlanOf(plan types.Plan) *Plan {
	described := &Plan{Bonus: plan.HandoffBonus.String(), Overlap: plan.Rules.Handoff().Overlap, SignersVotes: plan.SignersVotes}
	described.OverlapPay = types.CutsOf(plan.Rules.Handoff(), nil).Overlap
	if name := sourceName.FindStringSubmatch(plan.Source.GetTypeUrl()); name != nil {
		described.Source = strings.ToLower(name[1] + name[2])
	}
	// A chain's own source must not pass for one that the tools know.
	typeURL, module := plan.Source.GetTypeUrl(), types.ModuleTerms{}
	switch ours := strings.HasPrefix(typeURL, "/changeover."); {
	case typeURL == "":
	case !ours && slices.Contains([]string{"", Staking, List, Provider, Follow}, described.Source):
		described.Source = "/" + Plain(strings.TrimPrefix(typeURL, "/"))
	case ours && described.Source == "module" && module.Unmarshal(plan.Source.Value) == nil:
		described.Source = "x/" + Plain(module.Module)
	}
	return described
}

// A Gate says whether the swap may go ahead, and why.
type Gate struct {
	Open   bool   `json:"open"`
	Reason string `json:"reason"`
	// Margin is the ready power at which it opens without waiting.
	Margin int64 `json:"margin_power"`
	// Backlog is set if it waits only for queued transactions to clear.
	Backlog bool `json:"backlog,omitempty"`
	// PatienceEnds is when it will open if no more power arrives. It is set only if nothing else holds the gate.
	PatienceEnds time.Time `json:"patience_ends,omitzero"`
}

// Held is an update of the set that the chain holds back, since it lacks a live quorum.
type Held struct {
	Set   Set       `json:"set"`   // empty while a plan is pending: the chain then tells of the plan's set alone
	Until time.Time `json:"until"` // the chain then raises its alarm
}

// Ready says how much of the update's set is.
func (h *Held) Ready() string {
	if len(h.Set.Validators) == 0 {
		return "too little"
	}
	return "only " + Percent(h.Set.Share(h.Set.Present))
}

// A Node is what one node says of itself.
type Node struct {
	Name     string `json:"name"`
	Stage    string `json:"stage"` // one of the node's own, or Unanswered
	Height   int64  `json:"height"`
	Fetched  int64  `json:"state_bytes_fetched"`
	Total    int64  `json:"state_bytes_total"`
	MayLeave bool   `json:"may_leave"`
	// Stock is set for one on the SDK's own start command, which says nothing of what follows.
	Stock bool `json:"stock,omitempty"`
	// BlockTime is that of a stock node's last block.
	BlockTime time.Time `json:"-"`
	// Uncounted says why the chain does not count its key as ready, and Withholding why its signing guard holds back.
	Uncounted   string `json:"uncounted,omitempty"`
	Withholding string `json:"withholding,omitempty"`
	// Override is the position at which an operator could overrule the guard, if it is a validator that the guard holds back.
	Override string `json:"override,omitempty"`
	// Cause is the guard's word for Withholding. Standby is set while another node signs with its key.
	Cause   string `json:"cause,omitempty"`
	Standby bool   `json:"standby,omitempty"`
}

// The stages that matter here.
const (
	Unanswered = "unanswered"
	Joining    = "joining"
	Uncounted  = "uncounted"
	NodeBehind = "behind" // a stock node that had caught up, and still says so
	NodeReady  = "ready"
)

// Synced is the share of the state that the node holds.
func (n Node) Synced() float64 {
	switch {
	case n.Stage != Joining && n.Stage != Unanswered:
		return 1
	case n.Total > 0:
		return min(1, float64(n.Fetched)/float64(n.Total))
	}
	return 0
}

// Synced is the share of the state that the nodes hold between them.
func (p *Picture) Synced() (share float64) {
	for _, node := range p.Nodes {
		share += node.Synced() / float64(len(p.Nodes))
	}
	return share
}

// Signing is the set that the chain depends on now.
func (p *Picture) Signing() Set { return *p.signing() }

func (p *Picture) signing() *Set {
	if p.Phase == handoff.Switched || p.Phase == handoff.Settled || p.Phase == handoff.Committed && p.Height >= p.Plan.Handoff {
		return &p.New
	}
	return &p.Old
}

// Stall calls those of that set silent who are not voting on the next block, and no others.
func (p *Picture) Stall(voting func(address string) bool) {
	validators := p.signing().Validators
	for i, v := range validators {
		if voting(v.Address) {
			validators[i].State = Signing
		} else if v.State != Shed {
			validators[i].State = Silent
		}
	}
	*p.signing(), p.ByVotes = NewSet(validators), true
}

// StallAfter is how long a chain may go without a block before it is said to have stalled.
const StallAfter = 30 * time.Second

// Stalled is how long the chain has made no block, or zero if that is not yet remarkable.
func (p *Picture) Stalled() time.Duration {
	if age := p.Taken.Sub(p.BlockTime); age > StallAfter {
		return age
	}
	return 0
}
