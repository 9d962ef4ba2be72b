package ibcclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/internal/admit"
)

// Client is a Tendermint light client on some host chain, as it was when it was read. It may be one inside an 08-wasm client.
type Client struct {
	ID        string
	State     *ibctm.ClientState
	Consensus *ibctm.ConsensusState // at State.LatestHeight
}

// Height is the newest height that the client has accepted.
func (c *Client) Height() int64 { return int64(c.State.LatestHeight.RevisionHeight) }

// Frozen reports whether the client has seen misbehaviour.
func (c *Client) Frozen() bool { return !c.State.FrozenHeight.IsZero() }

// Expiry is when, by its host's block time, the client stops accepting headers.
func (c *Client) Expiry() time.Time {
	if expiry := c.Consensus.Timestamp.Add(c.State.TrustingPeriod); expiry.Before(latestExpiry) {
		return expiry
	}
	return latestExpiry
}

// latestExpiry is within what JSON can say, in any time zone. A client's creator may date it as it likes.
var latestExpiry = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// Client reads one of the light clients that this chain hosts.
func (c *Chain) Client(ctx context.Context, id string) (*Client, error) {
	queries := clienttypes.NewQueryClient(c)
	client := &Client{ID: id, State: &ibctm.ClientState{}, Consensus: &ibctm.ConsensusState{}}

	state, err := queries.ClientState(ctx, &clienttypes.QueryClientStateRequest{ClientId: id})
	if err == nil {
		err = unpack(state.ClientState, client.State)
	}
	if err != nil {
		return nil, fmt.Errorf("client %s: %w", id, err)
	}
	return c.withConsensus(ctx, client)
}

// ClientAsOf is a client seen from the newest height it holds that is not above the given one.
// Updates made from there fill in a header that the client skipped.
func (c *Chain) ClientAsOf(ctx context.Context, id string, height int64) (*Client, error) {
	client, err := c.Client(ctx, id)
	if err != nil || client.Height() <= height {
		return client, err
	}
	held, err := AllPages(func(page *query.PageRequest) ([]clienttypes.Height, *query.PageResponse, error) {
		response, err := clienttypes.NewQueryClient(c).ConsensusStateHeights(ctx,
			&clienttypes.QueryConsensusStateHeightsRequest{ClientId: id, Pagination: page})
		return response.GetConsensusStateHeights(), response.GetPagination(), err
	})
	if err != nil {
		return nil, fmt.Errorf("client %s: %w", id, err)
	}
	asOf := &client.State.LatestHeight
	asOf.RevisionHeight = 0
	for _, h := range held {
		if h.RevisionNumber == asOf.RevisionNumber && h.RevisionHeight <= uint64(height) {
			asOf.RevisionHeight = max(asOf.RevisionHeight, h.RevisionHeight)
		}
	}
	if asOf.RevisionHeight == 0 {
		return nil, fmt.Errorf("%w: client %s holds nothing up to height %d", ErrNoPath, id, height)
	}
	return c.withConsensus(ctx, client)
}

func (c *Chain) withConsensus(ctx context.Context, client *Client) (*Client, error) {
	consensus, err := clienttypes.NewQueryClient(c).ConsensusState(ctx, &clienttypes.QueryConsensusStateRequest{
		ClientId:       client.ID,
		RevisionNumber: client.State.LatestHeight.RevisionNumber,
		RevisionHeight: client.State.LatestHeight.RevisionHeight,
	})
	if err == nil {
		err = unpack(consensus.ConsensusState, client.Consensus)
	}
	if err != nil {
		return nil, fmt.Errorf("client %s: %w", client.ID, err)
	}
	return client, nil
}

// Trust is what the client believes now. It fails if source's validators are not the ones that the
// client expects, as when the client follows another chain of the same name.
func (c *Client) Trust(ctx context.Context, source Source) (Trust, error) {
	next, err := source.Validators(ctx, c.Height()+1, c.Consensus.NextValidatorsHash)
	if err != nil && c.JustUpgraded() {
		next, err = c.upgradeValidators(ctx, source)
	}
	if err != nil {
		return Trust{}, fmt.Errorf("validators that client %s trusts: %w", c.ID, err)
	}
	return Trust{Height: c.Height(), Next: next, Level: c.State.TrustLevel.ToTendermint()}, nil
}

// Updates returns the messages that take the client to target: none if it is there or beyond.
func (c *Client) Updates(ctx context.Context, source Source, target *cmttypes.LightBlock, style Style, signer string) ([]sdk.Msg, error) {
	if c.Height() >= target.Height {
		return nil, nil
	}
	trust, err := c.Trust(ctx, source)
	if err != nil {
		return nil, err
	}
	path, err := FindPath(ctx, source, trust, target, style)
	if err != nil {
		return nil, fmt.Errorf("client %s: %w", c.ID, err)
	}
	msgs := make([]sdk.Msg, len(path))
	for i, hop := range path {
		if msgs[i], err = hop.Update(c.ID, signer); err != nil {
			return nil, err
		}
	}
	return msgs, nil
}

