package history

import (
	"fmt"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// A Client is one chain's light client of another.
type Client struct {
	ID       string
	Host, Of *Chain
	Created  *Block
	State    ibctm.ClientState    // as it was created
	Root     ibctm.ConsensusState // what it was first told to trust
	Updates  []*Update            // those that it accepted
	Accused  *Block               // where it accepted evidence of misbehaviour, if it did
}

// An Update is a header that a relayer offered to a client.
type Update struct {
	*Claim
	Commit  *Commit
	Trusted int64
	Block   *Block // of the host, where it was accepted
}

func (c *Client) String() string {
	return fmt.Sprintf("%s's client of %s (%s)", c.Host.ID, c.Of.ID, c.ID)
}

// Latest is the highest height that the client had accepted once its host had run hostHeight.
func (c *Client) Latest(hostHeight int64) int64 {
	latest := int64(c.State.LatestHeight.RevisionHeight)
	for _, update := range c.Updates {
		if update.Block.Height <= hostHeight {
			latest = max(latest, update.Height)
		}
	}
	return latest
}

// Reached returns when the client was first seen to accept a height or a later one, or Never.
func (c *Client) Reached(height int64) time.Time {
	for _, update := range c.Updates {
		if update.Height >= height {
			return update.Block.Seen
		}
	}
	return Never
}

// Expires is when the client's newest header passes out of its trusting period.
func (c *Client) Expires() time.Time {
	newest := c.Root.Timestamp
	for _, update := range c.Updates {
		newest = Latest(newest, update.Time)
	}
	return newest.Add(c.State.TrustingPeriod)
}

// A clientUpdate is a MsgUpdateClient, without its bulk: relayers send tens of thousands, each with two whole sets.
type clientUpdate struct {
	clientID string
	offers   []*offer
}

// An offer is a header that a relayer put in a block.
type offer struct {
	signedHeader
	chainID string
	trusted int64
	set     *verify.Set // until it is learnt
	err     error       // what is malformed is of interest only if a client accepts it
}

// Unmarshal reads a MsgUpdateClient.
func (u *clientUpdate) Unmarshal(message []byte) error {
	var msg clienttypes.MsgUpdateClient
	if err := msg.Unmarshal(message); err != nil {
		return err
	}
	u.clientID = msg.ClientId
	for _, header := range headersOf(&msg) {
		o := &offer{chainID: header.Header.ChainID, trusted: int64(header.TrustedHeight.RevisionHeight)}
		o.set, _ = verify.NewSet(membersOf(header.ValidatorSet))
		o.signedHeader, o.err = digestSigned(header.SignedHeader)
		u.offers = append(u.offers, o)
	}
	return nil
}

// hearRelayers adds each header that a relayer put in a block, accepted or not, to what was said
// of its chain: a fork counts wherever it shows.
func (r *Run) hearRelayers(body *Body) {
	for _, tx := range body.Txs {
		for _, message := range tx.Messages {
			if update, ok := message.Body.(*clientUpdate); ok {
				for _, o := range update.offers {
					r.hearOffer(o)
				}
			}
		}
	}
}

func (r *Run) hearOffer(o *offer) {
	chain := r.Chain(o.chainID)
	if chain != nil && o.set != nil {
		r.learnSet(o.set)
	}
	if o.set = nil; chain != nil && o.err == nil {
		o.claim, o.commit, o.err = chain.addSigned(o.signedHeader)
	}
}

// headersOf returns the header of an update, or the two of an accusation.
func headersOf(update *clienttypes.MsgUpdateClient) (headers []*ibctm.Header) {
	var both ibctm.Misbehaviour
	if update.ClientMessage.GetTypeUrl() == "/ibc.lightclients.tendermint.v1.Header" {
		both.Header1 = &ibctm.Header{}
		if both.Header1.Unmarshal(update.ClientMessage.GetValue()) != nil {
			return nil
		}
	} else if both.Unmarshal(update.ClientMessage.GetValue()) != nil {
		return nil
	}
	for _, header := range []*ibctm.Header{both.Header1, both.Header2} {
		if header != nil && header.SignedHeader != nil && header.Header != nil {
			headers = append(headers, header)
		}
	}
	return headers
}

func membersOf(set *cmtproto.ValidatorSet) (members []record.Validator) {
	for _, member := range set.GetValidators() {
		members = append(members, record.Validator{PubKey: member.PubKey.GetEd25519(), Power: member.VotingPower})
	}
	return members
}

func (c *Chain) createClient(block *Block, msg *clienttypes.MsgCreateClient, message Message) {
	client := &Client{Host: c, Created: block}
	var created clienttypes.MsgCreateClientResponse
	if created.Unmarshal(message.Response) != nil ||
		client.State.Unmarshal(msg.ClientState.GetValue()) != nil ||
		client.Root.Unmarshal(msg.ConsensusState.GetValue()) != nil {
		return // not a Tendermint client
	}
	for _, event := range message.Events {
		if created.ClientId == "" && event.Type == "create_client" { // ibc-go v8's response does not name it
			created.ClientId = Attribute(event, "client_id")
		}
	}
	if client.ID, client.Of = created.ClientId, c.run.Chain(client.State.ChainId); client.Of != nil {
		c.Clients = append(c.Clients, client)
	}
}

func (c *Chain) updateClient(block *Block, update *clientUpdate) {
	client := c.client(update.clientID)
	if client == nil {
		return
	}
	if len(update.offers) == 2 {
		client.Accused = block
		return
	}
	for _, o := range update.offers {
		err := o.err
		if err == nil && o.chainID != client.Of.ID {
			err = fmt.Errorf("a header of %q", o.chainID)
		}
		if err != nil {
			c.Garbled = append(c.Garbled, Garbled{block.Body.Source, fmt.Errorf("block %d, in which %s accepts %w", block.Height, client, err)})
			continue
		}
		client.Updates = append(client.Updates, &Update{Claim: o.claim, Commit: o.commit, Trusted: o.trusted, Block: block})
	}
}

func (c *Chain) client(id string) *Client {
	for _, client := range c.Clients {
		if client.ID == id {
			return client
		}
	}
	return nil
}
