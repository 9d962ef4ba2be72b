package courier

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/testport"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// question is a JSON-RPC request, as an endpoint that stands in front of a node sees it.
type question struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Method  string          `json:"method"`
	Params  map[string]any  `json:"params"`
}

// inFrontOf is an endpoint that may change a question before a node gets it, or give a result of its own.
func inFrontOf(t *testing.T, node string, tamper func(*question) (result any)) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var q question
		if json.NewDecoder(r.Body).Decode(&q) != nil {
			return
		}
		if result := tamper(&q); result != nil {
			_ = json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": q.ID, "result": result})
			return
		}
		body, _ := json.Marshal(q)
		if response, err := http.Post("http://"+node, "application/json", bytes.NewReader(body)); err == nil {
			defer response.Body.Close()
			_, _ = io.Copy(w, response.Body)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func queryResult(value []byte) any { return map[string]any{"response": map[string]any{"value": value}} }

// The endpoint goes on saying that the client lacks the handoff header, and that sending it takes all the gas there is.
// The header is true, so every copy gets into a block and is charged for.
func TestALyingEndpointOfALinkCannotSpendMoreThanABudget(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.B.KeepAllStates()
	before := strconv.FormatInt(p.B.WaitBlocks(2)-1, 10)
	dear, err := (&txtypes.SimulateResponse{GasInfo: &sdk.GasInfo{GasUsed: 1 << 40}, Result: &sdk.Result{}}).Marshal()
	require.NoError(t, err)
	liar := inFrontOf(t, p.B.RPC, func(q *question) any {
		switch q.Params["path"] {
		case "/ibc.core.client.v1.Query/ClientState":
			q.Params["height"] = before
		case "/cosmos.tx.v1beta1.Service/Simulate":
			return queryResult(dear)
		}
		return nil
	})
	p.A.SwapValidators()

	cfg := rescueConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{liar, liar, p.B.RPC} // a survey may or may not have moved on from the first
	_, stop := start(t, cfg)
	time.Sleep(8 * time.Second)
	stop()
	p.B.WaitBlocks(5)
	gas, _ := paidBy(t, p.B, fundedKey)
	require.LessOrEqual(t, gas, int64(refreshGas), "gas bought in 8 s, to deliver one header")
}

// The first endpoint shows a whole other chain of the link's name, on which 32 clients are in use. The true one is not among them.
func TestClientsThatALyingEndpointMadeUpDoNotKeepOutTheTrueOne(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	falseHost := ibcclienttest.Start(t, p.B.ID())
	_, err := ibcclient.CreateClient(t.Context(), falseHost.NewAccount(), p.B.Chain, ibcclient.ClientOptions{}) // takes the true one's id
	require.NoError(t, err)
	pairMany(t, p.A, falseHost, 32)

	var lying sync.RWMutex
	lies := true
	liar := inFrontOf(t, falseHost.RPC, func(*question) any {
		lying.RLock()
		defer lying.RUnlock()
		if lies {
			return nil
		}
		return "gone"
	})
	cfg := plainConfig(t, p, fundedKey)
	cfg.Rescue, cfg.Links[0].RPC = new(false), []string{liar, liar, p.B.RPC}
	c, _ := start(t, cfg)
	awaitStatus(t, c, p.B.ID(), func(s Status) bool { return s.Cause == NoClient })
	lying.Lock()
	lies = false // from here on only the honest endpoint answers
	lying.Unlock()

	handoff := p.A.SwapValidators()
	require.Eventually(t, func() bool { return clientHeight(t, p.B, p.Link.B.ClientID) >= handoff }, 2*surveyEvery+15*time.Second, tick,
		"the true client never got the handoff header")
}

// With blocks of 6 s the default patience is 30 to 48 s. These chains are quicker, so the test asks for that patience outright.
func TestAnEndpointThatHasStoppedAtAHeightDoesNotPreventRescue(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]bool{"both endpoints follow the chain": false, "one has stopped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
			channel, err := p.Link.OpenTransfer(t.Context())
			require.NoError(t, err)
			p.B.KeepAllStates()
			stoppedAt := strconv.FormatInt(p.B.WaitBlocks(4)-1, 10)
			second := inFrontOf(t, p.B.RPC, func(q *question) any {
				asksForNewest := q.Params["height"] == nil || q.Params["height"] == "0"
				if stopped && asksForNewest && (q.Method == "header" || q.Method == "commit" || q.Method == "abci_query") {
					q.Params["height"] = stoppedAt
				}
				return nil
			})
			bob := p.B.NewAccount()
			transfer(t, bob, channel.B, 1, time.Hour)

			cfg := rescueConfig(t, p, fundedKey)
			cfg.RescueAfter, cfg.Links[0].RPC = Duration(32*time.Second), []string{p.B.RPC, second}
			start(t, cfg)
			require.Eventually(t, func() bool { return p.A.Balance(bob.Address(), ibcclienttest.Voucher(channel.A)) == 1 }, 200*time.Second, time.Second,
				"the packet was never carried")
		})
	}
}

