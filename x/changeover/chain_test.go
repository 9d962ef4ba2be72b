package changeover_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/math"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	simtestutil "github.com/cosmos/cosmos-sdk/testutil/sims"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/types"
)

const (
	chainID        = "larkspur-1"
	unbonding      = stakingtypes.DefaultUnbondingTime
	downtimeWindow = 40
)

var governance = authtypes.NewModuleAddress("gov").String()

// powers describes a set. A validator's keys are derived from its name.
type powers map[string]int64

var (
	oldSet = powers{"old1": 30, "old2": 25, "old3": 25, "old4": 20}
	newSet = powers{"new1": 40, "new2": 30, "new3": 20, "new4": 10}
)

func consensusKey(name string) crypto.PrivKey   { return ed25519.GenPrivKeyFromSecret([]byte(name)) }
func consAddress(name string) sdk.ConsAddress   { return consensusKey(name).PubKey().Address().Bytes() }
func accountKey(name string) *secp256k1.PrivKey { return secp256k1.GenPrivKeyFromSecret([]byte(name)) }
func account(name string) sdk.AccAddress        { return accountKey(name).PubKey().Address().Bytes() }
func operator(name string) sdk.ValAddress       { return sdk.ValAddress(account(name)) }
func stake(power int64) sdk.Coin                { return sdk.NewInt64Coin(larkspur.Denom, power*1_000_000) }
func (p powers) set() *cmttypes.ValidatorSet    { return cmttypes.NewValidatorSet(p.validators()) }
func (p powers) updates() []abci.ValidatorUpdate {
	return cmttypes.TM2PB.ValidatorUpdates(&cmttypes.ValidatorSet{Validators: p.validators()})
}

func (p powers) validators() (validators []*cmttypes.Validator) {
	for name, power := range p {
		validators = append(validators, cmttypes.NewValidator(consensusKey(name).PubKey(), power))
	}
	return validators
}

// chain drives the real Larkspur application block by block. It applies
// validator updates with CometBFT's own code, and fails the test where
// CometBFT would halt or stall.
type chain struct {
	testing.TB
	app *larkspur.App
	db  dbm.DB

	height int64
	now    time.Time
	sets   map[int64]*cmttypes.ValidatorSet
	hashes map[int64][]byte
	events []abci.Event
	// updated is the last height whose set had an update, and so is stored by CometBFT.
	updated int64

	// down validators miss commits, and beating ones send the heartbeats that are due.
	down, beating map[string]bool
	evidence      []abci.Misbehavior
	// courier runs before each block.
	courier func()
}

