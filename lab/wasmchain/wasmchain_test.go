package wasmchain

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cosmossdk.io/log"
	wasmkeeper "github.com/CosmWasm/wasmd/x/wasm/keeper"
	wasmtypes "github.com/CosmWasm/wasmd/x/wasm/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/testutil/sims"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/standard/wasmfiles"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/lab/rehearsal/counter"
	"example.org/changeover/lab/wasmchain/feemarket"
	"example.org/changeover/x/changeover/changeovertest"
)

const (
	gasLimit = 1_000_000
	ampleFee = gasLimit / 100 // at the ceiling
)

var (
	people    = population.New(1, 10, 0)
	user      = people.Address(0).String()
	validator = ed25519.GenPrivKey().PubKey()
	founded   = time.Unix(1e9, 0)
)

// chain is the application, with blocks that the test makes.
type chain struct {
	*larkspur.App
	t    *testing.T
	home string
	db   dbm.DB
}

// newChain takes package fastexec's shortcuts, or none.
func newChain(t *testing.T, fast bool) chain {
	home, db := t.TempDir(), dbm.NewMemDB()
	options := sims.AppOptionsMap{"home": home, "changeover.fast.execution": fast}
	app, err := Chain.New(log.NewNopLogger(), db, options, baseapp.SetChainID(larkspurtest.ChainID))
	require.NoError(t, err)
	state := Chain.Basics().DefaultGenesis(app.Codec)
	require.NoError(t, json.Unmarshal(larkspurtest.Genesis(t, people, validator).AppState, &state))
	genesis, err := json.Marshal(state)
	require.NoError(t, err)
	_, err = app.InitChain(&abci.RequestInitChain{
		ChainId: larkspurtest.ChainID, AppStateBytes: genesis, InitialHeight: 1, ConsensusParams: new(cmttypes.DefaultConsensusParams().ToProto()),
	})
	require.NoError(t, err)
	c := chain{app, t, home, db}
	c.commit()
	return c
}

// propose has a fast application begin to execute a block, which need not be the one that is then committed.
func (c chain) propose(txs ...[]byte) *abci.RequestFinalizeBlock {
	block := &abci.RequestFinalizeBlock{Height: c.LastBlockHeight() + 1, Time: founded, Txs: txs, Hash: cmttypes.ToTxs(txs).Hash()}
	verdict, err := c.ProcessProposal(&abci.RequestProcessProposal{Height: block.Height, Time: block.Time, Txs: txs, Hash: block.Hash})
	require.NoError(c.t, err)
	require.True(c.t, verdict.IsAccepted())
	return block
}

func (c chain) commit(txs ...[]byte) *abci.ResponseFinalizeBlock {
	results, err := c.FinalizeBlock(c.propose(txs...))
	require.NoError(c.t, err)
	require.NoError(c.t, wasmfiles.NewCopier(c.home).Copy()) // as a node does
	_, err = c.Commit()
	require.NoError(c.t, err)
	return results
}

// Patterns for the VM's files.
const (
	compiledFile = "data/wasm/cache/modules/*/*/*.module"
	codeFile     = "data/wasm/state/wasm/*.wasm"
)

// restart builds the application again as a node does, after one file has been spoilt. The chain itself mends none of its VM's files.
func (c chain) restart(pattern string, spoil func([]byte) []byte) chain {
	c = c.moved()
	c.spoil(pattern, spoil)
	require.NoError(c.t, wasmfiles.Mend(c.home))
	return c.opened(0)
}

// moved has a copy of the home, since the first VM never lets go of its own.
func (c chain) moved() chain {
	home := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(home, os.DirFS(c.home)))
	return chain{nil, c.t, home, c.db}
}

func (c chain) spoil(pattern string, spoil func([]byte) []byte) (path string) {
	paths, err := filepath.Glob(filepath.Join(c.home, pattern))
	require.NoError(c.t, err)
	require.Len(c.t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(paths[0], spoil(content), 0o600))
	return paths[0]
}

func (c chain) opened(memoryCacheMiB int) chain {
	app, err := Chain.New(log.NewNopLogger(), c.db, sims.AppOptionsMap{"home": c.home, "wasm.memory_cache_size": memoryCacheMiB}, baseapp.SetChainID(larkspurtest.ChainID))
	require.NoError(c.t, err)
	return chain{app, c.t, c.home, c.db}
}

