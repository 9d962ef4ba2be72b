package ibcclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"golang.org/x/sync/errgroup"
)

const (
	// rereadPace is how often, on average, some client is read again. An upgrade can give it
	// another chain, and the endpoint may have lied.
	rereadPace      = 100 * time.Millisecond
	parallelLookups = 8
	mostClients     = 200_000
)

// A directory remembers which chain each of a host's clients follows. They are numbered, so it reads them
// one by one. ibc-go's query for them all goes through every header that any has stored, which may be millions.
type directory struct {
	turn    chan struct{} // so that many who ask at once cause one reading
	entries []listedClient
}

func newDirectory() directory { return directory{turn: make(chan struct{}, 1)} }

type listedClient struct {
	follows string // empty if it is not a Tendermint client
	read    time.Time
}

// ClientsOf lists the clients on this chain that claim to follow chainID, oldest first. Anyone can make that claim.
// With an error it lists those that it has found so far, and the next call goes on from there.
func (c *Chain) ClientsOf(ctx context.Context, chainID string) (ids []string, _ error) {
	count, err := c.clientCount(ctx)
	if err != nil {
		return nil, err
	}
	d := &c.directory
	if only, chosen := c.Chosen(ctx); chosen {
		d = &c.endpoints[only].directory
	}
	select {
	case d.turn <- struct{}{}:
		defer func() { <-d.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	d.entries = append(d.entries, make([]listedClient, max(0, count-len(d.entries)))...)
	entries := d.entries[:count]
	trouble := c.readClients(ctx, entries)
	for number, entry := range entries {
		if entry.follows == chainID {
			ids = append(ids, tendermintClient(number))
		}
	}
	if slices.ContainsFunc(entries, func(entry listedClient) bool { return entry.read.IsZero() }) {
		return ids, fmt.Errorf("not all of the %d clients on %s have been read yet: %w", count, c.id, trouble)
	}
	return ids, nil
}

// readClients renews the entries that are due, the stalest first, for as long as one request may take.
func (c *Chain) readClients(ctx context.Context, entries []listedClient) error {
	var due []int
	for number, entry := range entries {
		if time.Since(entry.read) >= time.Duration(len(entries))*rereadPace {
			due = append(due, number)
		}
	}
	slices.SortStableFunc(due, func(a, b int) int { return entries[a].read.Compare(entries[b].read) })

	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(parallelLookups)
	began := time.Now()
	for _, number := range due {
		lookups.Go(func() error {
			if time.Since(began) > attemptTimeout {
				return context.DeadlineExceeded
			}
			follows, err := c.followedBy(ctx, tendermintClient(number))
			if err == nil {
				entries[number] = listedClient{follows, time.Now()}
			}
			return err
		})
		if ctx.Err() != nil {
			break
		}
	}
	return lookups.Wait()
}

func tendermintClient(number int) string {
	return clienttypes.FormatClientIdentifier(exported.Tendermint, uint64(number))
}

// clientCount includes clients of every type, since they share one numbering. Anyone can add more, so only the oldest are counted.
func (c *Chain) clientCount(ctx context.Context) (int, error) {
	return callAt(ctx, c, 0, func(ctx context.Context, e *endpoint, height int64) (int, error) {
		stored, err := e.readIBC(ctx, []byte(clienttypes.KeyNextClientSequence), height)
		if err != nil {
			return 0, err
		}
		if len(stored) != 8 {
			return 0, fmt.Errorf("the count of its clients, %.8x, is missing or malformed", stored)
		}
		return int(min(sdk.BigEndianToUint64(stored), mostClients)), nil
	})
}

// followedBy gives no chain if there is no such client, or its name is too long for any chain: each is kept in memory.
func (c *Chain) followedBy(ctx context.Context, clientID string) (chainID string, _ error) {
	return callAt(ctx, c, 0, func(ctx context.Context, e *endpoint, height int64) (string, error) {
		stored, err := e.readIBC(ctx, host.FullClientStateKey(clientID), height)
		var packed codectypes.Any
		var state ibctm.ClientState
		if err != nil || packed.Unmarshal(stored) != nil || unpack(&packed, &state) != nil || len(state.ChainId) > cmttypes.MaxChainIDLen {
			return "", err
		}
		return state.ChainId, nil
	})
}
