package swarm

import (
	"context"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto"

	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/extension"
)

// InventoryHeight is the highest from which a peer could start, even if the chain has stalled at this node's latest.
func InventoryHeight(latest int64) int64 { return latest - headersAhead }

// supply is a supplier, and the node's key, which signs its inventories.
type supply struct {
	*extension.Supplier
	key crypto.PrivKey
}

// OfferExtensions has the server give from a supplier.
func (s *Server) OfferExtensions(supplier *extension.Supplier, nodeKey crypto.PrivKey) {
	s.extensions.Store(&supply{supplier, nodeKey})
}

// inventory sends an empty frame while the inventory is being made, which may take minutes.
func (s *Server) inventory(_ *caller, atLeast int64, _ []byte, send func([]byte) error) error {
	supplier := s.extensions.Load()
	if supplier == nil {
		return errNotHeld
	}
	inventory, err := supplier.Inventory(atLeast)
	if errors.Is(err, extension.ErrPending) {
		return send(nil)
	} else if err != nil {
		return err
	}
	text, err := sealInventory(s.chain, inventory, supplier.key)
	if err != nil {
		return err
	}
	return send(text)
}

func (s *Server) payloads(_ *caller, _ int64, request []byte, send func([]byte) error) error {
	supplier := s.extensions.Load()
	if supplier == nil {
		return errNotHeld
	}
	hashes, err := splitHashes(request)
	for i := 0; i < len(hashes) && err == nil; i++ {
		var content []byte
		if content, err = supplier.Payload(extension.Hash(hashes[i])); err == nil {
			err = send(content)
		}
	}
	return err
}

// fetchExtensions completes a state that is near the tip. It comes last, so that it misses nothing that was added during the download.
func (c *Client) fetchExtensions(ctx context.Context) error {
	chosen, err := c.fetchInventory(ctx)
	if err != nil {
		return err
	}
	if err := c.bringIn(ctx, chosen.Inventory, chosen.from); err != nil {
		c.peers.strike(chosen.from)
		return fmt.Errorf("the snapshot extensions at height %d: %w", chosen.Height, err)
	}
	c.config.Log.Info("Fetched the snapshot extensions", "names", c.config.Extensions.Names, "height", chosen.Height, "payloads", len(chosen.Payloads()))
	return nil
}

func (c *Client) bringIn(ctx context.Context, inventory extension.Inventory, from string) error {
	if err := c.advanceTo(ctx, inventory.Height); err != nil {
		return err
	}
	if err := c.fetchPayloads(ctx, inventory, from); err != nil {
		return err
	}
	c.db = nil
	refusal := c.config.Extensions.Restore(ctx, inventory, c.config.Extensions.Folder)
	if refusal != nil && ctx.Err() == nil {
		c.peers.shun(from, refusal)
	}
	db, err := c.config.Store.Open()
	if err == nil {
		c.db = db
	}
	return errors.Join(refusal, err)
}

// advanceTo applies the changesets up to a height, which a peer has named and may have made up.
func (c *Client) advanceTo(ctx context.Context, height int64) error {
	from := c.db.Latest().Version
	if from == height {
		return nil
	}
	patience, cancel := context.WithTimeout(ctx, turnLimit) // for servers that are a little behind the peer
	defer cancel()
	tip, err := c.config.Tip(ctx)
	for err == nil && tip.Height-headersAhead < height {
		if !wait.Sleep(patience, pollInterval) {
			return errors.New("the light client's servers have not reached that height")
		}
		tip, err = c.config.Tip(ctx)
	}
	if err != nil {
		return fmt.Errorf("the light client: %w", err)
	}
	hashes, err := c.hashesSince(ctx, from, tip)
	if err != nil {
		return err
	}
	defer c.db.Settle()
	return c.applyUpTo(ctx, height, hashes)
}

// fetchPayloads asks the peer that gave the inventory, for as long as it brings anything.
func (c *Client) fetchPayloads(ctx context.Context, inventory extension.Inventory, from string) error {
	lacking, err := c.config.Extensions.Folder.Prepare(inventory)
	if err != nil {
		return err
	}
	for len(lacking) > 0 {
		got, err := c.askForPayloads(ctx, from, lacking[:min(len(lacking), maxChunksAsked)])
		if lacking = lacking[got:]; got == 0 || errors.Is(err, errLie) {
			return errors.Join(fmt.Errorf("%d payloads did not come", len(lacking)), err)
		}
	}
	return nil
}

func (c *Client) askForPayloads(ctx context.Context, address string, wanted []extension.Payload) (got int, err error) {
	var hashes []tree.Hash
	for _, payload := range wanted {
		hashes = append(hashes, tree.Hash(payload.Hash))
	}
	err = c.peers.ask(ctx, address, PathPayloads, 0, joinHashes(hashes), func(content []byte) error {
		if !wanted[got].Is(content) {
			return fmt.Errorf("payload %s: %w", wanted[got].Hash, errLie)
		}
		if _, err := c.config.Extensions.Folder.Add(content); err != nil {
			return err
		}
		c.progress.Receive(len(content))
		if got++; got == len(wanted) {
			return errEnough
		}
		return nil
	})
	return got, err
}
