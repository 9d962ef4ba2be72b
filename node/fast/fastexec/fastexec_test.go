package fastexec_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"cosmossdk.io/log"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/store"
)

var people = population.New(3, 40, 0)

// twins are an application with the shortcuts and one without, which must always agree.
type twins struct {
	t            *testing.T
	stock, quick *larkspur.App
	height       int64
	results      []*abci.ExecTxResult // of the last block
}

// settings are what the twins may differ in from the usual.
type settings struct {
	blockGas int64
	indexed  []string
	home     string
	prices   string
	chunked  bool // the quick one has the chunked store
}

func newTwins(t *testing.T) *twins { return settings{blockGas: -1}.twins(t) }

func (s settings) twins(t *testing.T) *twins {
	build := func(shortcuts bool) *larkspur.App {
		options := viper.New()
		options.Set("changeover.fast.execution", shortcuts)
		options.Set(server.FlagIndexEvents, s.indexed)
		options.Set(flags.FlagHome, s.home)
		var db dbm.DB = dbm.NewMemDB()
		if shortcuts && s.chunked {
			chunked, err := store.Open(t.TempDir(), db)
			require.NoError(t, err)
			db = chunked
		}
		app, err := picky.New(log.NewNopLogger(), db, options, baseapp.SetChainID(larkspurtest.ChainID), baseapp.SetIndexEvents(s.indexed),
			baseapp.SetMinGasPrices(s.prices))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, app.Close()) })
		return app
	}
	return s.begin(t, build(false), build(true))
}

// nonsense is a proposal that the twins reject.
var nonsense = [][]byte{[]byte("nonsense")}

var picky = &larkspur.Variant{StockAnte: true, Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
	rejectNonsense(app)
	return larkspur.Additions{}, nil
}}

func rejectNonsense(app *larkspur.App) {
	app.SetProcessProposal(func(_ sdk.Context, proposal *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
		if slices.EqualFunc(proposal.Txs, nonsense, bytes.Equal) {
			return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
		}
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
	})
}

func (s settings) begin(t *testing.T, stock, quick *larkspur.App) *twins {
	state, params := larkspurtest.Genesis(t, people, ed25519.GenPrivKey().PubKey()).AppState, cmttypes.DefaultConsensusParams().ToProto()
	params.Block.MaxGas = s.blockGas
	for _, app := range []*larkspur.App{stock, quick} {
		if s.blockGas > 0 {
			meterBlocks(app)
		}
		_, err := app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
		require.NoError(t, err)
	}
	w := &twins{t: t, stock: stock, quick: quick}
	w.decide(nil)
	return w
}

// meterBlocks turns on the count of a block's gas, which is off by default from SDK 0.54 on.
func meterBlocks(app any) {
	if optional, ok := app.(interface{ SetDisableBlockGasMeter(bool) }); ok {
		optional.SetDisableBlockGasMeter(false)
	}
}

func (w *twins) block(txs [][]byte) *abci.RequestFinalizeBlock {
	hash := sha256.Sum256(fmt.Append(cmttypes.ToTxs(txs).Hash(), w.height))
	return &abci.RequestFinalizeBlock{Height: w.height + 1, Time: time.Unix(w.height+1, 0), Hash: hash[:], Txs: txs}
}

// propose has the quick one begin to execute a block.
func (w *twins) propose(txs [][]byte) {
	b := w.block(txs)
	_, err := w.quick.ProcessProposal(&abci.RequestProcessProposal{Height: b.Height, Time: b.Time, Hash: b.Hash, Txs: b.Txs})
	require.NoError(w.t, err)
}

// decide returns how many of the transactions succeeded.
func (w *twins) decide(txs [][]byte) (succeeded int) {
	var results []*abci.ResponseFinalizeBlock
	for _, app := range []*larkspur.App{w.stock, w.quick} {
		result, err := app.FinalizeBlock(w.block(txs))
		require.NoError(w.t, err)
		_, err = app.Commit()
		require.NoError(w.t, err)
		results = append(results, withoutStacks(result))
	}
	w.height++
	for i, result := range results[0].TxResults {
		require.Equal(w.t, result, results[1].TxResults[i], "transaction %d of block %d", i, w.height)
	}
	require.Equal(w.t, results[0], results[1])
	w.results = slices.Clone(results[0].TxResults)
	return len(slices.DeleteFunc(results[0].TxResults, (*abci.ExecTxResult).IsErr))
}

func payments(t *testing.T, sequence uint64) (txs [][]byte) {
	for from := range uint64(20) {
		txs = append(txs, larkspurtest.Payment(t, people, from, from+1, sequence))
	}
	return txs
}

func resign(t *testing.T, tx []byte, change func(signature []byte)) []byte {
	var raw txtypes.TxRaw
	require.NoError(t, raw.Unmarshal(tx))
	change(raw.Signatures[0])
	tx, err := raw.Marshal()
	require.NoError(t, err)
	return tx
}

