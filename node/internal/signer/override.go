package signer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	cmtcfg "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/wait"
)

// orderLife is how long a running node has to take an order. One that is left behind is void.
const orderLife = 10 * time.Second

// An order is an operator's override. It goes through a file, so that only someone who could also change the sign state can give it.
type order struct {
	After   string    `json:"after"`
	Written time.Time `json:"written"`
}

func orderFile(cfg *cmtcfg.Config) string {
	return filepath.Join(filepath.Dir(cfg.PrivValidatorStateFile()), "signing_override.json")
}

func replyFile(orderFile string) string { return orderFile + ".reply" }

// Override tells the running node of a configuration to sign after a position, which must be the one that its
// status names. That lifts the present doubt and no later one, and never allows a position that is known to be signed.
func Override(ctx context.Context, cfg *cmtcfg.Config, after string) error {
	path := orderFile(cfg)
	encoded, err := json.Marshal(order{after, time.Now()})
	if err != nil {
		return err
	}
	_ = os.Remove(replyFile(path))
	if err := writeForAll(path, encoded); err != nil {
		return err
	}
	defer durable.Remove(path) //nolint:errcheck // the node has usually taken it
	defer os.Remove(replyFile(path))

	ctx, cancel := context.WithTimeout(ctx, orderLife)
	defer cancel()
	for wait.Sleep(ctx, tickInterval) {
		switch refusal, err := os.ReadFile(replyFile(path)); {
		case err != nil:
		case len(refusal) > 0:
			return fmt.Errorf("the node refused: %s", refusal)
		default:
			return nil
		}
	}
	return errors.New("no running node took the override, and it has been withdrawn")
}

// writeForAll leaves a file that any user can read, whatever the umask: the command and the node often run as different users.
func writeForAll(path string, content []byte) error {
	var opened error
	err := durable.WriteNew(path, func(draft string) []byte {
		opened = os.Chmod(draft, 0o644) //nolint:gosec // it holds no secret
		return content
	})
	return cmp.Or(err, opened)
}

// takeOrder carries out an order, if there is one, and returns the position that it named.
func (g *Guard) takeOrder(path string) (after string, err error) {
	encoded, err := os.ReadFile(filepath.Clean(path))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	var o order
	if err = cmp.Or(err, durable.Remove(path), json.Unmarshal(encoded, &o)); err == nil {
		g.mu.Lock()
		err = g.override(o)
		g.mu.Unlock()
	}
	var refusal []byte
	if err != nil {
		refusal = []byte(err.Error())
	}
	_ = writeForAll(replyFile(path), refusal) // the log says it too
	return o.After, err
}

// override gives up the lock only where a third has lost its sign state. Its block may then be lost
// with the rest, and the operator has been told to look for it, and of the risk of a fork.
func (g *Guard) override(o order) error {
	warned := errors.Is(g.policy.why, errTooMany)
	err := g.policy.override(g.view, o)
	g.lock.Released = g.lock.Released || err == nil && warned
	return err
}

func (j *policy) override(v view, o order) error {
	if o.Written.Before(v.Started) || v.Now.Sub(o.Written).Abs() > orderLife {
		return errors.New("the override was not written just now, for this process")
	}
	at, err := j.overridable(v)
	if err != nil {
		return err
	}
	if o.After != at.String() {
		return fmt.Errorf("the guard is withholding signatures after %s, not after %s", at, o.After)
	}
	j.standing, j.clearedAt, j.overridden = cleared, v.Height, true
	return nil
}

// overridable returns the position after which the key would sign: the start of the
// undecided height, or the last signature there that it is known to have made.
func (j *policy) overridable(v view) (Position, error) {
	switch {
	case j.standing != doubting:
		return Position{}, errors.New("the guard is not withholding signatures")
	case j.lastLost.Height > v.Height:
		return Position{}, fmt.Errorf("this key signed at %s, and the node is only at height %d", j.lastLost, v.Height)
	case j.reach.Proven > v.Height:
		return Position{}, fmt.Errorf("the chain is proven to have block %d, and the node is only at height %d", j.reach.Proven, v.Height)
	case j.isDisplaced(v):
		return Position{}, ErrKeyInUse
	case j.holderIsAtWork(v):
		return Position{}, errRivalIsHere
	case !j.votes(v) && !j.needsOverrideAhead(v):
		return Position{}, errors.New("the node is still syncing, or its key is not in the validator set")
	}
	at := Position{Height: v.Height}
	for _, signed := range []Position{j.remembered, j.lastLost} {
		if signed.after(at) {
			at = signed
		}
	}
	return at, nil
}
