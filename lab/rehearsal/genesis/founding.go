package genesis

import (
	"slices"
	"time"

	"cosmossdk.io/math"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"

	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/lab/internal/varied"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A Founding is who a chain starts with, and under which rules. It goes into a genesis file, or into a forked state.
type Founding struct {
	layout.Conventions
	// Accounts take consecutive numbers. On a team's own chain, the load's users come first.
	Accounts []Account
	// Balances are for addresses whose accounts the chain makes itself.
	Balances   []banktypes.Balance
	Holder     string // has delegated all that the validators have not staked themselves
	Validators []Validator
	Rules      Rules
}

// An Account is one that somebody in the rehearsal signs for.
type Account struct {
	Address string
	Coins   sdk.Coins
}

// A Validator is one of a chain's first.
type Validator struct {
	Name            string
	Owner, Operator string // one address, spelled for an account and for a validator
	Key             []byte // ed25519
	Tokens          math.Int
}

// OwnStake is the hundredth of a validator's tokens that are not the holder's.
func (v Validator) OwnStake() math.Int { return v.Tokens.QuoRaw(100) }

// Rules are the parameters that a run of a few minutes depends on.
type Rules struct {
	UnbondingTime time.Duration
	MaxValidators uint32
	// A validator is punished for missing more than nine-tenths of the window.
	SignedBlocksWindow int64
	MinSignedPerWindow math.LegacyDec
	// The holder votes in the transaction that proposes, so the next block can decide.
	VotingPeriod   time.Duration
	Deposit        sdk.Coin
	EvidenceBlocks int64 // the SDK prunes nothing younger; 0 leaves it as it is
	BlockBytes     int64 // 0 leaves it as it is
}

// Apply returns consensus parameters that agree with the rules.
func (r Rules) Apply(params cmttypes.ConsensusParams) cmttypes.ConsensusParams {
	params.Evidence.MaxAgeDuration = r.UnbondingTime
	if r.EvidenceBlocks > 0 {
		params.Evidence.MaxAgeNumBlocks = r.EvidenceBlocks
	}
	if r.BlockBytes > 0 {
		params.Block.MaxBytes, params.Evidence.MaxBytes = r.BlockBytes, min(params.Evidence.MaxBytes, r.BlockBytes/10)
	}
	return params
}

// Founding is that of one of the layout's chains.
func (b Builder) Founding(chain layout.Chain) (Founding, error) {
	others, err := b.funded(chain)
	f := Founding{Conventions: chain.Conventions, Holder: chain.Spell(layout.Address(b.Layout.HolderKey())), Rules: b.rules(chain)}
	for _, node := range chain.Founders() {
		f.Validators = append(f.Validators, Validator{
			Name: node.Name, Owner: chain.Spell(node.Operator()), Operator: chain.OperatorAddress(node),
			Key: node.ConsensusKey().PubKey().Bytes(), Tokens: sdk.TokensFromConsensusPower(node.GenesisPower, chain.PowerReduction),
		})
	}
	if chain.ID == b.Layout.Chain.ID && b.Scenario.Daemon != nil { // Larkspur makes its users itself
		users, _ := Population(b.Scenario).Addresses()
		each := purse(chain, population.DefaultBalance)
		for _, user := range users {
			f.Accounts = append(f.Accounts, Account{chain.Spell(user), each})
		}
	}
	if chain.ID == b.Layout.Chain.ID && b.Scenario.Load.Varied {
		f.Balances = varied.Balances(Population(b.Scenario))
	}
	// The holder's spare funds are what churn delegates, while what it undelegates stays locked.
	spare := sdk.NewCoin(chain.Denom, f.Staked().MulRaw(10_000))
	f.Accounts = append(f.Accounts, Account{f.Holder, purse(chain, funds).Add(spare)})
	for _, address := range others {
		f.Accounts = append(f.Accounts, Account{chain.Spell(address), purse(chain, funds)})
	}
	return f, err
}

// Staked is the tokens of all the validators.
func (f Founding) Staked() math.Int {
	total := math.ZeroInt()
	for _, validator := range f.Validators {
		total = total.Add(validator.Tokens)
	}
	return total
}

// funds is the balance of an account that is not a user's: more than any run can spend.
const funds = 1e16

// purse buys as much gas on a chain as the amount would at the usual price.
func purse(chain layout.Chain, amount uint64) sdk.Coins {
	coins := sdk.NewCoins(sdk.NewCoin(chain.Denom, math.NewIntFromUint64(amount)))
	if chain.Price <= layout.UsualPrice {
		return coins.Max(sdk.NewCoins(sdk.NewCoin(chain.FeeDenom, coins[0].Amount)))
	}
	return coins.Max(sdk.NewCoins(layout.Fee(amount, chain.Price/layout.UsualPrice, chain.FeeDenom)))
}

func (b Builder) rules(chain layout.Chain) Rules {
	asked := scenario.Chain{BlockTime: StockBlockTime, Downtime: scenario.UsualDowntime}
	if chain.ID == b.Layout.Chain.ID {
		asked = b.Scenario.Chain
	}
	return Rules{
		UnbondingTime: UnbondingTime(b.Scenario), MaxValidators: uint32(max(100, 2*len(chain.Nodes))),
		SignedBlocksWindow: int64(asked.Downtime/asked.BlockTime)*10/9 + 1, MinSignedPerWindow: math.LegacyNewDecWithPrec(1, 1),
		VotingPeriod: asked.BlockTime / 4, Deposit: sdk.NewCoin(chain.Denom, gov.DefaultMinDepositTokens),
		EvidenceBlocks: asked.KeepBlocks, BlockBytes: asked.BlockBytes,
	}
}

// funded lists everyone but the holder who signs anything on a chain.
func (b Builder) funded(chain layout.Chain) ([]sdk.AccAddress, error) {
	l := b.Layout
	_, guest, err := l.Guest(chain)
	if err != nil {
		return nil, err
	}
	addresses := []sdk.AccAddress{layout.Address(guest)}
	for _, p := range slices.Concat(chain.Founders(), l.Role(layout.Relayer, layout.Courier)) {
		addresses = append(addresses, layout.Address(p.AccountKey()))
	}
	for _, relayer := range l.Role(layout.Relayer) {
		if relayer.Group.Style == scenario.Hermes {
			addresses = append(addresses, layout.Address(relayer.SpareAccountKey()))
		}
	}
	if chain.ID == l.Chain.ID {
		for _, stranger := range l.Role(layout.Stranger) {
			addresses = append(addresses, layout.Address(stranger.AccountKey()), layout.Address(stranger.SpareAccountKey()))
		}
	}
	if chain.ID == l.Chain.ID && b.Scenario.Chain.App == scenario.Wasm {
		addresses = append(addresses, layout.Address(l.UploaderKey()))
	}
	isEnd := func(counterparty layout.Chain) bool { return chain.ID == l.Chain.ID || chain.ID == counterparty.ID }
	if isEnd(l.Hub) {
		addresses = append(addresses, layout.Address(l.OpenerKey(l.Hub.ID)))
	}
	for i, link := range l.Links {
		if isEnd(link) {
			addresses = append(addresses, layout.Address(l.OpenerKey(link.ID)))
			addresses = append(addresses, load.Wallets(uint64(l.Seed), i)...)
		}
	}
	return addresses, nil
}