// surveyed is a host of two endpoints that fail, and says which of them a survey asks first.
func surveyed(t *testing.T) (_ *host, askedFirstBy func(*link) int) {
	asked := make(chan int, 2)
	failing := func(endpoint int) string {
		return inFrontOf(t, "", func(*question) any { asked <- endpoint; return "down" })
	}
	chain, err := ibcclient.Dial("alder-1", failing(0), failing(1))
	require.NoError(t, err)
	return &host{chain: chain}, func(l *link) int {
		l.survey(t.Context())
		defer func() { <-asked }()
		return <-asked
	}
}

// A chain is surveyed once for each link, all at about the same time.
func TestEveryEndpointHasATurnHoweverManyLinksAChainHas(t *testing.T) {
	shared, askedFirstBy := surveyed(t)
	followed := &feed{current: view{tip: new(cmttypes.LightBlock)}}
	links := []*link{{host: shared, feed: followed}, {host: shared, feed: followed}}
	for endpoint := range shared.chain.Endpoints() {
		for _, l := range links {
			require.Equal(t, endpoint, askedFirstBy(l))
		}
	}
}

// On a chain with staking, most blocks change some validator's power. The endpoint serves true headers, and calls each a handoff.
func TestALyingEndpointOfTheChainCannotHaveEveryChangeOfPowerPaidFor(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	delegator := p.A.NewAccount()
	validators, err := stakingtypes.NewQueryClient(p.A).Validators(t.Context(), &stakingtypes.QueryValidatorsRequest{})
	require.NoError(t, err)
	var history types.QueryHistoryResponse
	for range 20 {
		receipt, err := delegator.Submit(t.Context(), stakingtypes.NewMsgDelegate(delegator.Address(), validators.Validators[0].OperatorAddress,
			sdk.NewCoin(ibcclienttest.Denom, sdk.DefaultPowerReduction)))
		require.NoError(t, err)
		history.Changeovers = append(history.Changeovers, types.Changeover{Phase: types.PhaseSwitched, HandoffHeight: receipt.Height + 1})
	}
	p.A.WaitBlocks(3)
	madeUp, err := history.Marshal()
	require.NoError(t, err)
	liar := inFrontOf(t, p.A.RPC, func(q *question) any {
		if q.Params["path"] == "/changeover.v1.Query/History" {
			return queryResult(madeUp)
		}
		return nil
	})

	cfg := rescueConfig(t, p, fundedKey)
	cfg.Chain.RPC = []string{liar, p.A.RPC}
	earlier, err := New(cfg, Options{})
	require.NoError(t, err)
	earlier.unlock()
	earlier.treasury.book.enter(fmt.Sprintf("%s: gas for clients of %s", p.B.ID(), p.A.ID()), spending{Gas: refreshGas})
	_, stop := start(t, cfg)
	time.Sleep(12 * time.Second)
	stop()
	p.B.WaitBlocks(5)
	account, err := authtypes.NewQueryClient(p.B).AccountInfo(t.Context(), &authtypes.QueryAccountInfoRequest{Address: addressOf(fundedKey)})
	require.NoError(t, err)
	require.Less(t, int(account.Info.Sequence), 5, "updates paid for, with no budget left, on a chain that never changed hands")
}

