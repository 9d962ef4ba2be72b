package doctor

import (
	"strings"
	"time"

	"example.org/changeover/internal/overview"
	sender "example.org/changeover/x/changeover/ready"
)

// StockSettings are those that matter only on the SDK's own start command.
type StockSettings struct {
	SignerAddress   string // priv_validator_laddr
	NoRecheck       bool
	NoBroadcast     bool
	AppMempool      bool // the wiring then keeps heartbeats beside it
	MinRetainBlocks int64
}

func (f *Facts) hasStockNode() bool { return f.hasNode() && f.Node.Stock }

func (f *Facts) hasOurNode() bool { return f.hasNode() && !f.Node.Stock }

func (f *Facts) isValidator() bool {
	_, isOld := f.Old.Find(f.Node.Validator)
	_, isNew := f.New.Find(f.Node.Validator)
	return isOld || isNew
}

// stockSettings checks what our own node would see to by itself.
func stockSettings(f *Facts, found *findings) {
	s := f.Node.Settings
	if s.SignerAddress != "" && !sender.CanRelay(s.SignerAddress) && !f.Node.HasSender {
		scheme, _, _ := strings.Cut(s.SignerAddress, "://")
		found.add(Problem, "Its remote signer connects by %s, so it can send no heartbeat or notice.", scheme).
			mend("Give priv_validator_laddr a tcp:// or unix:// address until the handoff.")
	}
	if s.NoBroadcast && f.isValidator() {
		found.add(Problem, "Its mempool passes nothing on, so its heartbeats and its notice reach no other proposer.").
			mend("Set broadcast = true under [mempool] in config.toml.")
	}
	if s.NoRecheck && !s.AppMempool {
		found.add(Warning, "Its mempool does not recheck, so it keeps no room for heartbeats when it is full.").
			mend("Set recheck = true under [mempool] in config.toml.")
	}
	if f.Node.NoRoom && !s.AppMempool {
		found.add(Warning, "It keeps no room for heartbeats in its mempool, so a lasting backlog would keep the gate shut.").
			mend("Have the daemon use daemon.WithRoom, and set type = \"flood\" under [mempool] in config.toml. Until then, have all validators raise minimum-gas-prices while mempools are full.")
	}
	if kept, prunes := f.blocksKeptFor(); prunes && kept < f.longestTrust() {
		found.add(Warning, "It keeps blocks for about %s, and a counterparty may need the handoff's header for %s.", overview.Span(kept), overview.Span(f.longestTrust())).
			mend("Set min-retain-blocks = 0 in app.toml on some node that stays, and name that among the endpoints of couriers and relayers.")
	}
}

// blocksKeptFor goes by the SDK's rule: it prunes no block that min-retain-blocks or the evidence's age in blocks covers.
func (f *Facts) blocksKeptFor() (_ time.Duration, prunes bool) {
	blocks := max(f.Node.Settings.MinRetainBlocks, f.Consensus.GetEvidence().GetMaxAgeNumBlocks())
	return time.Duration(min(float64(blocks)*float64(f.Node.BlockInterval), 1<<62)), f.Node.Settings.MinRetainBlocks > 0 && f.Node.BlockInterval > 0
}

func (f *Facts) longestTrust() (longest time.Duration) {
	for _, link := range f.Links {
		if link.Theirs != nil {
			longest = max(longest, link.Theirs.TrustingPeriod)
		}
	}
	return longest
}