// VerifiedTip is the chain's newest header, if the client holds it or could be led to it.
func (c *Client) VerifiedTip(ctx context.Context, chain *Chain) (*cmttypes.LightBlock, error) {
	tip, err := chain.Tip(ctx)
	if err != nil {
		return nil, err
	}
	return tip, c.Verify(ctx, chain, tip)
}

// Verify fails unless the header is the client's newest, or a later one to which it could be led.
func (c *Client) Verify(ctx context.Context, source Source, block *cmttypes.LightBlock) error {
	if block.Height <= c.Height() {
		if !c.standsAt(block) {
			return fmt.Errorf("%w: the header at %d is not the newest that client %s has", ErrNoPath, block.Height, c.ID)
		}
		return nil
	}
	trust, err := c.Trust(ctx, source)
	if err == nil {
		_, err = FindPath(ctx, source, trust, block, Bisect)
	}
	return err
}

func (c *Client) standsAt(block *cmttypes.LightBlock) bool {
	return c.Height() == block.Height && c.Consensus.Timestamp.Equal(block.Time) && bytes.Equal(c.Consensus.Root.Hash, block.AppHash)
}

// Header is the hop as an IBC header.
func (h Hop) Header() (_ *ibctm.Header, err error) {
	defer admit.Recover(&err) // ibc-go panics on a chain's id whose revision is too large
	signers, err := h.To.ValidatorSet.ToProto()
	if err != nil {
		return nil, err
	}
	trusted, err := h.From.Next.ToProto()
	if err != nil {
		return nil, err
	}
	return &ibctm.Header{
		SignedHeader:      h.To.SignedHeader.ToProto(),
		ValidatorSet:      signers,
		TrustedHeight:     clienttypes.NewHeight(clienttypes.ParseChainID(h.To.ChainID), uint64(h.From.Height)),
		TrustedValidators: trusted,
	}, nil
}

// Update is the message that offers the hop to a client.
func (h Hop) Update(clientID, signer string) (sdk.Msg, error) {
	header, err := h.Header()
	if err != nil {
		return nil, err
	}
	msg, err := clienttypes.NewMsgUpdateClient(clientID, header, signer)
	if err == nil && IsWasm(clientID) {
		msg.ClientMessage, err = wrapForWasm(msg.ClientMessage)
	}
	return msg, err
}

// ClientOptions are a new client's trust parameters. Each zero value means its default.
type ClientOptions struct {
	TrustLevel     ibctm.Fraction // 1/3
	TrustingPeriod time.Duration  // two-thirds of the followed chain's unbonding period
	MaxClockDrift  time.Duration  // ten minutes, so that a host that has stalled still takes new headers
}

// CreateClient creates a client of source, at its tip, on the chain to which host submits.
func CreateClient(ctx context.Context, host Submitter, source *Chain, options ClientOptions) (string, error) {
	staking, err := stakingtypes.NewQueryClient(source).Params(ctx, &stakingtypes.QueryParamsRequest{})
	if err != nil {
		return "", err
	}
	tip, err := source.Tip(ctx)
	if err != nil {
		return "", err
	}
	unbonding := staking.Params.UnbondingTime
	state := ibctm.NewClientState(source.ID(),
		cmp.Or(options.TrustLevel, ibctm.DefaultTrustLevel),
		cmp.Or(options.TrustingPeriod, unbonding/3*2), unbonding,
		cmp.Or(options.MaxClockDrift, 10*time.Minute),
		source.IBCHeight(tip.Height), commitmenttypes.GetSDKSpecs(), []string{"upgrade", "upgradedIBCState"})
	consensus := ibctm.NewConsensusState(tip.Time, commitmenttypes.NewMerkleRoot(tip.AppHash), tip.NextValidatorsHash)
	msg, err := clienttypes.NewMsgCreateClient(state, consensus, host.Address())
	if err != nil {
		return "", err
	}
	receipt, err := host.Submit(ctx, msg)
	if err != nil {
		return "", fmt.Errorf("creating a client of %s: %w", source.ID(), err)
	}
	return receipt.Attribute(clienttypes.EventTypeCreateClient, clienttypes.AttributeKeyClientID)
}

func unpack(packed *codectypes.Any, into proto.Message) error {
	packed = unwrapWasm(packed)
	if want := "/" + proto.MessageName(into); packed.GetTypeUrl() != want {
		return fmt.Errorf("got %q, want %q", packed.GetTypeUrl(), want)
	}
	return proto.Unmarshal(packed.Value, into)
}
