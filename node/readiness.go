package node

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"

	"example.org/changeover/node/internal/heartbeat"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/types"
)

// followValidatorStatus asks the chain, after every block, what it wants of this validator.
func (f *follower) followValidatorStatus(ctx context.Context) {
	validator := heartbeat.Validator{
		ChainID: f.Genesis.ChainID,
		Address: f.env.PubKey.Address(),
		Key:     f.consensusKey(),
		Query:   f.env.ProxyAppQuery.Query,
		AppHash: f.app.AppHash,
		Backlog: func() bool { return recentTraffic(f.cmt.BlockStore()).fallsShortOf(f.mempool.Size()) },
		Submit: func(tx []byte) error {
			f.app.Heartbeats.Sent(tx)
			return f.mempool.SubmitHeartbeat(tx)
		},
	}
	if validator.Key == nil {
		validator.Key = ed25519.GenPrivKey() // it lives as long as this process, so there is no secret to keep
		validator.Grant = func(to crypto.PubKey) (*types.HeartbeatKeyGrant, error) {
			return f.guard.Grant(to, f.tip.Last().Height)
		}
	}
	var lastFailure string
	for {
		committed := f.tip.Next()
		err := f.actOnValidatorStatus(ctx, validator)
		if failure := fmt.Sprint(err); failure != lastFailure {
			if lastFailure = failure; err != nil {
				f.Log.Error("Cannot answer the chain's call for a heartbeat", "err", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-committed:
		}
	}
}

func (f *follower) actOnValidatorStatus(ctx context.Context, validator heartbeat.Validator) error {
	if f.tip.Last().Height == 0 {
		return nil
	}
	validatorStatus, err := validator.Status(ctx)
	if err != nil {
		return err
	}
	// Even a node that is behind: it may find itself at the tip with no further block, in a stall.
	f.mempool.Follow(validatorStatus)
	if f.tip.Now().Standing >= tip.Following || f.claimsReady() {
		f.noteRelease(validatorStatus)
	}
	obstacle := f.unfit()
	if obstacle == nil || f.claimsReady() {
		err = validator.Answer(validatorStatus)
		obstacle = err
	}
	f.noteCount(validatorStatus, obstacle)
	return err
}

func (f *follower) noteRelease(validatorStatus types.QueryValidatorStatusResponse) {
	mayLeave := f.drained(validatorStatus)
	if was := f.mayLeave.Swap(mayLeave); mayLeave && !was {
		f.Log.Info("This validator may leave: the new set has committed a block, and what this node had accepted by then is saved",
			"height", f.tip.Last().Height)
	}
}

// noteCount logs each change in whether the chain counts this validator, and why not.
func (f *follower) noteCount(validatorStatus types.QueryValidatorStatusResponse, obstacle error) {
	before := f.app.Heartbeats.Verdict()
	switch now := f.app.Heartbeats.Note(f.tip.Last().Height, validatorStatus, obstacle); {
	case now == before || errors.Is(obstacle, ErrCatchingUp):
	case now.Overdue:
		f.Log.Error("The chain does not count this validator as ready", "reason", now.Why)
	case validatorStatus.Unplanned:
		f.Log.Info("The chain does not count this node as a new validator", "reason", now.Why, "address", f.env.PubKey.Address())
	case validatorStatus.Counted:
		f.Log.Info("The chain counts this validator as ready")
	}
}

// unfit says why the node cannot claim what a heartbeat does, or nil if it can.
func (f *follower) unfit() error {
	switch {
	case f.tip.Now().Standing < tip.Following: // a heartbeat names its height, so the chain can tell an old one
		return ErrCatchingUp
	case f.archive != nil && !f.archive.Complete():
		return f.archive.Lack()
	}
	if err := f.guard.Doubt(); err != nil {
		return fmt.Errorf("the signing guard is withholding signatures: %w", err)
	}
	return nil
}

func (f *follower) claimsReady() bool { return f.Hooks.ClaimReady != nil && f.Hooks.ClaimReady() }

// consensusKey returns nil if the key is with a remote signer.
func (f *follower) consensusKey() crypto.PrivKey {
	if f.ServerCtx.Viper.GetString("priv_validator_laddr") != "" {
		return nil // even if a copy lies here: a heartbeat should show that the signer works
	}
	var file privval.FilePVKey
	text, err := os.ReadFile(f.Comet.PrivValidatorKeyFile())
	if err != nil || cmtjson.Unmarshal(text, &file) != nil || file.PrivKey == nil || !file.PrivKey.PubKey().Equals(f.env.PubKey) {
		return nil
	}
	return file.PrivKey
}
