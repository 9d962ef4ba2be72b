package fastexec_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/store"
	"example.org/changeover/x/changeover/types"
)

// A setup is what one node's operator may choose.
type setup struct {
	fast, chunked bool
	options       []func(*baseapp.BaseApp)
	// early is called before the module is installed, and late once the state is loaded.
	early, late func(*larkspur.App)
}

func with(options ...func(*baseapp.BaseApp)) []func(*baseapp.BaseApp) { return options }

// failingMempool is an application's own, at its worst.
type failingMempool struct{ mempool.Mempool }

func (failingMempool) Remove(sdk.Tx) error { return errors.New("the mempool is broken") }

// laterSetups are those that only a later SDK has.
var laterSetups = map[string]setup{}

func setups() map[string]setup {
	maxTxs := func() func(*baseapp.BaseApp) {
		return baseapp.SetMempool(mempool.NewSenderNonceMempool(mempool.SenderNonceMaxTxOpt(5000)))
	}
	all := map[string]setup{
		"fast":                    {fast: true},
		"the chunked store":       {chunked: true},
		"fast and chunked":        {fast: true, chunked: true},
		"max-txs":                 {options: with(maxTxs())},
		"fast, with max-txs":      {fast: true, options: with(maxTxs())},
		"a mempool by priority":   {options: with(baseapp.SetMempool(mempool.DefaultPriorityMempool()))},
		"a mempool that fails":    {options: with(baseapp.SetMempool(failingMempool{mempool.NoOpMempool{}}))},
		"optimistic execution":    {options: with(baseapp.SetOptimisticExecution())},
		"prices, trace and limit": {options: with(baseapp.SetMinGasPrices("9"+larkspur.Denom), baseapp.SetTrace(true), baseapp.SetQueryGasLimit(1))},
		"fast, with prices":       {fast: true, options: with(baseapp.SetMinGasPrices("9" + larkspur.Denom))},
		"IAVL's cache and index":  {options: with(baseapp.SetIAVLCacheSize(1), baseapp.SetIAVLDisableFastNode(false))},
	}
	maps.Copy(all, laterSetups)
	return all
}

func (s setup) build(t *testing.T) *larkspur.App {
	options, variant := viper.New(), larkspur.Plain
	options.Set("changeover.fast.execution", s.fast)
	var db dbm.DB = dbm.NewMemDB()
	if s.chunked {
		chunked, err := store.Open(t.TempDir(), db)
		require.NoError(t, err)
		db = chunked
	}
	if s.early != nil {
		variant = &larkspur.Variant{Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
			s.early(app)
			return larkspur.Additions{}, nil
		}}
	}
	app, err := variant.New(log.NewNopLogger(), db, options, append(s.options, baseapp.SetChainID(larkspurtest.ChainID))...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, app.Close()) })
	if s.late != nil {
		s.late(app)
	}
	return app
}

// blockers is a module that does something as each block begins and ends.
type blockers struct{ begin, end func(sdk.Context) }

func (blockers) IsAppModule()        {}
func (blockers) IsOnePerModuleType() {}

func (b blockers) BeginBlock(ctx context.Context) error {
	b.begin(sdk.UnwrapSDKContext(ctx))
	return nil
}

func (b blockers) EndBlock(ctx context.Context) error {
	b.end(sdk.UnwrapSDKContext(ctx))
	return nil
}

func (b blockers) addTo(app *larkspur.App) {
	const name = "blockers"
	m := app.Modules
	m.Modules[name], m.OrderBeginBlockers, m.OrderEndBlockers = b, slices.Insert(m.OrderBeginBlockers, 0, name), slices.Insert(m.OrderEndBlockers, 0, name)
}

// shown has the answer of each of a context's getters, so that one which a later SDK adds is compared too.
func shown(ctx sdk.Context) sdk.Event {
	// These are the node's own, or no values.
	skipped := strings.Fields("Context Done Err Logger MultiStore EventManager StreamingManager IncarnationCache")
	event := sdk.NewEvent("context")
	for method, call := range reflect.ValueOf(ctx).Methods() {
		if call.Type().NumIn() == 0 && call.Type().NumOut() == 1 && !slices.Contains(skipped, method.Name) {
			event = event.AppendAttributes(sdk.NewAttribute(method.Name, fmt.Sprint(call.Call(nil)[0].Interface())))
		}
	}
	return event
}

// showContexts has every handler and blocker emit all that its context shows it.
func showContexts(t *testing.T, app *larkspur.App) {
	emit := func(ctx sdk.Context) { ctx.EventManager().EmitEvent(shown(ctx)) }
	blockers{emit, emit}.addTo(app)
	routes, err := cosmos.MsgRoutes(app.MsgServiceRouter())
	require.NoError(t, err)
	for url, handle := range routes {
		if url == sdk.MsgTypeURL(&records.MsgPay{}) || url == sdk.MsgTypeURL(&banktypes.MsgSend{}) { // whose handlers the ledger stands in for
			continue
		}
		routes[url] = func(ctx sdk.Context, message sdk.Msg) (*sdk.Result, error) {
			event := shown(ctx)
			result, err := handle(ctx, message)
			if err == nil {
				result.Events = append(result.Events, abci.Event(event))
			}
			return result, err
		}
	}
}