func forgeries(t *testing.T, from, sequence uint64) [][]byte {
	pay := &records.MsgPay{Sender: people.Address(from).String(), Recipient: people.Address(0).String(), Amount: sdk.NewInt64Coin(larkspur.Denom, 1)}
	good, number := larkspurtest.Payment(t, people, from, 0, sequence), population.AccountNumber(from)
	return [][]byte{
		larkspurtest.SignedTx(t, people.Key(from+1), number, sequence, nil, pay),
		larkspurtest.SignedTx(t, people.Key(from), number+1, sequence, nil, pay),
		larkspurtest.SignedTx(t, people.Key(from), number, sequence+1, nil, pay),
		resign(t, good, func(signature []byte) { signature[7]++ }),
		resign(t, good, func(signature []byte) { // as good to the curve, but not to the SDK
			var s secp256k1.ModNScalar
			s.SetByteSlice(signature[32:])
			s.Negate().PutBytesUnchecked(signature[32:])
		}),
		good[:len(good)-1],
		{},
	}
}

func TestShortcutsChangeNoResult(t *testing.T) {
	w := newTwins(t)
	for sequence := range uint64(3) { // accounts have no key on record until their first payment
		txs := slices.Concat(forgeries(t, 5, sequence), payments(t, sequence), payments(t, sequence), forgeries(t, 30, 0))
		if sequence == 1 {
			for _, tx := range txs {
				_, err := w.quick.CheckTx(&abci.RequestCheckTx{Tx: tx})
				require.NoError(t, err)
			}
			w.propose(txs)
		}
		require.Equal(t, 20, w.decide(txs))
	}
}

func TestAProposalThatIsNotChosenLeavesNoTrace(t *testing.T) {
	w := newTwins(t)
	w.propose(slices.Concat(payments(t, 0), payments(t, 1)))
	w.propose(payments(t, 0)[3:])
	require.Equal(t, 10, w.decide(payments(t, 0)[:10]))
	require.Equal(t, 10, w.decide(payments(t, 0)))
}

// A block may be decided in one round while a node has gone on to the next, and has rejected another there.
func TestABlockIsDecidedAfterALaterOneWasRejected(t *testing.T) {
	w := newTwins(t)
	w.propose(payments(t, 0))
	w.propose(nonsense)
	require.Equal(t, 20, w.decide(payments(t, 0)))
}

// A supervisor stops the node as soon as the file is there, and the node has yet to vote.
func TestAnUpgradeIsNotCalledForBeforeItsBlockIsDecided(t *testing.T) {
	home := t.TempDir()
	w, called := settings{blockGas: -1, home: home}.twins(t), filepath.Join(home, "data", upgradetypes.UpgradeInfoFilename)
	for _, app := range []*larkspur.App{w.stock, w.quick} {
		require.NoError(t, app.UpgradeKeeper.ScheduleUpgrade(app.NewUncachedContext(false, cmtproto.Header{}), upgradetypes.Plan{Name: "v2", Height: 3}))
	}
	w.propose(payments(t, 0))
	require.Equal(t, 20, w.decide(payments(t, 0)))

	w.propose(payments(t, 1))
	w.propose(nonsense) // which waits for whatever is being executed
	require.NoFileExists(t, called)
	w.propose(payments(t, 1))
	_, err := w.quick.FinalizeBlock(w.block(payments(t, 1)))
	require.ErrorContains(t, err, "NEEDED")
	require.FileExists(t, called)
}

// x/upgrade looks for a downgrade only in the first block that a process executes.
func TestAnExecutionThatIsThrownAwayDoesNotUseUpTheCheckForADowngrade(t *testing.T) {
	w := newTwins(t)
	done := append(append([]byte{upgradetypes.DoneByte}, sdk.Uint64ToBigEndian(1)...), "unknown"...)
	require.NoError(t, w.quick.Store(upgradetypes.StoreKey).OpenKVStore(w.quick.NewUncachedContext(false, cmtproto.Header{})).Set(done, []byte{1}))
	w.quick.UpgradeKeeper.SetDowngradeVerified(false) // as at a start
	w.propose(payments(t, 0))
	w.propose(nonsense)
	_, err := w.quick.FinalizeBlock(w.block(payments(t, 0)))
	require.ErrorContains(t, err, "upgrade handler is missing")
}

// Validators sign that while the votes are under way. Were it to differ, every answer would wait for one more exchange.
func TestAProposalsOutcomeIsKnownBeforeItIsDecided(t *testing.T) {
	w := settings{blockGas: -1, chunked: true}.twins(t)
	hashes := make(chan [2][]byte, 1)
	require.NoError(t, cosmos.AfterOptimistic(w.quick.BaseApp, func(_ *abci.RequestFinalizeBlock, res *abci.ResponseFinalizeBlock) {
		hashes <- [2][]byte{res.AppHash, cmttypes.NewResults(res.TxResults).Hash()}
	}))
	for sequence := range uint64(3) {
		txs := slices.Concat(payments(t, sequence), forgeries(t, 30, 0))
		w.propose(txs)
		foreseen := <-hashes
		w.decide(txs)
		require.Equal(t, [2][]byte{w.stock.LastCommitID().Hash, cmttypes.NewResults(w.results).Hash()}, foreseen)
	}
}