func (c chain) hasCode(edition string) bool {
	_, err := os.Stat(fmt.Sprintf("%s/data/wasm/state/wasm/%x.wasm", c.home, sha256.Sum256(counter.Code(edition))))
	return err == nil
}

func (c chain) balance() int64 {
	return c.BankKeeper.GetBalance(c.NewContext(true), people.Address(0), larkspur.Denom).Amount.Int64()
}

func signed(t *testing.T, sequence uint64, fee int64, msg sdk.Msg) []byte {
	tx, err := ibcclient.Tx{
		ChainID: larkspurtest.ChainID, AccountNumber: population.AccountNumber(0), Sequence: sequence,
		Msgs: []sdk.Msg{msg}, Gas: gasLimit, Fee: sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, fee)),
	}.Sign(people.Key(0))
	require.NoError(t, err)
	return tx
}

// contract is the address of the nth upload.
func contract(n uint64) string { return wasmkeeper.BuildContractAddressClassic(n, n).String() }

func priceAfter(t *testing.T, block *abci.ResponseFinalizeBlock) sdk.DecCoin {
	for _, event := range block.Events {
		if event.Type == feemarket.Name {
			price, err := sdk.ParseDecCoin(event.Attributes[0].Value)
			require.NoError(t, err)
			return price
		}
	}
	require.FailNow(t, "the block names no price")
	return sdk.DecCoin{}
}

// Heartbeats pay no fee, so this shows that they get past the fee market.
func TestTheChainConforms(t *testing.T) {
	changeovertest.Run(t, daemon.Creator(Chain), changeovertest.Fee(sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1_000_000))))
}

func TestATransactionPaysThePriceOfTheGasThatItUsed(t *testing.T) {
	c := newChain(t, false)
	price, before := priceAfter(t, c.commit()), c.balance()
	result := c.commit(signed(t, 0, ampleFee, counter.Upload(user, "first"))).TxResults[0]
	require.True(t, result.IsOK(), result.Log)
	require.Equal(t, price.Amount.MulInt64(result.GasUsed).Ceil().TruncateInt64(), before-c.balance())

	before = c.balance()
	require.True(t, c.commit(signed(t, 1, ampleFee, counter.Call(user, contract(2)))).TxResults[0].IsErr())
	require.EqualValues(t, ampleFee, before-c.balance(), "one that fails gets nothing back")

	cheap := c.commit(signed(t, 2, ampleFee/20, counter.Call(user, contract(1)))).TxResults[0]
	require.Equal(t, sdkerrors.ErrInsufficientFee.ABCICode(), cheap.Code)
}

func TestTheCounterCountsAndEachEditionIsOtherCode(t *testing.T) {
	c := newChain(t, false)
	txs := [][]byte{signed(t, 0, ampleFee, counter.Upload(user, "first")), signed(t, 1, ampleFee, counter.Upload(user, "second"))}
	for range 101 {
		txs = append(txs, signed(t, uint64(len(txs)), ampleFee, counter.Call(user, contract(1))))
	}
	idle := priceAfter(t, c.commit())
	require.True(t, idle.IsLT(priceAfter(t, c.commit(txs...))), "so full a block raises the price")

	ask := func(path string, question []byte, answer interface{ Unmarshal([]byte) error }) {
		response, err := c.Query(t.Context(), &abci.RequestQuery{Path: path, Data: question})
		require.NoError(t, err)
		require.True(t, response.IsOK(), response.Log)
		require.NoError(t, answer.Unmarshal(response.Value))
	}
	for n, want := range map[uint64]int{1: 101, 2: 0} {
		var count wasmtypes.QuerySmartContractStateResponse
		ask(counter.CountPath, counter.Count(contract(n)).Encoded(), &count)
		require.Equal(t, fmt.Sprintf(`"%010d"`, want), string(count.Data))
	}
	var newest counter.Message
	ask(counter.NewestPath, counter.Newest(user, 1).Encoded(), &newest)
	require.Len(t, newest.Listed(), 1)
	var codes wasmtypes.QueryCodesResponse
	ask("/cosmwasm.wasm.v1.Query/Codes", nil, &codes)
	require.NotEqual(t, codes.CodeInfos[0].DataHash, codes.CodeInfos[1].DataHash)
}