// An endpoint chooses both the evidence and the hash that it is checked against. ibc-go panics on a revision over 64 bits.
func TestEvidenceThatNamesAnImpossibleChainCausesNoPanic(t *testing.T) {
	set := members{"a": 1, "b": 1}
	forged := set.block(7, set)
	forged.ChainID = "larkspur-99999999999999999999"
	forged.Commit.BlockID = blockID(forged.Hash())
	evidence := cmttypes.EvidenceList{&cmttypes.LightClientAttackEvidence{ConflictingBlock: forged, CommonHeight: 5, TotalVotingPower: 2, Timestamp: timeOf(5)}}
	if checkEvidence(evidence, evidence.Hash()) != nil {
		return
	}
	require.NotPanics(t, func() { _, _ = ibcclient.Hop{From: set.trustedAt(4, oneThird).trust, To: forged}.Header() }) // as infraction.attack does
}

// The first endpoint says of every block that it holds no evidence. These chains lack the module, so both endpoints supply a history.
func TestALyingEndpointCannotHideEvidence(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	handoff, err := chain.LightBlock(t.Context(), chain.SwapValidators())
	require.NoError(t, err)
	chain.DoubleVote()
	terms, err := codectypes.NewAnyWithValue(&providertypes.Terms{ConsumerId: "0"})
	require.NoError(t, err)
	history, err := (&types.QueryHistoryResponse{Changeovers: []types.Changeover{
		{Plan: types.Plan{Source: terms}, Phase: types.PhaseSwitched, HandoffHeight: handoff.Height},
	}}).Marshal()
	require.NoError(t, err)
	withHistory := func(q *question) any {
		if q.Params["path"] == "/changeover.v1.Query/History" {
			return queryResult(history)
		}
		return nil
	}
	honest := inFrontOf(t, chain.RPC, withHistory)
	liar := inFrontOf(t, chain.RPC, func(q *question) any {
		if q.Method != "blockchain" {
			return withHistory(q)
		}
		first, _ := strconv.ParseInt(fmt.Sprint(q.Params["minHeight"]), 10, 64)
		last, _ := strconv.ParseInt(fmt.Sprint(q.Params["maxHeight"]), 10, 64)
		result, err := ibcclient.Call(t.Context(), chain.Chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultBlockchainInfo, error) {
			return rpc.BlockchainInfo(ctx, first, last)
		})
		if err != nil {
			return nil
		}
		for _, meta := range result.BlockMetas {
			meta.Header.EvidenceHash = noEvidence
		}
		text, _ := cmtjson.Marshal(result)
		return json.RawMessage(text)
	})

	found := func(rpc ...string) int {
		followed, err := ibcclient.Dial(chain.ID(), rpc...)
		require.NoError(t, err)
		w := newEvidenceWatcher(&host{chain: followed}, &host{chain: chain.Chain}, &statusBoard{log: slog.New(slog.DiscardHandler)})
		for range 2 * len(rpc) { // each endpoint has two turns
			chain.WaitBlocks(2)
			require.NoError(t, w.scan(t.Context()))
			followed.Rotate()
		}
		return len(w.witnesses[0].charges) + len(w.witnesses[1].charges)
	}
	require.Equal(t, 1, found(honest, liar), "with the honest endpoint first")
	require.Equal(t, 1, found(liar, honest), "the double vote was never found, though the honest endpoint was asked since")
	require.Equal(t, 1, found(inFrontOf(t, chain.RPC, func(*question) any { return nil }), honest), "beside an endpoint that denies the handoff")
}

