package daemon

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/lab/audit"
	"example.org/changeover/lab/rehearsal/fork"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/operator/served"
)

const (
	// highestPrice is more than a chain asks whose coin has 18 decimals.
	highestPrice = 1e14
	// headroom is for a fee market, whose price rises under load.
	headroom = 10
	// mostDenoms bounds the search for the one that fees are paid in.
	mostDenoms = 6
	trialGas   = 400_000
)

// The trial's users. One that has had a transaction accepted has moved on to its next sequence number.
const (
	payer = iota
	freeloader
	simulator
	trialUsers
)

// A refusal is a chain's answer to a payment at any price, in one denomination.
type refusal struct{ log string }

func (r refusal) Error() string { return r.log }

// tryOut finds the denomination of the chain's fees by trying each that is hinted at, beginning with that of its stake.
func (f *fitting) tryOut(ctx context.Context) error {
	d := f.s.Daemon
	var refusals error
	denoms := withDenoms([]string{d.BondDenom}, f.feeHints)
	if given := f.s.Chain.GasPrice.Denom; given != "" {
		denoms = []string{given}
	}
	for i := 0; i < min(len(denoms), mostDenoms); i++ {
		d.FeeDenom = denoms[i]
		err := f.try(ctx)
		refused, isRefusal := errors.AsType[refusal](err)
		if !isRefusal {
			return err
		}
		refusals = errors.Join(refusals, fmt.Errorf("with a fee in %s: %w", d.FeeDenom, err))
		denoms = withDenoms(denoms, refused.log+" "+string(d.AppState))
	}
	return errors.Join(fmt.Errorf("%s takes no plain payment, at any fee. If it wants another denomination, set chain.gas_price", f.bin.name()), refusals)
}

// denomination finds what follows an amount, or a key such as "fee_denom".
var denomination = regexp.MustCompile(`(?:(?:^|[\s,:(])\d+(?:\.\d+)?|(?i:denoms?)"?(?::| is| must be) ?\[?"?)([a-zA-Z][\w/.-]{1,126}\w)`)

func withDenoms(denoms []string, text string) []string {
	for _, match := range denomination.FindAllStringSubmatch(text, -1) {
		if !slices.Contains(denoms, match[1]) {
			denoms = append(denoms, match[1])
		}
	}
	return denoms
}

// A trial is the chain after a first block that no node has seen.
type trial struct {
	*served.App
	home      scratchHome
	chain     layout.Chain
	users     population.Population
	firstUser uint64
}

// try founds the chain with a few rich users, and learns from it what the run's clients must know.
func (f *fitting) try(ctx context.Context) error {
	s, rich := f.s, *f.s.Daemon
	s.Daemon, rich.GasPrice, s.Chain.Accounts, s.Load.Fixed = &rich, highestPrice*headroom, trialUsers, 0
	if rich.Fork == nil {
		rich.Consensus.ABCI.VoteExtensionsEnableHeight = 1 // to see whether it has any
	}
	t, err := f.found(ctx, s)
	if err != nil {
		return err
	}
	defer os.RemoveAll(t.home.dir)
	defer t.Close()

	d := f.s.Daemon
	if d.GasPrice, err = t.price(ctx, f.s.Chain.GasPrice); err != nil {
		return err
	}
	if d.GasPrice != layout.UsualPrice || d.FeeDenom != d.BondDenom {
		note(&f.s, "Gas is paid for at %s.", layout.Conventions{Price: d.GasPrice, FeeDenom: d.FeeDenom}.GasPrice())
	}
	if err := t.measure(ctx, d); err != nil {
		return err
	}
	fitRate(&f.s)
	if err := t.fitLinks(ctx, &f.s); err != nil {
		return err
	}
	if d.Fork == nil && d.Consensus.ABCI.VoteExtensionsEnableHeight == 0 && (s.Chain.VoteExtensions || t.extendsVotes(ctx)) {
		d.Consensus.ABCI.VoteExtensionsEnableHeight = 1
		note(&f.s, "Vote extensions are on from the first block.")
	}
	return nil
}

func (f *fitting) found(ctx context.Context, s scenario.Scenario) (*trial, error) {
	home, err := f.bin.newHome()
	if err != nil {
		return nil, err
	}
	failure := "cannot start from its own default genesis"
	if forked := s.Daemon.Fork; forked != nil {
		failure = fmt.Sprintf("cannot run on the data in %s, which may be of another version", f.State)
		if f.Upgrade != "" {
			failure = fmt.Sprintf("cannot apply the upgrade %q to the data in %s. It needs a handler and a store loader of that name", f.Upgrade, f.State)
		}
		if err := fork.Clone(forked.Dir, home.dir); err != nil {
			return nil, err
		}
		if err := f.rewrite(ctx, s, home.dir); err != nil {
			return nil, err
		}
	}
	b := builder(s)
	file, err := b.Chain(s.Daemon.AppState)
	if err := errors.Join(err, home.write("config/genesis.json", file)); err != nil {
		return nil, err
	}
	app, err := home.serve(ctx, s.Daemon.ChainID, s.Daemon.AppConfig)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", f.bin.name(), failure, err)
	}
	t := &trial{App: app, home: home, chain: b.Layout.Chain, users: genesis.Population(s), firstUser: s.Daemon.FirstUser}
	if err := t.firstBlock(ctx, file); err != nil {
		t.Close()
		return nil, fmt.Errorf("%s %s: %w", f.bin.name(), failure, t.Explain(err))
	}
	return t, nil
}