func TestDamageToCompiledCodeDoesNotOutliveARestart(t *testing.T) {
	before := newChain(t, false)
	before.commit(signed(t, 0, ampleFee, counter.Upload(user, "first")))
	after := before.restart(compiledFile, func(compiled []byte) []byte {
		require.Contains(t, string(compiled), "ABCD")
		return bytes.ReplaceAll(compiled, []byte("ABCD"), []byte("BBCD"))
	})
	call := signed(t, 1, ampleFee, counter.Call(user, contract(1)))
	var response sdk.TxMsgData
	require.NoError(t, response.Unmarshal(after.commit(call).TxResults[0].Data))
	require.Contains(t, string(response.MsgResponses[0].Value), `"0000000001"`)
}

func TestDamageToCompiledCodeIsRemovedWhileTheVMRuns(t *testing.T) {
	copier, isRight := damageWhileTheVMRuns(t)
	require.False(t, isRight(), "the VM runs it unchecked")
	require.Eventually(t, func() bool { return copier.Copy() == nil && isRight() }, time.Minute, 50*time.Millisecond)
}

func TestNoCallRunsCompiledCodeThatHasJustBeenDamaged(t *testing.T) {
	if knownbug.Open(t, "N8", "the simulation ran the damaged module") {
		return
	}
	_, isRight := damageWhileTheVMRuns(t)
	require.True(t, isRight(), "the simulation ran the damaged module")
}

// The VM has the module only on disk, as when others have pushed it out of its memory.
func TestDamagedCodeThatTheVMHasLoadedGoesWithItsFile(t *testing.T) {
	if knownbug.Open(t, "N8", "the simulation ran the damaged module") {
		return
	}
	c := newChain(t, false)
	c.commit(signed(t, 0, ampleFee, counter.Upload(user, "first")))
	c = c.moved().opened(int(wasmtypes.DefaultNodeConfig().MemoryCacheSize))
	c.commit()
	copier := wasmfiles.NewCopier(c.home)
	require.NoError(t, copier.Copy())
	path := c.spoil(compiledFile, miscount)
	require.NotContains(t, c.simulateACall(), `"0000000001"`)
	require.Eventually(t, func() bool {
		_, gone := os.Stat(path)
		return copier.Copy() == nil && gone != nil
	}, time.Minute, 50*time.Millisecond)
	require.Contains(t, c.simulateACall(), `"0000000001"`, "the simulation ran the damaged module")
}

// N8 on an unmodified node, which has no package wasmfiles: not even a restart helps.
func TestWasmvmAloneRunsDamagedCodeForGood(t *testing.T) {
	c := newChain(t, false)
	c.commit(signed(t, 0, ampleFee, counter.Upload(user, "first")))
	for damaged, leave := range map[bool]func([]byte) []byte{false: bytes.Clone, true: miscount} {
		restarted := c.moved()
		restarted.spoil(compiledFile, leave)
		restarted = restarted.opened(int(wasmtypes.DefaultNodeConfig().MemoryCacheSize))
		restarted.commit()
		require.Equal(t, damaged, !strings.Contains(restarted.simulateACall(), `"0000000001"`))
	}
}

// miscount damages the compiled counter so that it still runs.
func miscount(compiled []byte) []byte {
	return bytes.ReplaceAll(compiled, []byte("ABCD"), []byte("BBCD"))
}

// simulateACall is of a contract that has just been uploaded.
func (c chain) simulateACall() (answer string) {
	_, result, err := c.Simulate(signed(c.t, 1, ampleFee, counter.Call(user, contract(1))))
	require.NoError(c.t, err)
	return string(result.Data)
}

// damageWhileTheVMRuns has the VM keep no module in memory, so that each call loads the file. isRight simulates one.
func damageWhileTheVMRuns(t *testing.T) (copier *wasmfiles.Copier, isRight func() bool) {
	c := newChain(t, false)
	c.commit(signed(t, 0, ampleFee, counter.Upload(user, "first")))
	c = c.restart(compiledFile, bytes.Clone)
	c.commit(signed(t, 1, ampleFee, counter.Call(user, contract(1))))
	call := signed(t, 2, ampleFee, counter.Call(user, contract(1)))
	isRight = func() bool {
		_, result, err := c.Simulate(call)
		return err == nil && bytes.Contains(result.Data, []byte(`"0000000002"`))
	}
	copier = wasmfiles.NewCopier(c.home)
	require.NoError(t, copier.Copy())
	require.True(t, isRight())

	c.spoil(compiledFile, miscount)
	return copier, isRight
}

