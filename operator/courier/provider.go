package courier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/relay"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// providerPace is how often each direction is read for packets, which come once in many blocks.
const providerPace = time.Second

// providerRelayer gives the chain what it waits for from the provider. Each step is worked out from the two
// chains' state alone, so a step that a rival took first is merely found to be done.
type providerRelayer struct {
	chain, provider *host
	feed            *feed
	budgets         map[string]relay.Budget // for transfers, which anyone can send
	memories        map[string]*relay.Memory
	channel, named  *line
	packets         map[string]*line // of the provider channel, by destination
	transfers       map[string]*line

	link       *ibcclient.Link      // of the task in hand: A is the chain and B the provider
	relays     map[string]relaying  // by connection
	watched    map[uint64]time.Time // by link
	longQueues map[uint64]longQueue // by link
	surveyed   time.Time
}

// relaying is the carrying of one connection's packets.
type relaying struct {
	link ibcclient.Link
	stop func()
}

func newProviderRelayer(between providerLink) *providerRelayer {
	chain, provider, statusBoard := between.chain, between.provider, between.statusBoard
	bothWays := func(what string) map[string]*line {
		return map[string]*line{
			provider.chain.ID(): statusBoard.line(provider.chain.ID(), what+" from "+chain.chain.ID()),
			chain.chain.ID():    statusBoard.line(chain.chain.ID(), what+" from "+provider.chain.ID()),
		}
	}
	return &providerRelayer{
		chain: chain, provider: provider, feed: between.tips, budgets: between.budgets, memories: between.memories,
		channel:    statusBoard.line(provider.chain.ID(), "provider channel"),
		named:      statusBoard.line(provider.chain.ID(), "clients of the plan"),
		packets:    bothWays("packets"),
		transfers:  bothWays("transfers"),
		relays:     map[string]relaying{},
		watched:    map[uint64]time.Time{},
		longQueues: map[uint64]longQueue{},
	}
}

func (e *providerRelayer) run(ctx context.Context) {
	var trouble backoff
	var turns ibcclient.Turns
	e.feed.each(ctx, func(view) {
		for moved := true; moved; {
			var err error
			moved, err = e.advance(turns.Begin(ctx, e.chain.chain, e.provider.chain))
			if trouble.note(ctx, err) {
				e.channel.report(riskOf(err))
			}
			trouble.backOff(ctx, &turns)
		}
	})
	e.stopRelaysBut()
}

func (e *providerRelayer) stopRelaysBut(records ...providertypes.ConsumerRecord) {
	for connectionID, running := range e.relays {
		if !slices.ContainsFunc(records, func(state providertypes.ConsumerRecord) bool { return state.Terms.ConnectionId == connectionID }) {
			running.stop()
			delete(e.relays, connectionID)
		}
	}
}

// advance takes the next step, if there is one, and reports whether it did.
func (e *providerRelayer) advance(ctx context.Context) (moved bool, err error) {
	// A step that waits for a stalled chain must not hide that from the operator.
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	ctx, end := step(ctx, e.chain.forDuties, e.provider.forDuties)
	defer end()
	response, err := providertypes.NewQueryClient(e.chain.chain).ConsumerRecord(ctx, &providertypes.QueryConsumerRecordRequest{})
	if err != nil && !lacksModule(err) {
		return false, err
	}
	if response.GetRecord().Id == 0 {
		return false, e.carryTransfers(ctx)
	}
	// A consumer that the chain has left may still be owed rewards, or have its channel to close.
	records := worthTending(append(slices.Clone(response.Earlier), response.Record))
	e.stopRelaysBut(records...)
	var failures []error
	var unnamed Risk
	for _, state := range records {
		ours, err := e.attach(ctx, state)
		if ours && err == nil {
			unnamed = cmp.Or(unnamed, e.unnamed(state))
			moved, err = e.tend(ctx, state)
		}
		failures = append(failures, err)
	}
	e.named.report(unnamed)
	return moved, errors.Join(failures...)
}

// worthTending leaves out a consumer that the chain has parted from, if a later one has its connection. All that
// it needs is that connection's relay, and attaching for each would slow every step by the number of past handoffs.
func worthTending(records []providertypes.ConsumerRecord) (kept []providertypes.ConsumerRecord) {
	for i, record := range records {
		sameConnection := func(later providertypes.ConsumerRecord) bool {
			return later.Terms.ConnectionId == record.Terms.ConnectionId
		}
		if record.Stage < providertypes.StageLeaving || !slices.ContainsFunc(records[i+1:], sameConnection) {
			kept = append(kept, record)
		}
	}
	return kept
}

