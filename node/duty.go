package node

import (
	"context"
	"errors"
	"fmt"
	"os"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/privval"

	"changeover/node/heartbeat"
	"changeover/x/changeover/types"
)

// answerDuty asks the chain, after every block, what it wants of this validator.
func (f *follower) answerDuty(ctx context.Context) {
	validator := heartbeat.Validator{
		ChainID: f.genesis.ChainID,
		Address: f.env.PubKey.Address(),
		Key:     f.consensusKey(),
		Query:   f.env.ProxyAppQuery.Query,
		AppHash: f.app.appHash,
		Submit:  f.submit,
	}
	if validator.Key == nil {
		// The delegate lives as long as this process, so there is no secret to keep.
		validator.Key = ed25519.GenPrivKey()
		validator.Delegate = func(to crypto.PubKey) (*types.Delegation, error) {
			return f.guard.Delegate(to, f.app.progress().Height)
		}
	}
	var leaving departure
	var lastFailure string
	for {
		if f.caughtUp() || f.claimsReady() {
			err := f.doDuty(ctx, validator, &leaving)
			if failure := fmt.Sprint(err); failure != lastFailure {
				if lastFailure = failure; err != nil {
					f.log.Error("Cannot answer the chain's call for a heartbeat", "err", err)
				}
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-f.app.committed:
		}
	}
}

func (f *follower) doDuty(ctx context.Context, validator heartbeat.Validator, leaving *departure) error {
	if f.app.progress().Height == 0 {
		return nil
	}
	duty, err := validator.Duty(ctx)
	if err != nil {
		return err
	}
	mayLeave := leaving.update(duty.MayLeave, f.cmt.Mempool())
	if was := f.mayLeave.Swap(mayLeave); mayLeave && !was {
		f.log.Info("This validator may leave: the new set has committed a block, and what this node had accepted by then is saved",
			"height", f.app.progress().Height)
	}
	if f.fitToValidate() || f.claimsReady() {
		return validator.Answer(duty)
	}
	return nil
}

// fitToValidate is what a heartbeat claims.
func (f *follower) fitToValidate() bool { return f.stage() == Ready && f.guard.Doubt() == nil }

func (f *follower) claimsReady() bool { return f.options.ClaimReady != nil && f.options.ClaimReady() }

// consensusKey returns nil if the key is with a remote signer.
func (f *follower) consensusKey() crypto.PrivKey {
	if f.serverCtx.Viper.GetString("priv_validator_laddr") != "" {
		return nil // even if a copy lies here: a heartbeat should show that the signer works
	}
	var file privval.FilePVKey
	text, err := os.ReadFile(f.comet.PrivValidatorKeyFile())
	if err != nil || cmtjson.Unmarshal(text, &file) != nil || file.PrivKey == nil || !file.PrivKey.PubKey().Equals(f.env.PubKey) {
		return nil
	}
	return file.PrivKey
}

func (f *follower) submit(tx []byte) error {
	verdict := make(chan *abci.ResponseCheckTx, 1)
	err := f.intake.CheckTx(tx, func(res *abci.ResponseCheckTx) { verdict <- res }, mempool.TxInfo{})
	if errors.Is(err, mempool.ErrTxInCache) {
		return nil
	}
	if err != nil {
		return err
	}
	if res := <-verdict; res.IsErr() {
		return errorsmod.ABCIError(res.Codespace, res.Code, res.Log)
	}
	return nil
}

// departure holds an old validator back until the transactions that it had
// when the chain released it have left its mempool, saved or found invalid.
type departure struct{ owed txSet }

func (d *departure) update(released bool, pool mempool.Mempool) (mayLeave bool) {
	switch {
	case !released:
		d.owed = nil
	case d.owed == nil:
		d.owed = newTxSet(pool.ReapMaxTxs(-1))
	case len(d.owed) > 0:
		d.owed = newTxSet(d.owed.among(pool.ReapMaxTxs(-1)))
	}
	return released && len(d.owed) == 0
}