// The VM keeps files and caches that no branch of the state takes back.
func TestABlockThatWasExecutedAndNotChosenLeavesNoTrace(t *testing.T) {
	plain, fast := newChain(t, false), newChain(t, true)
	block := func(edition string, first uint64, code uint64) [][]byte {
		return [][]byte{
			signed(t, first, ampleFee, counter.Upload(user, edition)),
			signed(t, first+1, ampleFee, counter.Call(user, contract(code))),
			signed(t, first+2, ampleFee, counter.Call(user, contract(1))),
		}
	}
	for i := range uint64(3) {
		// The block that is not chosen brings the code that the next one will.
		fast.propose(block(fmt.Sprint(i+1), 3*i, i+1)...)
		require.Eventually(t, func() bool { return fast.hasCode(fmt.Sprint(i + 1)) }, time.Minute, time.Millisecond)
		chosen := block(fmt.Sprint(i), 3*i, i+1)
		want := plain.commit(chosen...)
		require.True(t, want.TxResults[1].IsOK(), want.TxResults[1].Log)
		got := fast.commit(chosen...)
		require.Equal(t, want.TxResults, got.TxResults)
		require.Equal(t, plain.LastCommitID(), fast.LastCommitID())
	}
}

// The VM would open the file with O_TRUNC. From then until the node's next commit, a committed state would name code that no disk is sure to have.
func TestUploadingCodeAgainLeavesItsDurableFileAlone(t *testing.T) {
	c := newChain(t, false)
	c.commit(signed(t, 0, ampleFee, counter.Upload(user, "first")))
	path := fmt.Sprintf("%s/data/wasm/state/wasm/%x.wasm", c.home, sha256.Sum256(counter.Code("first")))
	require.NoError(t, os.Chtimes(path, founded, founded))
	before, err := os.Stat(path)
	require.NoError(t, err)

	results, err := c.FinalizeBlock(c.propose(signed(t, 1, ampleFee, counter.Upload(user, "first"))))
	require.NoError(t, err)
	require.True(t, results.TxResults[0].IsOK(), results.TxResults[0].Log)
	after, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, after.ModTime().Equal(before.ModTime()), "the file was written again, in place: %t", os.SameFile(before, after))
}

// Whether a node has the file already is no part of the state.
func TestUploadingCodeComesToTheSameWhetherTheNodeHasItOrNot(t *testing.T) {
	has, lacks := newChain(t, false), newChain(t, false)
	code := counter.Code("first")
	require.NoError(t, os.WriteFile(fmt.Sprintf("%s/data/wasm/state/wasm/%x.wasm", has.home, sha256.Sum256(code)), code, 0o600))
	upload := signed(t, 0, ampleFee, counter.Upload(user, "first"))
	require.Equal(t, lacks.commit(upload), has.commit(upload))
}

// The VM writes what it has compiled in place, and does not sync it. So no bad disk is needed: a kill or a loss of power leaves a part.
func TestAHalfWrittenCompiledContractChangesNoResult(t *testing.T) { callHalfWritten(t, compiledFile) }

// On a chain without [storingOnce], the VM empties the file and writes it again, unsynced, though a committed state names it.
func TestCodeSurvivesAKillWhileItIsUploadedAgain(t *testing.T) { callHalfWritten(t, codeFile) }

func callHalfWritten(t *testing.T, pattern string) {
	for name, leave := range map[string]func([]byte) []byte{
		"whole":  func(b []byte) []byte { return b },
		"empty":  func([]byte) []byte { return nil },
		"half":   func(b []byte) []byte { return b[:len(b)/2] },
		"zeroed": func(b []byte) []byte { clear(b[:len(b)/2]); return b },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, false)
			c.commit(signed(t, 0, ampleFee, counter.Upload(user, "first")))
			c = c.restart(pattern, leave)
			result := c.commit(signed(t, 1, ampleFee, counter.Call(user, contract(1)))).TxResults[0]
			require.True(t, result.IsOK(), result.Log)
			question, _ := (&wasmtypes.QueryCodeRequest{CodeId: 1}).Marshal()
			answer, err := c.Query(t.Context(), &abci.RequestQuery{Path: "/cosmwasm.wasm.v1.Query/Code", Data: question})
			require.NoError(t, err)
			require.True(t, bytes.Contains(answer.Value, counter.Code("first")), answer.Log)
		})
	}
}
