package statesync

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/dustin/go-humanize"

	"example.org/changeover/internal/chunkdir"
	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/swarmseam"
	"example.org/changeover/node/internal/storeseam"
)

// serveSwarm gives peers whatever state the node has, from now until ctx ends.
func (s *Syncer) serveSwarm(ctx context.Context) error {
	if s.Settings.Store != home.ChunkedStore || s.Settings.SwarmPort < 0 {
		return nil
	}

	host, _, err := net.SplitHostPort(strings.TrimPrefix(s.Comet.P2P.ListenAddress, "tcp://"))
	if err != nil {
		return fmt.Errorf("config.toml, [p2p]: laddr: %w", err)
	}
	var network net.ListenConfig
	listener, err := network.Listen(ctx, "tcp", net.JoinHostPort(host, strconv.Itoa(s.Settings.SwarmPort)))
	if err != nil {
		s.Log.Error("Cannot serve state on swarm-port, and will use any free one", "err", err)
		if listener, err = network.Listen(ctx, "tcp", net.JoinHostPort(host, "0")); err != nil {
			return err
		}
	}
	s.swarmPort = listener.Addr().(*net.TCPAddr).Port
	handler := s.swarm.Handler()
	if s.Hooks.WrapSwarm != nil {
		handler = s.Hooks.WrapSwarm(handler)
	}
	go func() {
		if err := s.swarm.Serve(ctx, listener, handler); err != nil {
			s.Log.Error("Cannot serve state any more", "err", err)
		}
	}()
	return nil
}

// swarmHost is the node as its swarm server sees it.
type swarmHost struct{ *Syncer }

func (h swarmHost) Header(height int64) *cmttypes.Header {
	k := h.keeper.Load()
	if k == nil {
		return nil
	}
	return k.Header(height)
}

// Validating gives peers next to nothing while the node is behind.
func (h swarmHost) Validating() (validating bool, spare float64) {
	k := h.keeper.Load()
	if k == nil || !k.Env.ConsensusState.GetState().Validators.HasAddress(k.Env.PubKey.Address()) {
		return false, 0
	}
	spare = float64(h.Settings.SwarmValidatorMB) * 1e6
	if view := k.Tip.Now().View; view.Proven > view.Height+2 {
		spare /= 8
	}
	return true, spare
}

func (h swarmHost) LastBlock() (height int64, committed time.Time) {
	if k := h.keeper.Load(); k != nil {
		last := k.Tip.Last()
		return last.Height, last.Committed
	}
	return 0, time.Time{}
}

// Hold goes by the peer's own name, so that the need ends as soon as the peer reports a height.
// A name counts only from the address at which that peer is connected, or anyone could speak for it.
func (h swarmHost) Hold(name string, at netip.Addr, from int64) {
	k := h.keeper.Load()
	if k == nil {
		return
	}
	if peer := k.Node.Switch().Peers().Get(p2p.ID(name)); peer != nil && peer.RemoteIP().Equal(at.AsSlice()) {
		h.hold.ask(peer.ID(), max(from, k.Node.BlockStore().Base()), time.Now())
	}
}

func (h swarmHost) Friend(at netip.Addr) bool {
	if strings.Contains(h.Comet.P2P.PersistentPeers, "@"+net.JoinHostPort(at.String(), "")) {
		return true
	}
	k := h.keeper.Load()
	return k != nil && slices.ContainsFunc(comet.Peers(k.Node.Switch()), func(peer p2p.Peer) bool {
		return h.Listed(peer.ID()) && peer.RemoteIP().Equal(at.AsSlice())
	})
}

// swarmStore is the chunked store's folder as a swarm client sees it.
type swarmStore struct{ *Syncer }

func (s swarmStore) Open() (storeseam.Store, error) {
	if s.Data.StoreIsSuspect() {
		return nil, chunkdir.ErrDamaged
	}
	return s.store.OpenChunked()
}

func (s swarmStore) BeginImport() (string, home.Settings, error) {
	if err := s.store.CloseChunked(); err != nil {
		s.Log.Error("Cannot close the state that is being given up", "err", err)
	}
	if err := s.Data.KeepDoubtedStore(); err != nil {
		return "", s.Settings, err
	}
	if err := s.keepCopy(); err != nil {
		return "", s.Settings, err
	}
	return s.Data.Path(datadir.Chunked), s.Settings, s.Data.LabelStore()
}

func (s swarmStore) Salvaged() error {
	if err := s.Data.ClearStoreOfSuspicion(); err != nil {
		return err
	}
	s.arrival.verified = true
	return nil
}

// hasFormerState reports whether the store has a state of which there is no copy, as opposed to one that is being fetched.
func (s swarmStore) hasFormerState() bool {
	return s.Data.NeedsSpare() && (!s.Data.IsUnusable() || !s.arrival.verified && !s.Data.HasSetAside(datadir.Chunked))
}

// needsCopy reports whether that must outlast an import: the node may go back to it, or it is history.
func (s swarmStore) needsCopy() bool {
	return s.hasFormerState() && (!s.Data.IsUnusable() || s.Data.GivenUpAt() > 0 || history.RetentionOf(s.Home).Versions.Long())
}

// keepCopy also copies the store of a damaged node, whose peers may fail it, if that leaves room for a whole new state.
func (s swarmStore) keepCopy() error {
	if !s.hasFormerState() {
		return nil
	}
	if !s.needsCopy() {
		if err := s.Data.MakeSpare(2); err != nil {
			s.Log.Error("The store is being repaired without a copy", "why", err)
		}
		return s.Data.SetSpareAside()
	}
	err := s.Data.MakeSpare(1)
	switch {
	case !s.Data.IsUnusable():
		return err
	case err != nil: // as a bad sector gives
		s.Log.Error("Cannot copy the former state: it is set aside, and the next is fetched whole", "err", err)
		return s.Data.SetStoreAside()
	default:
		return s.Data.SetSpareAside()
	}
}

// CheckSpace asks for a tenth more than the state, for the blocks and the changesets that follow.
// What was set aside goes first, if that is what it takes, unless it is blocks or a state.
func (s swarmStore) CheckSpace(bytes int64) error {
	need := bytes + bytes/10
	space, err := s.Data.SpaceForStore(s.needsCopy())
	if err == nil && space < need {
		if err = s.Data.DropSetAside(datadir.Application, datadir.Blocks, datadir.Chunked, datadir.Results); err == nil {
			space, err = s.Data.SpaceForStore(s.needsCopy())
		}
	}
	if err == nil && space < need {
		return fmt.Errorf("%w: it needs %s, and %s has %s", swarmseam.ErrNoSpace, humanize.Bytes(uint64(need)), s.Data.Path(), humanize.Bytes(uint64(space)))
	}
	return err
}