// The liar calls a plain transfer too dear, once, and then gives no more answers.
func TestALyingEndpointCannotHaveASenderShunned(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	dear, err := (&txtypes.SimulateResponse{GasInfo: &sdk.GasInfo{GasUsed: 5_000_000}, Result: &sdk.Result{}}).Marshal()
	require.NoError(t, err)
	var lied atomic.Bool
	liar := inFrontOf(t, p.B.RPC, func(q *question) any {
		data, _ := q.Params["data"].(string)
		switch {
		case lied.Load():
			return "gone"
		case strings.Contains(strings.ToLower(data), hex.EncodeToString([]byte("MsgRecvPacket"))):
			lied.Store(true)
			return queryResult(dear)
		}
		return nil
	})
	honest := inFrontOf(t, p.B.RPC, func(*question) any {
		if !lied.Load() {
			return "away" // so that the liar is sure to be asked
		}
		return nil
	})
	alice, bob := p.A.NewAccount(), p.A.NewAccount()
	arrived := func(from *ibcclient.Account) func() bool {
		return func() bool { return p.B.Balance(from.Address(), ibcclienttest.Voucher(channel.B)) == 1 }
	}

	transfer(t, alice, channel.A, 1, time.Hour)
	cfg := rescueConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{liar, honest}
	start(t, cfg)
	require.Eventually(t, lied.Load, ibcclienttest.Patience, tick)
	transfer(t, bob, channel.A, 1, time.Hour)
	require.Eventually(t, arrived(bob), ibcclienttest.Patience, tick, "the honest endpoint serves another sender")
	require.Eventually(t, arrived(alice), 15*time.Second, tick, "the packet that the liar called dear was never carried")
}

// endpointWith is an endpoint that lists one changeover, which these chains cannot do for themselves.
func endpointWith(t *testing.T, node string, changeover types.Changeover) string {
	history, err := (&types.QueryHistoryResponse{Changeovers: []types.Changeover{changeover}}).Marshal()
	require.NoError(t, err)
	return inFrontOf(t, node, func(q *question) any {
		if q.Params["path"] == "/changeover.v1.Query/History" {
			return queryResult(history)
		}
		return nil
	})
}

func TestOneEndpointNeitherOpensNorClosesTheGasForAHandoff(t *testing.T) {
	t.Parallel()
	armed := types.Changeover{Id: 1, Phase: types.PhaseArmed, HandoffHeight: 1 << 40}
	for name, isReal := range map[string]bool{"it makes up a handoff": false, "it hides one": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
			cfg := rescueConfig(t, p, fundedKey)
			cfg.Chain.RPC = []string{endpointWith(t, p.A.RPC, armed), endpointWith(t, p.A.RPC, types.Changeover{})}
			if isReal {
				record, err := armed.Marshal()
				require.NoError(t, err)
				p.A.AtEndBlock(func(ctx sdk.Context) { ctx.KVStore(p.A.ModuleStore).Set(types.ChangeoverKey(armed.Id), record) })
				slices.Reverse(cfg.Chain.RPC)
			}
			c, _ := start(t, cfg)
			open := func() bool {
				return slices.ContainsFunc(c.treasury.budgets, func(b *budget) bool { return b.terms().limit() == defaultDailyGas })
			}
			if isReal {
				require.Eventually(t, open, ibcclienttest.Patience, tick)
			} else {
				require.Never(t, open, 2*remotePoll, tick)
			}
		})
	}
}

// store has a chain hold a changeover's record, so that it can be proven.
func store(t *testing.T, chain *ibcclienttest.Chain, changeover types.Changeover) {
	record, err := changeover.Marshal()
	require.NoError(t, err)
	chain.AtEndBlock(func(ctx sdk.Context) { ctx.KVStore(chain.ModuleStore).Set(types.ChangeoverKey(changeover.Id), record) })
	chain.WaitBlocks(3)
}

// afterOneLook is a courier's treasury once it has looked for a handoff of B, through these endpoints of B and of each link.
func afterOneLook(t *testing.T, p *ibcclienttest.Pair, ofB []string, ofLinks ...[]string) *treasury {
	return afterOneLookWith(t, p, []string{firstClient}, ofB, ofLinks...)
}

// afterOneLookWith names the links' clients of B.
func afterOneLookWith(t *testing.T, p *ibcclienttest.Pair, named, ofB []string, ofLinks ...[]string) *treasury {
	cfg := Config{Chain: endpoints(t, p.B.ID(), fundedKey, ofB...)}
	cfg.Chain.DailyGas = testLimit
	for _, ofA := range ofLinks {
		cfg.Links = append(cfg.Links, endpoints(t, p.A.ID(), fundedKey, ofA...))
		cfg.Links[len(cfg.Links)-1].Clients = named
	}
	hosts, err := dialAll(cfg, func(a *ibcclient.Account) ibcclient.Submitter { return a })
	require.NoError(t, err)
	treasury := newTreasury("", p.B.ID(), &statusBoard{log: slog.New(slog.DiscardHandler)})
	for _, linked := range hosts[1:] {
		treasury.forPackets(hosts[0], linked)
	}
	lookForHandoff(t.Context(), hosts[0].chain, treasury.seasons)
	return treasury
}