// variedBlock has good transactions, faulty ones, the module's own, and junk.
func variedBlock(t *testing.T, app *larkspur.App, draws *rand.Rand, validator ed25519.PrivKey) (txs [][]byte) {
	height := app.LastBlockHeight()
	for from := uint64(1); from < 40; from++ {
		sequence := app.AccountKeeper.GetAccount(app.NewContext(true), people.Address(from)).GetSequence()
		good, keyless, spoilt := plainEnvelope(from, sequence), plainEnvelope(from, sequence+1), plainEnvelope(from, sequence+2)
		keyless.signer.PublicKey = nil
		spoilt.spoil(draws, height)
		for _, e := range []*envelope{good, keyless, spoilt} {
			txs = append(txs, e.carrying(t, from, e.restated(draws)))
		}
	}
	heartbeat, err := types.NewHeartbeat(validator, larkspurtest.ChainID, 0, height, app.LastCommitID().Hash)
	require.NoError(t, err)
	own, err := types.HeartbeatTx(heartbeat)
	require.NoError(t, err)
	for _, tx := range [][]byte{own, nil, []byte("junk"), txs[0][:99], larkspurtest.DeeplySigned(t, txs[0], 20, 64), larkspurtest.DeeplySigned(t, txs[0], 6000, 64)} {
		txs = slices.Insert(txs, draws.IntN(len(txs)), tx)
	}
	return txs
}

func TestNoSettingOrKindOfNodeDecidesAResult(t *testing.T) {
	validator, params := ed25519.GenPrivKeyFromSecret(nil), cmttypes.DefaultConsensusParams().ToProto()
	state := larkspurtest.Genesis(t, people, validator.PubKey()).AppState
	begin := func(t *testing.T, s setup) *twins {
		app := s.build(t)
		showContexts(t, app)
		_, err := app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
		require.NoError(t, err)
		return &twins{t: t, quick: app}
	}
	decide := func(w *twins, txs [][]byte) *abci.ResponseFinalizeBlock {
		result, err := w.quick.FinalizeBlock(w.block(txs))
		require.NoError(w.t, err)
		_, err = w.quick.Commit()
		require.NoError(w.t, err)
		w.height++
		for _, tx := range result.TxResults {
			tx.Log = "" // which no header covers
		}
		return result
	}

	var blocks [][][]byte
	var results []*abci.ResponseFinalizeBlock
	usual, draws := begin(t, setup{}), rand.New(rand.NewPCG(1, 0))
	add := func(txs ...[]byte) { blocks, results = append(blocks, txs), append(results, decide(usual, txs)) }
	add()
	add(loopback(t, people))
	for range 6 {
		add(variedBlock(t, usual.quick, draws, validator)...)
	}
	require.Greater(t, len(slices.DeleteFunc(slices.Clone(results[len(results)-1].TxResults), (*abci.ExecTxResult).IsErr)), 30)

	for name, s := range setups() {
		t.Run(name, func(t *testing.T) {
			w := begin(t, s)
			for i, txs := range blocks {
				for _, tx := range txs[:len(txs)/2] {
					_, err := w.quick.CheckTx(&abci.RequestCheckTx{Tx: tx})
					require.NoError(t, err)
				}
				if i%2 == 1 {
					w.propose(txs)
				}
				got := decide(w, txs)
				for j, want := range results[i].TxResults {
					require.Equal(t, want, got.TxResults[j], "transaction %d of block %d", j, w.height)
				}
				require.Equal(t, results[i].Events, got.Events, "block %d", w.height)
				require.Equal(t, results[i].AppHash, got.AppHash, "block %d", w.height)
				require.Equal(t, results[i].ValidatorUpdates, got.ValidatorUpdates)
				require.Equal(t, results[i].ConsensusParamUpdates, got.ConsensusParamUpdates)
			}
		})
	}
}

// Late precommits can decide a block while its node is the next round's proposer. From SDK 0.54 on, proposing cancels the execution.
func TestABlockIsDecidedAfterTheNodeHasProposedAnother(t *testing.T) {
	w, first := newTwins(t), true
	blockers{func(sdk.Context) {}, func(ctx sdk.Context) {
		if first && ctx.Done() != nil { // SDK 0.53 shows modules no cancellation
			first = false
			<-ctx.Done()
		}
	}}.addTo(w.quick)
	w.propose(payments(t, 0))
	_, err := w.quick.PrepareProposal(&abci.RequestPrepareProposal{Height: w.height + 1, MaxTxBytes: 1 << 20})
	require.NoError(t, err)
	require.Equal(t, 20, w.decide(payments(t, 0)))
}

// The SDK fails this one for its gas before it reads the signature, which takes a copy at each level.
func TestADeeplyNestedSignatureIsNotRead(t *testing.T) {
	w, tx := newTwins(t), larkspurtest.DeeplySigned(t, payments(t, 0)[1], 1000, 200_000)
	w.decide(payments(t, 0))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.Zero(t, w.decide([][]byte{tx}))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(50<<20))
}
