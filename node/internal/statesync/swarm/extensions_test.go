package swarm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"cosmossdk.io/log"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/statesync/extension"
	"example.org/changeover/node/internal/statesync/swarmseam"
)

// notes is an extension that needs one payload, and whose check knows the note "false" for what it is.
type notes struct {
	at       func(height uint64) string
	restored *string
}

func (notes) SnapshotName() string       { return "notes" }
func (notes) SnapshotFormat() uint32     { return 1 }
func (notes) SupportedFormats() []uint32 { return []uint32{1} }

func (n notes) SnapshotExtension(height uint64, write snapshottypes.ExtensionPayloadWriter) error {
	if note := n.at(height); note != "" {
		return write([]byte(note))
	}
	return nil
}

func (n notes) RestoreExtension(_ uint64, _ uint32, read snapshottypes.ExtensionPayloadReader) error {
	note, err := read()
	if _, end := read(); err == nil && !errors.Is(end, io.EOF) {
		return errors.New("more than one payload")
	}
	if string(note) == "false" {
		return errors.New("the state names another note")
	}
	*n.restored = string(note)
	return err
}

func always(note string) func(uint64) string { return func(uint64) string { return note } }

func (m *member) nodeKey() crypto.PrivKey { return ed25519.GenPrivKeyFromSecret([]byte(m.address)) }

func (m *member) supply(at func(height uint64) string) *member {
	height := func() int64 { return InventoryHeight(m.chain.db.Latest().Version) }
	supplier := extension.NewSupplier(extension.Set{"notes": notes{at: at}}, extension.Folder(m.chain.t.TempDir()), height, log.NewNopLogger())
	m.OfferExtensions(supplier, m.nodeKey())
	stopped := make(chan struct{})
	m.chain.t.Cleanup(func() { <-stopped })
	go func() {
		defer close(stopped)
		supplier.Run(m.chain.t.Context())
	}()
	return m
}

// joinWithNotes returns the note that a joiner ends up with.
func (c *chain) joinWithNotes(peers ...*member) string {
	return c.member(false).joinWithNotes(peers...)
}

func (m *member) joinWithNotes(peers ...*member) (restored string) {
	joiner, c := m, m.chain
	set := extension.Set{"notes": notes{always(""), &restored}}
	joiner.needs = swarmseam.Extensions{Names: set.Names(), Folder: extension.Folder(c.t.TempDir()),
		Restore: func(_ context.Context, inventory extension.Inventory, from extension.Folder) error {
			require.Equal(c.t, inventory.Height, joiner.db.Latest().Version)
			joiner.closeStore()
			return set.Restore(inventory, from)
		},
	}
	joiner.mustJoin(peers...)
	return restored
}

func TestTheStateIsBroughtToTheHeightOfItsExtensions(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	source := c.validator(on(PathInventory, after(0, func() { c.advance(3) })))
	source.supply(func(height uint64) string { return fmt.Sprint("as of ", height) })
	require.Equal(t, "as of 26", c.joinWithNotes(source))
}

func TestNeitherAListedLiarNorAnyNumberOfStrangersAltersAnExtension(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	peers := []*member{c.member(false).supply(always("false"))} // which is no validator, and so is asked first
	peers[0].Offer(c.db)
	for range 4 {
		stranger := c.validator(on(PathInventory, func(http.ResponseWriter, *http.Request, http.Handler) { t.Error("a stranger was asked") }))
		stranger.supply(always("false")).stranger = true
		peers = append(peers, stranger)
	}
	peers = append(peers, c.validator(nil).supply(always("true")), c.validator(nil).supply(always("true")))
	require.Equal(t, "true", c.joinWithNotes(peers...))
}

// The honest peer holds back until the other has told its lie.
func TestAFalseInventoryOrPayloadCostsOnlyTime(t *testing.T) {
	const hash = `"0000000000000000000000000000000000000000000000000000000000000000"`
	listing := func(height int, name, payloads string) string {
		return fmt.Sprintf(`{"height": %d, "extensions": [{"name": %q, "format": 1, "payloads": [%s]}]}`, height, name, payloads)
	}
	for name, lie := range map[string]struct{ path, frame string }{
		"another extension":       {PathInventory, listing(23, "other", "")},
		"an old height":           {PathInventory, listing(22, "notes", "")},
		"a height yet to come":    {PathInventory, listing(1000, "notes", "")},
		"a huge payload":          {PathInventory, listing(23, "notes", `{"hash": `+hash+`, "bytes": 1000000000}`)},
		"a payload that it lacks": {PathInventory, listing(23, "notes", `{"hash": `+hash+`, "bytes": 1}`)},
		"too few payloads":        {PathInventory, listing(23, "notes", "")},
		"a swapped payload":       {PathPayloads, "lies"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newChain(t, 25)
			honest := c.validator(nil)
			liar := c.validator(on(lie.path, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				if _ = writeFrame(w, []byte(lie.frame)); honest.extensions.Load() == nil {
					honest.supply(always("true"))
				}
			}))
			require.Equal(t, "true", c.joinWithNotes(liar.supply(always("true")), honest))
		})
	}
}

func TestManyWhoAskShareOneInventory(t *testing.T) {
	t.Parallel()
	c, made := newChain(t, 25), make(chan uint64, 100)
	source := c.validator(nil).supply(func(height uint64) string { made <- height; return "note" })
	for answered := 0; answered < 20; {
		answer := httptest.NewRecorder()
		source.Handler().ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, fmt.Sprint(PathInventory, answered), nil))
		if frame, _ := readFrame(nil, answer.Body, maxSmallBytes); len(frame) > 0 {
			answered++
		}
	}
	require.Len(t, made, 1)
}

// An honest peer has to read every contract in order to make an inventory. A liar has nothing to read.
func TestALiarThatAnswersSoonerCostsOnlyTime(t *testing.T) {
	for _, takes := range []time.Duration{time.Second, turnLimit + 2*time.Second} {
		t.Run(fmt.Sprint("theirs take ", takes), func(t *testing.T) {
			t.Parallel()
			c := newChain(t, 25)
			slowly := func(uint64) string { time.Sleep(takes); return "true" }
			require.Equal(t, "true", c.joinWithNotes(c.validator(nil).supply(always("false")), c.validator(nil).supply(slowly), c.validator(nil).supply(slowly)))
		})
	}
}

// Whoever is on the path answers in the listed peer's place, with a key of its own, until it has been refused once.
func TestAnInventoryCountsOnlyIfTheListedPeerHasSignedIt(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	impostor, joiner := c.validator(nil).supply(always("false")), c.member(false)
	var refused atomic.Bool
	listed := c.validator(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if !refused.Load() {
			honest = impostor.Handler()
		}
		honest.ServeHTTP(w, r)
	}).supply(always("true"))
	joiner.listedAt = func(id p2p.ID, address string) bool {
		is := id == p2p.PubKeyToID(listed.nodeKey().PubKey()) && address == listed.address
		refused.CompareAndSwap(false, !is)
		return is
	}
	require.Equal(t, "true", joiner.joinWithNotes(listed))

	inventory := extension.Inventory{Height: 23}
	text, err := sealInventory(testChain, inventory, listed.nodeKey())
	require.NoError(t, err)
	client := &Client{config: Config{Search: swarmseam.Search{Chain: testChain, ListedAt: joiner.listedAt}}}
	err = client.checkSeal(listed.address, text, inventory)
	require.NoError(t, err)
	inventory.Height++
	err = client.checkSeal(listed.address, text, inventory)
	require.ErrorIs(t, err, errUnsealed, "it was altered")
}
