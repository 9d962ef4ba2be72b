package fork

import (
	"path/filepath"
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

var realUsers = population.New(99, 10, 0)

func openApp(t *testing.T, dir string) *larkspur.App {
	t.Helper()
	db, err := dbm.NewGoLevelDB("application", filepath.Join(dir, "data"), nil)
	require.NoError(t, err)
	app, err := larkspur.New(log.NewNopLogger(), db, viper.New(), baseapp.SetChainID(larkspurtest.ChainID))
	require.NoError(t, err)
	return app
}

func runBlock(t *testing.T, app *larkspur.App) *abci.ResponseFinalizeBlock {
	t.Helper()
	results, err := app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: app.LastBlockHeight() + 1, Time: time.Now()})
	require.NoError(t, err)
	_, err = app.Commit()
	require.NoError(t, err)
	return results
}

// realState is what a chain with one validator leaves after two blocks.
func realState(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	app := openApp(t, dir)
	_, err := app.InitChain(&abci.RequestInitChain{
		ChainId: larkspurtest.ChainID, InitialHeight: 1, ConsensusParams: new(cmttypes.DefaultConsensusParams().ToProto()),
		AppStateBytes: larkspurtest.Genesis(t, realUsers, ed25519.GenPrivKey().PubKey()).AppState,
	})
	require.NoError(t, err)
	runBlock(t, app)
	runBlock(t, app)
	require.NoError(t, app.Close())
	return dir
}

// rewritten returns a rewritten copy, and who it was given.
func rewritten(t *testing.T, state string) (dir string, founding genesis.Founding) {
	t.Helper()
	s, err := scenario.Parse("")
	require.NoError(t, err)
	l := layout.New(s, layout.Host{})
	founding, err = genesis.Builder{Scenario: s, Layout: l}.Founding(l.Chain)
	require.NoError(t, err)
	dir = t.TempDir()
	require.NoError(t, Clone(state, dir))
	require.NoError(t, Rewrite(t.Context(), Order{Dir: dir, Founding: founding}))
	return dir, founding
}

func appHash(t *testing.T, dir string) []byte {
	t.Helper()
	state, err := Inspect(dir)
	require.NoError(t, err)
	return state.AppHash
}

func TestTheApplicationCarriesOnFromAForkWithOnlyTheNewValidators(t *testing.T) {
	dir, founding := rewritten(t, realState(t))
	app := openApp(t, dir)
	defer app.Close()
	require.Empty(t, runBlock(t, app).ValidatorUpdates, "staking and the module disagree on the set")

	ctx := app.NewContext(true)
	bonded, err := app.StakingKeeper.GetBondedValidatorsByPower(ctx)
	require.NoError(t, err)
	require.Len(t, bonded, len(founding.Validators))
	for i, validator := range founding.Validators {
		require.Equal(t, validator.Operator, bonded[i].OperatorAddress)
		require.Equal(t, validator.Tokens, bonded[i].Tokens)
	}
	require.EqualValues(t, population.DefaultBalance, app.BankKeeper.GetBalance(ctx, realUsers.Address(0), larkspur.Denom).Amount.Int64())
	bank := app.BankKeeper.ExportGenesis(ctx)
	require.NoError(t, bank.Validate(), "the supply is not the sum of the balances")
}

// Each machine of a rehearsal makes its own.
func TestAForkIsTheSameEachTime(t *testing.T) {
	state := realState(t)
	one, _ := rewritten(t, state)
	other, _ := rewritten(t, state)
	require.Equal(t, appHash(t, one), appHash(t, other))
}

func TestANodeThatWasKilledInItsCommitIsForkedFromItsLastWholeBlock(t *testing.T) {
	state := realState(t)
	whole, _ := rewritten(t, state)

	s, err := open(state)
	require.NoError(t, err)
	bank := s.GetCommitKVStore(s.keys[banktypes.StoreKey])
	bank.Set([]byte("of the next block"), []byte("which no other store has"))
	bank.Commit()
	require.NoError(t, s.Close())

	torn, _ := rewritten(t, state)
	require.Equal(t, appHash(t, whole), appHash(t, torn))
}