func newChain(t testing.TB, validators powers) *chain {
	params := cmttypes.DefaultConsensusParams().ToProto()
	params.Evidence.MaxAgeDuration = unbonding
	c := startChain(t, genesisOf(t, validators), params, 1, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	c.blocks(2)
	return c
}

func startChain(t testing.TB, appState []byte, params cmtproto.ConsensusParams, height int64, now time.Time) *chain {
	return startChainWith(t, func(c *chain) (err error) {
		c.app, err = larkspur.New(log.NewNopLogger(), c.db, simtestutil.EmptyAppOptions{},
			baseapp.SetChainID(chainID), baseapp.SetMinGasPrices("1"+larkspur.Denom))
		return err
	}, appState, params, height, now)
}

func startChainWith(t testing.TB, open func(*chain) error, appState []byte, params cmtproto.ConsensusParams, height int64, now time.Time) *chain {
	opened := &chain{TB: t, db: dbm.NewMemDB()}
	require.NoError(t, open(opened))
	app, db := opened.app, opened.db
	started, err := app.InitChain(&abci.RequestInitChain{
		ChainId: chainID, Time: now, InitialHeight: height, AppStateBytes: appState, ConsensusParams: &params,
	})
	require.NoError(t, err)
	validators, err := cmttypes.PB2TM.ValidatorUpdates(started.Validators)
	require.NoError(t, err)
	set := cmttypes.NewValidatorSet(validators)
	return &chain{
		TB: t, app: app, db: db, height: height - 1, now: now,
		sets:   map[int64]*cmttypes.ValidatorSet{height - 1: {}, height: set, height + 1: set.CopyIncrementProposerPriority(1)},
		hashes: map[int64][]byte{}, down: map[string]bool{}, beating: map[string]bool{},
	}
}

func genesisOf(t testing.TB, validators powers) []byte {
	encoding := larkspur.Encoding()
	bank, genutil := banktypes.DefaultGenesisState(), genutiltypes.DefaultGenesisState()
	var accounts authtypes.GenesisAccounts
	fund := func(name string) {
		accounts = append(accounts, authtypes.NewBaseAccountWithAddress(account(name)))
		bank.Balances = append(bank.Balances, banktypes.Balance{Address: account(name).String(), Coins: sdk.NewCoins(stake(1e6))})
	}
	fund("user")
	for name, power := range validators {
		fund(name)
		tx, err := encoding.TxConfig.TxJSONEncoder()(signed(t, name, 0, 0, createValidator(t, name, power)))
		require.NoError(t, err)
		genutil.GenTxs = append(genutil.GenTxs, tx)
	}
	slashing := slashingtypes.DefaultGenesisState()
	slashing.Params.SignedBlocksWindow = downtimeWindow

	genesis := larkspur.DefaultGenesis()
	for name, state := range map[string]proto.Message{
		"auth": authtypes.NewGenesisState(authtypes.DefaultParams(), accounts), "bank": bank, "genutil": genutil, "slashing": slashing,
	} {
		genesis[name] = encoding.Codec.MustMarshalJSON(state)
	}
	appState, err := json.Marshal(genesis)
	require.NoError(t, err)
	return appState
}

func createValidator(t testing.TB, name string, power int64) sdk.Msg {
	key, err := cryptocodec.FromCmtPubKeyInterface(consensusKey(name).PubKey())
	require.NoError(t, err)
	rate := math.LegacyNewDecWithPrec(1, 1)
	msg, err := stakingtypes.NewMsgCreateValidator(operator(name).String(), key, stake(power),
		stakingtypes.Description{Moniker: name}, stakingtypes.NewCommissionRates(rate, rate, rate), math.OneInt())
	require.NoError(t, err)
	return msg
}

// block makes the next block, a second after the last, out of these transactions and the heartbeats due.
func (c *chain) block(txs ...[]byte) []*abci.ExecTxResult {
	c.Helper()
	if c.courier != nil {
		c.courier()
	}
	for name := range c.beating {
		if validatorStatus := c.validatorStatus(name); validatorStatus.HeartbeatHeight != 0 {
			height := validatorStatus.HeartbeatHeight
			txs = append(txs, c.encode(must(types.NewHeartbeat(consensusKey(name), chainID, validatorStatus.PlanId, height, c.hashes[height]))))
		}
	}
	c.height++
	c.now = c.now.Add(time.Second)
	c.commitOf(c.height) // or there could be no such block
	result, err := c.app.FinalizeBlock(&abci.RequestFinalizeBlock{
		Height: c.height, Time: c.now, Hash: blockHash(c.height), Txs: txs, NextValidatorsHash: c.sets[c.height+1].Hash(),
		DecidedLastCommit: abci.CommitInfo{Votes: c.votes(c.height - 1)}, Misbehavior: c.evidence,
	})
	require.NoError(c, err)
	_, err = c.app.Commit()
	require.NoError(c, err)
	c.evidence, c.hashes[c.height], c.events = nil, result.AppHash, append(c.events, result.Events...)

	changes, err := cmttypes.PB2TM.ValidatorUpdates(result.ValidatorUpdates)
	require.NoError(c, err)
	if len(changes) > 0 {
		c.updated = c.height + 2
	}
	c.sets[c.height+2] = c.sets[c.height+1].Copy()
	require.NoError(c, c.sets[c.height+2].UpdateWithChangeSet(changes))
	c.sets[c.height+2].IncrementProposerPriority(1)
	if c.app.Changeover != nil {
		c.requirePriorities()
	}
	return result.TxResults
}

func (c *chain) blocks(count int) {
	c.Helper()
	for range count {
		c.block()
	}
}

// runFor lets time pass with no halt: blocks slow down, step by step, and then return to their pace.
func (c *chain) runFor(span time.Duration) {
	c.Helper()
	for end, made := c.now.Add(span), 0; c.now.Before(end); made++ {
		c.now = c.now.Add(min(time.Duration(1+made/4)*10*time.Second, end.Sub(c.now)) - time.Second)
		c.block()
	}
}

func blockHash(height int64) []byte {
	hash := sha256.Sum256(fmt.Append(nil, height))
	return hash[:]
}

func (c *chain) votes(height int64) (votes []abci.VoteInfo) {
	for _, validator := range c.sets[height].Validators {
		vote := abci.VoteInfo{Validator: cmttypes.TM2PB.Validator(validator), BlockIdFlag: cmtproto.BlockIDFlagCommit}
		for name := range c.down {
			if consAddress(name).Equals(sdk.ConsAddress(validator.Address)) {
				vote.BlockIdFlag = cmtproto.BlockIDFlagAbsent
			}
		}
		votes = append(votes, vote)
	}
	return votes
}

func (c *chain) commitOf(height int64) {
	c.Helper()
	var up int64
	for _, vote := range c.votes(height) {
		if vote.BlockIdFlag == cmtproto.BlockIDFlagCommit {
			up += vote.Validator.Power
		}
	}
	require.Greater(c, 3*up, 2*c.sets[height].TotalVotingPower(), "the chain stalls at height %d", height)
}

// state writes straight into what the next block commits.
func (c *chain) state() sdk.Context {
	ctx := c.app.NewUncachedContext(false, cmtproto.Header{ChainID: chainID, Height: c.height, Time: c.now})
	return ctx.WithConsensusParams(c.app.GetConsensusParams(ctx))
}

// try runs a message as if its signer had sent it in the last block. One that
// fails must have changed nothing, even before the SDK undoes it.
func (c *chain) try(msg sdk.Msg) error {
	c.Helper()
	before := c.app.CommitMultiStore().WorkingHash()
	_, err := c.app.MsgServiceRouter().Handler(msg)(c.state(), msg)
	if err != nil {
		require.Equal(c, before, c.app.CommitMultiStore().WorkingHash(), "state changed despite: %v", err)
	}
	return err
}

func (c *chain) do(msg sdk.Msg) {
	c.Helper()
	require.NoError(c, c.try(msg))
}

func (c *chain) query(path string, request, answer proto.Message) {
	c.Helper()
	reply, err := c.app.Query(c.Context(), &abci.RequestQuery{Path: path, Data: c.app.Codec.MustMarshal(request)})
	require.NoError(c, err)
	require.Zero(c, reply.Code, reply.Log)
	c.app.Codec.MustUnmarshal(reply.Value, answer)
}

func (c *chain) status() (status types.QueryStatusResponse) {
	c.query("/changeover.v1.Query/Status", &types.QueryStatusRequest{}, &status)
	return status
}

func (c *chain) validatorStatus(name string) (validatorStatus types.QueryValidatorStatusResponse) {
	c.query("/changeover.v1.Query/ValidatorStatus", &types.QueryValidatorStatusRequest{Address: consAddress(name).String()}, &validatorStatus)
	return validatorStatus
}

func (c *chain) phase() types.Phase { return c.status().Changeover.Phase }

func (c *chain) until(phase types.Phase) {
	c.Helper()
	for range 200 {
		if c.phase() == phase {
			return
		}
		c.block()
	}
	c.Fatalf("never reached %s: %v", phase, c.status())
}

func (c *chain) startBeating(validators powers) {
	for name := range validators {
		c.beating[name] = true
	}
}

func (c *chain) heartbeat(name string, height int64) *types.MsgHeartbeat {
	heartbeat, err := types.NewHeartbeat(consensusKey(name), chainID, c.status().Changeover.Id, height, c.hashes[height])
	require.NoError(c, err)
	return heartbeat
}

func (c *chain) encode(heartbeat *types.MsgHeartbeat) []byte {
	tx, err := types.HeartbeatTx(heartbeat)
	require.NoError(c, err)
	return tx
}

// requireSet checks the set that CometBFT has for a height.
func (c *chain) requireSet(height int64, want powers) {
	c.Helper()
	require.Equal(c, want.set().Hash(), c.sets[height].Hash(), "height %d has %v", height, c.sets[height])
}

// requireActive checks the set that CometBFT was last given.
func (c *chain) requireActive(want powers) {
	c.Helper()
	c.requireSet(c.height+2, want)
}

func (c *chain) validator(name string) stakingtypes.Validator {
	validator, err := c.app.StakingKeeper.GetValidator(c.state(), operator(name))
	require.NoError(c, err)
	return validator
}

func (c *chain) rewards(name string) math.LegacyDec {
	outstanding, err := c.app.DistrKeeper.GetValidatorOutstandingRewardsCoins(c.state(), operator(name))
	require.NoError(c, err)
	return outstanding.AmountOf(larkspur.Denom)
}

func (c *chain) countEvents(kind string) (count int) {
	for _, event := range c.events {
		if event.Type == kind {
			count++
		}
	}
	return count
}

type storeKeys interface {
	StoreKeysByName() map[string]storetypes.StoreKey
}