func (e *providerRelayer) tend(ctx context.Context, state providertypes.ConsumerRecord) (moved bool, err error) {
	if state.Stage == providertypes.StageJoining {
		if history, err := readHistory(ctx, e.chain.chain); err != nil || isAbandoned(state, history) {
			return false, err
		}
	}
	switch {
	case state.HijackedBy != "":
		return false, knownRisk{Hijacked, fmt.Sprintf("the provider gave %s to consumer %s, not %s: governance must plan again, with a newly launched consumer",
			state.ChannelId, state.HijackedBy, state.Terms.ConsumerId)}
	case state.Stage >= providertypes.StageLeaving:
		return false, nil
	case state.ChannelProven:
		return false, e.watch(ctx, state)
	case state.ChannelId == "":
		err = e.proveLaunch(ctx, state.Terms.ConsumerId)
	default:
		err = e.openChannel(ctx, state)
	}
	return err == nil, err
}

// isAbandoned reports whether every plan that named a consumer was called off. The chain keeps its record for a later one.
func isAbandoned(record providertypes.ConsumerRecord, history []types.Changeover) bool {
	return !slices.ContainsFunc(history, func(c types.Changeover) bool {
		terms, ok := providertypes.TermsOf(c.Plan)
		return ok && terms.ConsumerId == record.Terms.ConsumerId && terms.ConnectionId == record.Terms.ConnectionId && (c.Phase.Pending() || c.Phase.Swapped())
	})
}

// carryTransfers serves a provider that no plan has named, on the chain's first connection to it.
func (e *providerRelayer) carryTransfers(ctx context.Context) error {
	if len(e.relays) > 0 && time.Since(e.surveyed) < surveyEvery {
		return nil
	}
	link, found, err := e.firstConnection(ctx)
	if !found {
		return err
	}
	e.stopRelaysBut(link)
	e.surveyed = time.Now()
	_, err = e.attach(ctx, link)
	return err
}

// firstConnection passes over one that the provider does not know, as when its client follows another chain of the same name.
func (e *providerRelayer) firstConnection(ctx context.Context) (_ providertypes.ConsumerRecord, found bool, _ error) {
	clients, unlisted := e.chain.clientsOf(ctx, e.provider.chain.ID())
	for _, client := range clients {
		connections, err := e.chain.chain.Connections(ctx, client)
		if err != nil {
			return providertypes.ConsumerRecord{}, false, err
		}
		for _, id := range connections[:min(len(connections), connectionsRead)] {
			if known, err := e.providerKnows(ctx, client, id); known || err != nil {
				return providertypes.ConsumerRecord{ClientId: client, Terms: providertypes.Terms{ConnectionId: id}}, known, err
			}
		}
	}
	return providertypes.ConsumerRecord{}, false, unlisted
}

func (e *providerRelayer) providerKnows(ctx context.Context, clientID, connectionID string) (bool, error) {
	ours, err := e.chain.chain.Connection(ctx, connectionID)
	if err != nil || ours.State != connectiontypes.OPEN {
		return false, err
	}
	theirs, err := e.provider.chain.Connection(ctx, ours.Counterparty.ConnectionId)
	if ibcclient.IsNotFound(err) {
		return false, nil
	}
	return err == nil && theirs.Counterparty.ClientId == clientID && theirs.Counterparty.ConnectionId == connectionID, err
}

// attach starts to carry the packets of a link's connection, unless that is being done already.
// It reports false if that leads to another provider than this courier's.
func (e *providerRelayer) attach(ctx context.Context, state providertypes.ConsumerRecord) (ours bool, err error) {
	connectionID := state.Terms.ConnectionId
	client, err := e.chain.chain.Client(ctx, state.ClientId)
	if err != nil || client.State.ChainId != e.provider.chain.ID() {
		return false, err
	}
	link := &ibcclient.Link{A: e.chain.end(), B: e.provider.end()}
	link.A.Sender, link.B.Sender = e.chain.forDuties, e.provider.forDuties
	// It is read anew each time, so that one false answer does not stay with us.
	if err := link.Attach(ctx, connectionID); err != nil {
		return true, err
	}
	e.link = link
	if running, found := e.relays[connectionID]; found {
		if running.link == *link {
			return true, nil
		}
		running.stop()
	}
	// It outlasts the step, and must not keep to the step's endpoint.
	e.relays[connectionID] = relaying{*link, inBackground(context.Background(), func(ctx context.Context) { e.carryPackets(ctx, link) })}
	return true, nil
}

// unnamed is the risk of a plan whose connection is on other clients than those that the courier keeps from expiry.
func (e *providerRelayer) unnamed(state providertypes.ConsumerRecord) (risk Risk) {
	ours, theirs := e.link.A.ClientID, e.link.B.ClientID
	if state.Stage < providertypes.StageLeaving && (!slices.Contains(e.chain.config.Clients, ours) || !slices.Contains(e.provider.config.Clients, theirs)) {
		risk = Risk{NoClient, fmt.Sprintf("%s is on clients that are not named: if that is the plan's, run `changeover courier name-clients --keep %s`",
			state.Terms.ConnectionId, Pair{e.provider.chain.ID(), theirs, ours})}
	}
	return risk
}