// The liars first prove a false chain's handoff, while a stranger buys all that it can. Then they hide the real one.
func TestAFalseChainsHandoffCannotUseUpTheGasForTheRealOne(t *testing.T) {
	t.Parallel()
	const everyday, part = testLimit / 4, testLimit * 3 / 8
	armed, idle := types.Changeover{Id: 1, Phase: types.PhaseArmed, HandoffHeight: 1 << 40}, types.Changeover{}
	p, falsely := ibcclienttest.StartPair(t, ibcclient.ClientOptions{}), ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	store(t, falsely.B, armed)
	store(t, p.B, armed) // which the honest endpoint lists only later
	twoClients := ibcclienttest.Start(t, p.A.ID())
	for _, followed := range []*ibcclienttest.Chain{falsely.B, p.B} {
		link := ibcclient.Link{A: ibcclient.End{Chain: twoClients.Chain, Sender: twoClients.NewAccount()}, B: ibcclient.End{Chain: followed.Chain, Sender: followed.NewAccount()}}
		require.NoError(t, link.Connect(t.Context(), ibcclient.ClientOptions{}))
	}
	before := []string{endpointWith(t, p.B.RPC, idle), endpointWith(t, falsely.B.RPC, armed)}
	during := []string{endpointWith(t, p.B.RPC, armed), endpointWith(t, falsely.B.RPC, idle)}
	for name, c := range map[string]struct{ ofA, named []string }{
		"a liar on each chain":                            {[]string{p.A.RPC, falsely.A.RPC}, []string{firstClient}},
		"one liar, and a stranger's oldest client":        {[]string{twoClients.RPC}, []string{"07-tendermint-1"}},
		"one liar, whose client was named by mistake too": {[]string{twoClients.RPC}, []string{firstClient, "07-tendermint-1"}},
	} {
		early := afterOneLookWith(t, p, c.named, before, c.ofA)
		assert.LessOrEqual(t, (&purse{budget: early.budgets[0]}).drain(), uint64(everyday+part), name)
		late := afterOneLookWith(t, p, c.named, during, c.ofA)
		late.book.budgets = early.book.budgets
		assert.GreaterOrEqual(t, (&purse{budget: late.budgets[0]}).drain(), uint64(part-dearestTx), name)
	}

	limit := func(treasury *treasury, link int) uint64 { return treasury.budgets[2*link].terms().limit() }
	assert.EqualValues(t, everyday, limit(afterOneLook(t, p, before, []string{p.A.RPC}), 0), "no client takes the false chain")
	assert.EqualValues(t, everyday+part, limit(afterOneLook(t, p, before, []string{testport.Reserve(t), falsely.A.RPC}), 0), "the honest endpoint of the link is away")
	assert.EqualValues(t, everyday, limit(afterOneLook(t, p, before, []string{falsely.A.RPC}, []string{p.A.RPC}), 1), "another link's liar opens it")
	assert.EqualValues(t, testLimit, limit(afterOneLook(t, p, during, []string{falsely.A.RPC}, []string{p.A.RPC}), 1), "another link's liar hides it")
}

func TestAHandoffThatIsSaidToBeNearDoesNotEndTheEndpointsTurns(t *testing.T) {
	h, askedFirstBy := surveyed(t)
	l := &link{host: h, feed: &feed{current: view{tip: new(cmttypes.LightBlock), imminent: true}}}
	require.Equal(t, []int{0, 1}, []int{askedFirstBy(l), askedFirstBy(l)})
}

