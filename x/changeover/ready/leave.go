package ready

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

// A leaveRequest is a file by which an operator has the running sender give notice. No other process could: the
// sender's next heartbeat would undo the notice, and a remote signer answers only the node.
//
// A request that was there at the start is an old one. So a validator takes its place back by starting again.
type leaveRequest struct{ path, old string }

func newLeaveRequest(home string) (r leaveRequest) {
	if home != "" {
		r.path = filepath.Join(home, "data", "changeover-leave")
		r.old = r.read()
	}
	return r
}

func (r leaveRequest) read() string {
	text, _ := os.ReadFile(r.path) // none
	return string(text)
}

// make sets the mode whatever the umask is, since the sender may run as another user.
func (r leaveRequest) make() error {
	file, err := os.CreateTemp(filepath.Dir(r.path), filepath.Base(r.path))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(rand.Text())
	if err := errors.Join(err, file.Chmod(0o644), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), r.path)
}

func (r leaveRequest) stands() bool {
	if r.path == "" {
		return false
	}
	text := r.read()
	return text != "" && text != r.old
}

// Leave has the sender of a home give notice, and returns once the chain can do without the validator, with words
// that say why. The node goes on signing until it is stopped. If Leave fails, the sender takes the notice back.
func Leave(ctx context.Context, config *cmtconfig.Config, client Client, log Logger) (why string, err error) {
	node := &rpcNode{client: client}
	self, err := client.Status(ctx)
	if err != nil {
		return "", fmt.Errorf("the node does not answer: %w", err)
	}
	if err := checkNodeKey(config.NodeKeyFile(), self); err != nil {
		return "", err
	}
	if self.SyncInfo.CatchingUp {
		return "", errors.New("the node is catching up, so it is signing nothing, and can give no notice")
	}
	request := newLeaveRequest(config.RootDir)
	if err := request.make(); err != nil {
		return "", err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.Remove(request.path))
		}
	}()
	address := self.ValidatorInfo.Address
	var last int64
	var said string
	for unanswered, free := 0, 0; wait.Sleep(ctx, pollInterval); {
		height, err := node.height(ctx)
		if err != nil && !strings.Contains(err.Error(), ErrBehind.Error()) {
			return "", fmt.Errorf("the node does not answer: %w", err)
		}
		if err != nil || height == last {
			continue
		}
		last = height
		status, err := statusOf(ctx, node, address)
		if err != nil { // our own nodes refuse while they are unsure of the tip
			if free = 0; said != err.Error() {
				log.Info("Waiting for the node to say what the chain needs", "err", err)
				said = err.Error()
			}
			continue
		}
		if status.Unknown {
			return "", fmt.Errorf("the chain knows no validator with this node's key, %s: run this in the home of the validator's own node", address)
		}
		if status.GaveNotice { // it may lapse during a long wait, and is then given again
			unanswered = 0
		}
		var waiting string
		seated := types.SetOf(status.Active).Has(types.AddressOf(address))
		switch {
		case status.NoticeHeight != 0:
			if unanswered++; unanswered > blocksToAnswer {
				return "", fmt.Errorf("no notice has reached a block in %d blocks: see that this home's sender of heartbeats is running, and read its log", blocksToAnswer)
			}
			waiting = "the notice to reach a block"
		case status.MustStay:
			waiting = "the chain to have a quorum without this validator"
		case status.Needed && (status.GaveNotice || !seated):
			waiting = "the chain to have a quorum without this validator: too many others have left or are down, so this lasts until they return, or until the handoff"
		case awaitsNewSet(status, address):
			waiting = "the new set to commit a block"
		}
		if free++; waiting != "" {
			free = 0
		}
		if waiting != "" && waiting != said {
			log.Info("Waiting for "+waiting, "height", height)
			said = waiting
		}
		switch {
		case status.MayLeave:
			return "The new set has committed a block.", nil
		case status.Overlapping && status.NoticeHeight == 0:
			return "The new set has committed a block. Until the overlap ends, linked chains may still need this validator's votes, and it is paid for them.", nil
		case free < blocksFree:
		case status.GaveNotice:
			return "The chain has its notice, and can do without it.", nil
		case seated:
			return "", errors.New("this validator is in the active set, and the chain takes no notice from it, since no plan is pending: stopping it is ordinary downtime")
		default:
			return "It is not in the active set.", nil
		}
	}
	return "", context.Cause(ctx)
}

const (
	// blocksToAnswer is ample for a sender to see the request, get a grant from a remote signer, and have its notice taken.
	blocksToAnswer = 100
	// blocksFree in a row must not need the validator: a heartbeat that was on its way may yet undo the notice, or gain it a seat.
	blocksFree = 3
)