// carryPackets relays updates and slash requests as a duty. Transfers bring the provider its rewards,
// but anyone can send them, so they come out of the budget for packets.
func (e *providerRelayer) carryPackets(ctx context.Context, link *ibcclient.Link) {
	var both sync.WaitGroup
	both.Go(func() {
		e.carry(ctx, link, relay.Options{Ports: []string{ccv.ConsumerPortID}, Begin: e.beginPass}, e.packets)
	})
	both.Go(func() {
		plain := *link
		plain.A.Sender, plain.B.Sender = e.chain.sender, e.provider.sender
		e.carry(ctx, &plain, relay.Options{Ports: []string{transfertypes.PortID}, Budgets: e.budgets}, e.transfers)
	})
	both.Wait()
}

// beginPass makes a step of each.
func (e *providerRelayer) beginPass(ctx context.Context, direction ibcclient.Direction) (context.Context, context.CancelFunc) {
	if direction.To.Chain == e.chain.chain {
		return step(ctx, e.chain.forDuties)
	}
	return step(ctx, e.provider.forDuties)
}

func (e *providerRelayer) carry(ctx context.Context, link *ibcclient.Link, options relay.Options, lines map[string]*line) {
	trouble := map[string]*backoff{link.A.Chain.ID(): new(backoff), link.B.Chain.ID(): new(backoff)}
	options.Log, options.Memories, options.TakesTurns = e.channel.statusBoard.log, e.memories, true
	options.LookEvery = providerPace
	options.Report = func(direction ibcclient.Direction, _ int, err error) {
		if to := direction.To.Chain.ID(); trouble[to].note(ctx, err) {
			lines[to].report(riskOf(err))
		}
	}
	relay.Run(ctx, link, options)
}

func (e *providerRelayer) proveLaunch(ctx context.Context, consumerID string) error {
	updates, genesis, err := e.prove(ctx, providertypes.LaunchKey(consumerID))
	if err != nil {
		return err
	}
	if len(genesis.Value) == 0 {
		return knownRisk{NotLaunched, fmt.Sprintf("the provider has not launched consumer %s", consumerID)}
	}
	return e.submit(ctx, "proved the launch", updates, &providertypes.MsgProveLaunch{Signer: e.chain.sender.Address(), Genesis: genesis})
}

// openChannel makes a move in the handshake that the module began. Once that is over, it shows the
// chain whom the provider believes the channel to serve.
func (e *providerRelayer) openChannel(ctx context.Context, state providertypes.ConsumerRecord) error {
	channel, open, err := e.link.StepChannel(ctx, ibcclient.ChannelEnd{Port: ccv.ConsumerPortID, ID: state.ChannelId})
	if err != nil {
		return err
	}
	if !open {
		e.channel.paid("moved the handshake on", "channel", state.ChannelId)
		return nil
	}
	updates, mapping, err := e.prove(ctx, providertypes.MappingKey(channel.B.ID))
	signer := e.chain.sender.Address()
	switch {
	case err != nil:
		return err
	case len(mapping.Value) == 0:
		return knownRisk{Refused, fmt.Sprintf("the provider maps its %s to no consumer", channel.B.ID)}
	case string(mapping.Value) == state.Terms.ConsumerId:
		return e.submit(ctx, "proved the channel", updates, &providertypes.MsgProveChannel{Signer: signer, Mapping: mapping})
	default:
		return e.submit(ctx, "reported a hijack", updates, &providertypes.MsgReportHijack{Signer: signer, Mapping: mapping})
	}
}

// prove reads an entry of the provider's store, with the client updates that must come before it.
// The entry has no value if the provider's newest state has none.
func (e *providerRelayer) prove(ctx context.Context, key []byte) ([]sdk.Msg, providertypes.ProvenValue, error) {
	newest, err := e.provider.chain.Height(ctx)
	if err != nil {
		return nil, providertypes.ProvenValue{}, err
	}
	// A header commits to the state before its own block, so a fresh entry needs the next one.
	for minHeight := newest; ; minHeight++ {
		at, updates, err := e.link.ToA().Anchor(ctx, minHeight)
		if err != nil {
			return nil, providertypes.ProvenValue{}, err
		}
		entry, err := e.entry(ctx, at, providertypes.ProviderStore, key)
		if err != nil || len(entry.Value) > 0 || at.Height > newest {
			return updates, entry, err
		}
	}
}

// entry reads a key of the provider, with its proof against a header.
func (e *providerRelayer) entry(ctx context.Context, at *cmttypes.LightBlock, store string, key []byte) (providertypes.ProvenValue, error) {
	proven, err := e.provider.chain.Prove(ctx, at, store, key)
	return providertypes.ProvenValue{Value: proven.Value, Proof: proven.Proof, ProofHeight: proven.Height.RevisionHeight}, err
}

func (e *providerRelayer) submit(ctx context.Context, what string, updates []sdk.Msg, msgs ...sdk.Msg) error {
	if _, err := e.chain.forDuties.Submit(ctx, append(updates, msgs...)...); err != nil {
		return err
	}
	e.channel.paid(what)
	return nil
}
