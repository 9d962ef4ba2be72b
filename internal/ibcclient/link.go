package ibcclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/internal/wait"
)

// End is one side of a link.
type End struct {
	Chain        *Chain
	Sender       Submitter // pays on Chain
	ClientID     string    // Chain's client of the other side
	ConnectionID string
}

// Link is a connection between two chains or, for IBC v2, a pair of clients with none. Set the identifiers by hand,
// or with [Link.Connect], [Link.Attach], [Link.Pair] or [Link.AttachPair]; after that it is safe for concurrent use.
type Link struct {
	A, B  End
	Style Style
}

// Attach fills in the link's identifiers from an open connection on A.
func (l *Link) Attach(ctx context.Context, connectionOnA string) error {
	connection, err := l.A.Chain.Connection(ctx, connectionOnA)
	if err != nil {
		return err
	}
	if connection.State != connectiontypes.OPEN {
		return fmt.Errorf("%s on %s is not open", connectionOnA, l.A.Chain.ID())
	}
	l.A.ClientID, l.A.ConnectionID = connection.ClientId, connectionOnA
	l.B.ClientID, l.B.ConnectionID = connection.Counterparty.ClientId, connection.Counterparty.ConnectionId
	return nil
}

// ToA is the direction that proves B's state to A.
func (l *Link) ToA() Direction { return Direction{From: l.B, To: l.A, Style: l.Style} }

// ToB is the direction that proves A's state to B.
func (l *Link) ToB() Direction { return Direction{From: l.A, To: l.B, Style: l.Style} }

// Direction is half a link: facts are proven on From and submitted to To.
type Direction struct {
	From, To End
	Style    Style
}

// maxHeadersPerTx keeps a transaction within an RPC request: at 180 validators a header is some 44 KB.
const maxHeadersPerTx = 4

// ErrSendFewer is how a [Review] tells [SubmitUpdates] that it might pass a smaller transaction.
var ErrSendFewer = errors.New("too many headers at once")

// SubmitUpdates sends a client's updates in order, in as many transactions as the chain needs them to be.
func SubmitUpdates(ctx context.Context, sender Submitter, updates []sdk.Msg) error {
	for most := maxHeadersPerTx; len(updates) > 0; {
		some := updates[:min(most, len(updates))]
		switch _, err := sender.Submit(ctx, some...); {
		case err == nil:
			updates = updates[len(some):]
		case len(some) > 1 && (IsTooLarge(err) || errors.Is(err, ErrSendFewer) || errors.Is(err, sdkerrors.ErrInvalidGasLimit)):
			most = len(some) / 2
		default:
			return err
		}
	}
	return nil
}

// Anchor returns a recent header of From to prove against, at minHeight or above, and the updates
// that must precede such proofs on To. State written in block h needs a minHeight of h+1. If the
// updates would not fit one transaction, it submits the earlier ones itself.
func (d Direction) Anchor(ctx context.Context, minHeight int64) (*cmttypes.LightBlock, []sdk.Msg, error) {
	if _, err := d.From.Chain.WaitFor(ctx, minHeight); err != nil {
		return nil, nil, err
	}
	return d.AnchorNow(ctx, minHeight)
}

// longestDriftWait is how long an anchor may be too new for To. It allows for two slow blocks.
const longestDriftWait = 2 * time.Minute

var errTooNew = errors.New("the header is further ahead of the host's last block than its client's clock drift")

// AnchorNow is [Direction.Anchor] without the wait for From: it fails if the endpoint is below minHeight.
// It still waits for To, if that would take even the header at minHeight to be from the future.
func (d Direction) AnchorNow(ctx context.Context, minHeight int64) (*cmttypes.LightBlock, []sdk.Msg, error) {
	for began := time.Now(); ; {
		// The client is read first, so that a rival's update cannot put it ahead of our tip.
		client, err := d.To.Chain.Client(ctx, d.To.ClientID)
		if err != nil {
			return nil, nil, err
		}
		at, err := d.newestFor(ctx, client, max(minHeight, client.Height()))
		if errors.Is(err, errTooNew) && time.Since(began) < longestDriftWait && wait.Sleep(ctx, time.Second) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		if at.Height == client.Height() && !client.standsAt(at) { // no path would be sought that could show it to be forged
			return nil, nil, fmt.Errorf("%w: client %s has another header at %d", ErrNoPath, client.ID, at.Height)
		}
		updates, err := client.Updates(ctx, d.From.Chain, at, d.Style, d.To.Sender.Address())
		if err != nil || len(updates) <= maxHeadersPerTx {
			return at, updates, err
		}
		if err := SubmitUpdates(ctx, d.To.Sender, updates[:maxHeadersPerTx]); err != nil {
			return nil, nil, err
		}
	}
}

// newestFor is From's newest header that the client holds or would take now, at a height or above.
func (d Direction) newestFor(ctx context.Context, client *Client, least int64) (*cmttypes.LightBlock, error) {
	host, err := d.To.Chain.Latest(ctx)
	if err != nil {
		return nil, err
	}
	tip, err := client.AwaitTip(ctx, d.From.Chain, least)
	if err != nil || tip.Time.Before(client.horizon(host.Time)) {
		return tip, err
	}
	lowest, err := d.From.Chain.LightBlock(ctx, least)
	if err != nil || lowest.Time.Before(client.horizon(host.Time)) { // it may be pruned, and a later one do
		block, unfound := client.WithinDrift(ctx, d.From.Chain, tip, host.Time)
		if unfound != nil || block.Height >= least {
			return block, unfound
		}
	} else if least == client.Height() {
		return lowest, nil
	}
	return nil, cmp.Or(err, fmt.Errorf("%s at height %d: %w", d.From.Chain.ID(), least, errTooNew))
}

// UpdateClient brings To's client up to From's tip.
func (d Direction) UpdateClient(ctx context.Context) error {
	_, updates, err := d.Anchor(ctx, 0)
	if err != nil {
		return err
	}
	return SubmitUpdates(ctx, d.To.Sender, updates)
}

// step is one move of a handshake: a message for To that proves the value of a key on From.
type step struct {
	Direction
	key   []byte
	value []byte // what a query has shown the key to hold
	msg   func(proof Proven, signer string) sdk.Msg
}

// take waits until a header commits to the step's value, and submits the step.
func (s step) take(ctx context.Context) error {
	var height int64
	for range 3 { // a value in the newest state is under the next header at the latest
		at, updates, err := s.Anchor(ctx, height)
		if err != nil {
			return err
		}
		proven, err := s.From.Chain.Prove(ctx, at, exported.StoreKey, s.key)
		if err != nil {
			return err
		}
		if bytes.Equal(proven.Value, s.value) {
			_, err = s.To.Sender.Submit(ctx, append(updates, s.msg(proven, s.To.Sender.Address()))...)
			return err
		}
		if height, err = s.From.Chain.Height(ctx); err != nil { // the anchor may be well below it
			return err
		}
		height = max(height, at.Height+1)
	}
	return fmt.Errorf("%s: %s has changed", s.From.Chain.ID(), s.key)
}

// maxSetbacks is how many steps of one handshake may fail, as they do when a rival is faster.
const maxSetbacks = 20

// untilDone repeats a resumable step until it reports that nothing is left to do.
func untilDone(ctx context.Context, advance func() (done bool, err error)) error {
	for setbacks := 0; ; {
		done, err := advance()
		if err == nil && done {
			return nil
		}
		if err == nil {
			continue
		}
		if setbacks++; setbacks == maxSetbacks || wait.For(ctx, 500*time.Millisecond) != nil {
			return err
		}
	}
}
