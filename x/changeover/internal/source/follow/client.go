package follow

import (
	"fmt"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/internal/module/proofspecs"
	"example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/internal/stored"
	changeover "example.org/changeover/x/changeover/types"
)

// client is nil unless there is a 07-tendermint client with that id.
func (k *Keeper) client(ctx sdk.Context, clientID string) *ibctm.ClientState {
	state, _ := k.clients.GetClientState(ctx, clientID)
	client, _ := state.(*ibctm.ClientState)
	return client
}

func (k *Keeper) trustingPeriod(ctx sdk.Context, clientID string) time.Duration {
	if client := k.client(ctx, clientID); client != nil {
		return client.TrustingPeriod
	}
	return 0
}

// cutOff says why a client can prove nothing about a chain, or is empty. Governance
// can recover a client with one of any other chain, so the chain id is checked each time.
func (k *Keeper) cutOff(ctx sdk.Context, clientID, chainID string) string {
	client := k.client(ctx, clientID)
	switch {
	case client == nil:
		return fmt.Sprintf("this chain has no 07-tendermint client %s", clientID)
	case client.ChainId != chainID:
		return fmt.Sprintf("%s is a client of %s, and the plan names %s", clientID, client.ChainId, chainID)
	}
	if err := proofspecs.Check(clientID, client.ProofSpecs); err != nil {
		return err.Error()
	}
	if status := k.clientStatus(ctx, clientID); status != exported.Active {
		return fmt.Sprintf("the client of %s, %s, is not active but %s", chainID, clientID, status)
	}
	return ""
}

// shortened says why a client that is otherwise sound proves nothing, or is empty. Any header can prove an upgrade of the client
// that shortens its trusting period. A forger could so expire the true headers, from which its own would be refuted.
func (k *Keeper) shortened(ctx sdk.Context, provider types.Provider) string {
	if now := k.trustingPeriod(ctx, provider.ClientId); now < provider.TrustingPeriod {
		return fmt.Sprintf("an upgrade has cut the trusting period of %s from %s to %s, so a forgery might go unreported: pass a plan that names another client",
			provider.ClientId, provider.TrustingPeriod, now)
	}
	return ""
}

// noteTrustingPeriod forgets it while the client is frozen or expired, since only governance can revive that, and may choose another.
func (k *Keeper) noteTrustingPeriod(ctx sdk.Context, p *proofs) error {
	switch {
	case p.TrustingPeriod == 0 && p.cutOff == "":
		p.TrustingPeriod = k.trustingPeriod(ctx, p.ClientId)
	case p.TrustingPeriod > 0 && p.cutOff != "" && isLost(k.clientStatus(ctx, p.ClientId)):
		p.TrustingPeriod = 0
	default:
		return nil
	}
	return k.providers.Set(ctx, p.id, p.Provider)
}

func isLost(status exported.Status) bool {
	return status == exported.Frozen || status == exported.Expired
}

// header is one of the provider's that a proof may name.
type header struct {
	*ibctm.ConsensusState
	height   clienttypes.Height
	id       string
	provider types.Provider
	// proven is when the wait begins. A header from the future cannot be refuted before its time.
	proven changeover.BlockInfo
}

// header must be young, or whoever held an old one back could have the chain act on what is no longer so.
func (k *Keeper) header(ctx sdk.Context, clientID string, height uint64) (h header, err error) {
	terms, err := k.termsNaming(ctx, clientID)
	if err != nil {
		return h, err
	}
	h.id = providerOf(terms)
	if h.provider, err = k.providers.Get(ctx, h.id); err != nil {
		return h, err
	}
	if reason := k.shortened(ctx, h.provider); reason != "" {
		return h, types.ErrCutOff.Wrap(reason)
	}
	h.height = clienttypes.NewHeight(clienttypes.ParseChainID(terms.ChainId), height)
	state, _ := k.clients.GetClientConsensusState(ctx, clientID, h.height)
	switch h.ConsensusState, _ = state.(*ibctm.ConsensusState); {
	case h.provider.CutOff:
		return h, types.ErrCutOff.Wrapf("%s has only just been recovered", clientID)
	case h.ConsensusState == nil:
		return h, types.ErrFalseProof.Wrapf("%s has no header at height %d: update it first", clientID, height)
	case !h.Timestamp.After(h.provider.ProveAfter):
		return h, types.ErrStaleProof.Wrapf("header %d is not from after %s", height, h.provider.ProveAfter.Format(time.RFC3339))
	case ctx.BlockTime().Sub(h.Timestamp) > terms.MaxHeaderAge():
		return h, types.ErrStaleProof.Wrapf("header %d is more than %s old", height, terms.MaxHeaderAge())
	}
	if h.proven = changeover.BlockInfo(now(ctx)); h.Timestamp.After(h.proven.Time) {
		h.proven.Time = h.Timestamp
	}
	return h, nil
}

// termsNaming prefers the terms in power. Their delay holds for a pending plan too, which has the same proofs.
func (k *Keeper) termsNaming(ctx sdk.Context, clientID string) (types.Terms, error) {
	refusal := types.ErrNotFollowed.Wrap(clientID)
	for _, inPower := range []bool{true, false} {
		seating, err := stored.OrNil(k.seatings.Get(ctx, inPower))
		if err != nil {
			return types.Terms{}, err
		}
		if seating == nil || seating.Terms.ClientId != clientID {
			continue
		}
		reason := k.cutOff(ctx, clientID, seating.Terms.ChainId)
		if reason == "" {
			return seating.Terms, nil
		}
		refusal = types.ErrCutOff.Wrap(reason)
	}
	return types.Terms{}, refusal
}
