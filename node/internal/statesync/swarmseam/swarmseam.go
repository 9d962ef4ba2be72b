// Package swarmseam is the swarm as the standard node sees it, so that only a daemon with the chunked store links it.
// Every node takes its peers' announcements, and reports the progress of a download.
package swarmseam

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/extension"
	"example.org/changeover/node/internal/storeseam"
)

// NewServer is set along with storeseam.Linked. The server keeps a checkpoint for a peer for at most holdLimit.
var NewServer func(chain string, host Host, holdLimit time.Duration) Server

var (
	// ErrNothingOffered means that no peer has a checkpoint that would help.
	ErrNothingOffered = errors.New("no peer offers a checkpoint")
	// ErrEmptyOffer means that only untrusted peers offered a checkpoint, and that none of it came.
	ErrEmptyOffer = errors.New("only untrusted peers offer a checkpoint")
	// ErrNoSpace means that the disk cannot take the state.
	ErrNoSpace = errors.New("there is no room for the state")
	// ErrNoInventory means that the node has the multistore, and no listed peer to give it the rest.
	ErrNoInventory = errors.New("no listed peer offers the snapshot extensions in the swarm")
)

// Server gives peers whatever state the node has. Package swarm documents what it does.
type Server interface {
	Handler() http.Handler
	Serve(context.Context, net.Listener, http.Handler) error
	Served() int64
	// Offer has the server give from a store. After Offer(nil), the last may be closed.
	Offer(storeseam.Store)
	OfferExtensions(supplier *extension.Supplier, nodeKey crypto.PrivKey)
	InventoryHeight(latest int64) int64

	AwaitChangesets(ctx context.Context, chain string, listed func() []string, height, count int64) bool
	// NewClient returns one whose chunks this server hands on.
	NewClient(Search, Folder) (Client, error)
}

// Client brings a store to the tip of its chain.
type Client interface {
	Sync(context.Context) (height int64, appHash []byte, err error)
	Offered() bool
	Abandon() error
	Close() error
}

// Folder is the chunked store's. It may hold an old state, a damaged one, or an unfinished import.
type Folder interface {
	// Open returns the state in the folder, until BeginImport.
	Open() (storeseam.Store, error)
	// BeginImport gives that state up, and says where the next one goes.
	BeginImport() (dir string, settings home.Settings, err error)
	// Salvaged is called once all that is left in the folder has been verified.
	Salvaged() error
	// CheckSpace returns ErrNoSpace unless the disk can take a state of this size in place of what is in the folder.
	CheckSpace(bytes int64) error
}

// Host is the node that a server is part of.
type Host interface {
	// Header returns nil for one that the node lacks.
	Header(height int64) *cmttypes.Header
	// Validating reports whether the node is making blocks, and how many bytes a second it can then spare.
	Validating() (validating bool, spare float64)
	// LastBlock returns the node's height, and when it committed that block.
	LastBlock() (height int64, committed time.Time)
	// Hold asks for the blocks from a height to be kept for a peer. Its name is only the word of whoever is at that address.
	Hold(peer string, at netip.Addr, from int64)
	// Friend reports whether a peer that the operator has listed is at an address. Anyone else is a stranger.
	Friend(netip.Addr) bool
}

// Search says where a client finds state, and whom it trusts.
type Search struct {
	Chain string
	Self  string // the node's id, by which peers tell its needs from others'
	// Peers gives the addresses of other nodes' servers, and Listed those among them that the operator has named.
	Peers, Listed func() []string
	// ListedAt reports whether an id is that of a listed peer whose server is at an address. It is nil if the operator has named addresses alone.
	ListedAt func(id p2p.ID, address string) bool
	// Tip and Header return headers that a light client has verified.
	Tip    func(context.Context) (*cmttypes.Header, error)
	Header func(ctx context.Context, height int64) (*cmttypes.Header, error)
	// UnverifiedHeaders returns what that light client's servers have of so many headers, from a height downwards.
	UnverifiedHeaders func(ctx context.Context, top, count int64) []*cmttypes.Header

	// Interval is the number of blocks between the checkpoints that every node is taken to save.
	Interval int64
	// ChangesetsOnly keeps the client from giving up the store's state for a checkpoint.
	ChangesetsOnly bool
	// Extensions has no names if the application has none.
	Extensions Extensions
	Progress   *Progress
	Log        log.Logger
}

// Extensions are what a client needs in order to fetch the application's snapshot extensions.
type Extensions struct {
	Names  []string
	Folder extension.Folder
	// Restore closes the store, gives the application the payloads in the folder, and has it check them against the state.
	Restore func(context.Context, extension.Inventory, extension.Folder) error
}