func (t *trial) firstBlock(ctx context.Context, file []byte) error {
	founded, err := genutiltypes.AppGenesisFromReader(bytes.NewReader(file))
	if err != nil {
		return err
	}
	if err := audit.Found(ctx, t, founded); err != nil {
		return err
	}
	var founders []*cmttypes.Validator // on any other hash the module would log an alarm, which would pass for the reason of a failure
	for _, node := range t.chain.Founders() {
		founders = append(founders, cmttypes.NewValidator(ed25519.PubKey(node.ConsensusKey().PubKey().Bytes()), node.GenesisPower))
	}
	block := &abci.RequestFinalizeBlock{
		Height: founded.InitialHeight, Time: founded.GenesisTime, Hash: make([]byte, 32), NextValidatorsHash: cmttypes.NewValidatorSet(founders).Hash(),
		ProposerAddress: t.chain.Founders()[0].ConsensusKey().PubKey().Address(),
	}
	if _, err := t.FinalizeBlock(ctx, block); err != nil {
		return err
	}
	_, err = t.Commit(ctx, &abci.RequestCommit{})
	return err
}

func (t *trial) key(user uint64) *secp256k1.PrivKey { return t.users.Key(user) }
func (t *trial) address(user uint64) string         { return t.chain.Spell(t.users.Address(user)) }

func (t *trial) payment(user uint64) sdk.Msg {
	return &banktypes.MsgSend{FromAddress: t.address(user), ToAddress: t.address(payer), Amount: sdk.NewCoins(sdk.NewInt64Coin(t.chain.Denom, 1))}
}

func (t *trial) sign(user uint64, price float64, msgs ...sdk.Msg) ([]byte, error) {
	fee := sdk.NewCoins(layout.Fee(trialGas, price, t.chain.FeeDenom))
	return ibcclient.Tx{ChainID: t.chain.ID, AccountNumber: t.firstUser + user, Msgs: msgs, Gas: trialGas, Fee: fee}.Sign(t.key(user))
}

// offer returns a refusal if the chain would not take a payment into its mempool.
func (t *trial) offer(ctx context.Context, user uint64, price float64) error {
	tx, err := t.sign(user, price, t.payment(user))
	if err != nil {
		return err
	}
	answer, err := t.CheckTx(ctx, &abci.RequestCheckTx{Tx: tx})
	if err != nil {
		return t.Explain(err)
	} else if !answer.IsOK() {
		return refusal{answer.Log}
	}
	return nil
}

// price is the usual one, unless the scenario gives another, or the chain has a least price of its own.
func (t *trial) price(ctx context.Context, given sdk.DecCoin) (float64, error) {
	if given.Denom != "" {
		price := given.Amount.MustFloat64()
		if err := t.offer(ctx, payer, price); err != nil {
			return 0, fmt.Errorf("chain.gas_price: the chain refuses a payment at that: %s", err.Error())
		}
		return price, nil
	}
	var first error
	for price := layout.UsualPrice; price <= highestPrice; price *= 10 {
		err := t.offer(ctx, payer, price)
		switch {
		case err == nil && first == nil && t.offer(ctx, freeloader, 0) == nil:
			return price, nil
		case err == nil:
			return price * headroom, nil
		case first == nil:
			first = err
		}
	}
	return 0, first
}

// measure simulates each kind of message that the load will send, and allows it twice the gas.
func (t *trial) measure(ctx context.Context, d *scenario.Daemon) (err error) {
	if d.PaymentGas, err = t.ampleGas(ctx, d.GasPrice, t.payment(simulator)); err != nil {
		return fmt.Errorf("a payment of %s fails on this chain: %w", d.BondDenom, err)
	}
	blanks := load.Blanks{Sender: t.address(simulator), Recipient: t.address(payer)}
	for i, template := range d.Messages {
		if d.Messages[i].Gas, err = t.ampleGas(ctx, d.GasPrice, blanks.Fill(template.Message, d.Prefixes.Account)); err != nil {
			return fmt.Errorf("load.messages[%d] fails on this chain, with {sender} as its one signer: %w", i+1, err)
		}
	}
	return nil
}

func (t *trial) ampleGas(ctx context.Context, price float64, msgs ...sdk.Msg) (uint64, error) {
	tx, err := t.sign(simulator, price, msgs...)
	if err != nil {
		return 0, err
	}
	answer, err := t.AskBytes(ctx, "/app/simulate", tx)
	if err != nil {
		return 0, err
	}
	var result struct {
		Gas struct {
			Used uint64 `json:"gas_used,string"`
		} `json:"gas_info"`
	}
	err = json.Unmarshal(answer, &result)
	return 2 * result.Gas.Used, err
}

func (t *trial) extendsVotes(ctx context.Context) bool {
	answer, err := t.ExtendVote(ctx, &abci.RequestExtendVote{Height: t.chain.FirstHeight + 1, Hash: make([]byte, 32)})
	return err == nil && len(answer.VoteExtension) > 0
}