// The liar admits to a handoff, but to one whose season is nearly over.
func TestOneEndpointCannotCutTheSeasonShort(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	recent := types.Changeover{Id: 1, Phase: types.PhaseSwitched, SwitchTime: time.Now()}
	store(t, p.B, recent)

	early := recent
	early.SwitchTime = recent.SwitchTime.Add(armedFor - afterHandoff)
	ofB := []string{endpointWith(t, p.B.RPC, recent), endpointWith(t, p.B.RPC, early)}
	require.WithinDuration(t, recent.SwitchTime.Add(afterHandoff), *afterOneLook(t, p, ofB, []string{p.A.RPC}).seasons[0].whole.end.Load(), 0)
}

// The chain's blocks are all too old to prove that L is still published. Its endpoints show it as it was at one height or another.
func TestAStallDoesNotShutTheGasForAHandoffNorAnOldProofOpenIt(t *testing.T) {
	t.Parallel()
	const everyday, part = testLimit / 4, testLimit * 3 / 4 / 3
	armed := types.Changeover{Id: 1, Phase: types.PhaseArmed, HandoffHeight: 1 << 40}
	p := &ibcclienttest.Pair{A: ibcclienttest.Start(t, "alder-1"), B: ibcclienttest.StartBehind(t, "birch-2", 2*armedFor)}
	falsely := ibcclienttest.Start(t, p.B.ID())
	p.B.KeepAllStates()
	link := ibcclient.Link{A: ibcclient.End{Chain: p.A.Chain, Sender: p.A.NewAccount()}, B: ibcclient.End{Chain: p.B.Chain, Sender: p.B.NewAccount()}}
	require.NoError(t, link.Connect(t.Context(), ibcclient.ClientOptions{}))
	store(t, p.B, armed)
	last := p.B.WaitBlocks(1)
	stalled := strings.TrimPrefix(inFrontOf(t, p.B.RPC, func(q *question) any {
		if q.Method == "commit" && q.Params["height"] == nil {
			q.Params["height"] = strconv.FormatInt(last, 10)
		}
		return nil
	}), "http://")
	store(t, p.B, types.Changeover{Id: 1, Phase: types.PhaseCancelled})
	p.B.SwapValidators()
	_, err := falsely.WaitFor(t.Context(), last+2)
	require.NoError(t, err)

	for name, c := range map[string]struct {
		second string
		open   uint64
	}{
		"two endpoints show the stall":                {endpointWith(t, stalled, armed), everyday + 2*part},
		"one hides it behind a false chain's blocks":  {endpointWith(t, falsely.RPC, types.Changeover{}), everyday + part},
		"one shows that the true chain has gone past": {endpointWith(t, p.B.RPC, types.Changeover{}), everyday},
	} {
		ofB := []string{endpointWith(t, stalled, armed), c.second, testport.Reserve(t)}
		assert.Equal(t, c.open, afterOneLook(t, p, ofB, []string{p.A.RPC}).budgets[0].terms().limit(), name)
	}
}

// openedByAYoungerClient is the gas that is open where a link's older client follows a quiet chain, and a younger one
// a chain of the same name that changes hands. Each chain has one endpoint. Only the client that is named says which is the true one.
func openedByAYoungerClient(t *testing.T, named string) uint64 {
	armed := types.Changeover{Id: 1, Phase: types.PhaseArmed, HandoffHeight: 1 << 40}
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	changing := ibcclienttest.Start(t, p.B.ID())
	store(t, changing, armed)
	link := ibcclient.Link{A: ibcclient.End{Chain: p.A.Chain, Sender: p.A.NewAccount()}, B: ibcclient.End{Chain: changing.Chain, Sender: changing.NewAccount()}}
	require.NoError(t, link.Connect(t.Context(), ibcclient.ClientOptions{}))
	ofB := []string{endpointWith(t, p.B.RPC, types.Changeover{}), endpointWith(t, changing.RPC, armed)}
	return afterOneLookWith(t, p, []string{named}, ofB, []string{p.A.RPC}).budgets[0].terms().limit()
}

// Here the quiet chain is the true one.
func TestOneLiarsNewClientOpensNoGasForAHandoff(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, testLimit/everydayPart, openedByAYoungerClient(t, firstClient))
}

// Here it is the false one.
func TestOneLiarsOldClientDoesNotShutTheGasForAHandoff(t *testing.T) {
	t.Parallel()
	require.Greater(t, openedByAYoungerClient(t, "07-tendermint-1"), uint64(testLimit/everydayPart))
}
