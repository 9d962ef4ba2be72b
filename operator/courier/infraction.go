package courier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	gogotypes "github.com/cosmos/gogoproto/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/ibcclient"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// infraction is evidence from a time when the provider's validators ran the chain as the given consumer.
type infraction struct {
	evidence   cmttypes.Evidence
	consumerID string
}

// An infraction is spent if the provider can no longer hear it, or never could.
var (
	errDeleted       = errors.New("the provider has deleted the consumer")
	errOtherProvider = errors.New("the consumer was another provider's")
	errOtherChain    = errors.New("the forged header is of another chain")
)

// consumerParamsPath is served by Interchain Security's module, and by ours. Its messages are spelled out here, since no program can link the types of both.
const consumerParamsPath = "/interchain_security.ccv.consumer.v1.Query/QueryParams"

// incumbentConsumer is the id under which the chain was a consumer before any plan, if it was.
func incumbentConsumer(ctx context.Context, chain *ibcclient.Chain, history []types.Changeover) (string, error) {
	var response gogotypes.BytesValue
	var params ccv.ConsumerParams
	err := chain.Invoke(ctx, consumerParamsPath, &gogotypes.Empty{}, &response)
	if lacksModule(err) {
		return "", nil
	}
	if err = cmp.Or(err, params.Unmarshal(response.Value)); err != nil {
		return "", err
	}
	for _, changeover := range history {
		if terms, ok := providertypes.TermsOf(changeover.Plan); ok && terms.ConsumerId == params.ConsumerId {
			return "", nil
		}
	}
	return params.ConsumerId, nil
}

// consumerAt names the provider's consumer whose validators signed at a height, if the provider's did.
// What was signed at other heights is for the chain's own stake to answer for.
func consumerAt(incumbent string, history []types.Changeover, height int64) (id string, ok bool) {
	id, ok = incumbent, incumbent != ""
	for _, changeover := range history {
		if !changeover.Phase.Swapped() || height <= changeover.HandoffHeight {
			continue
		}
		var terms providertypes.Terms
		terms, ok = providertypes.TermsOf(changeover.Plan)
		id = terms.ConsumerId
	}
	return id, ok
}

// answersAsOf is the height whose source answers for an offence. For an old seat in an overlap, that is its own handoff.
func answersAsOf(history types.History, evidence cmttypes.Evidence) int64 {
	if votes, twice := evidence.(*cmttypes.DuplicateVoteEvidence); twice && handoff.Negligible(votes.ValidatorPower, votes.TotalVotingPower) {
		inPower, _ := history.InPowerAt(votes.Height())
		if seat, seated := inPower.Overlap.Find(types.AddressOf(votes.VoteA.ValidatorAddress)); seated {
			return seat.HandoffHeight
		}
	}
	return evidence.Height()
}

// key is the same for infractions of which the provider needs only one.
func (i infraction) key() string {
	if votes, ok := i.evidence.(*cmttypes.DuplicateVoteEvidence); ok {
		return "double vote by " + votes.VoteA.ValidatorAddress.String() + " for consumer " + i.consumerID
	}
	return fmt.Sprintf("light-client attack %X", i.evidence.Hash())
}

// submit brings the infraction to the provider.
func (i infraction) submit(ctx context.Context, chain, provider *host) error {
	consumer, err := icsprovider.NewQueryClient(provider.chain).QueryConsumerChain(ctx,
		&icsprovider.QueryConsumerChainRequest{ConsumerId: i.consumerID})
	if err != nil {
		return err
	}
	if consumer.Phase == icsprovider.CONSUMER_PHASE_DELETED.String() {
		return errDeleted
	}
	if consumer.ChainId != chain.chain.ID() {
		if !slices.Contains(provider.config.Clients, consumer.ClientId) {
			return errOtherProvider
		}
		return knownRisk{Refused, fmt.Sprintf("the provider knows consumer %s as %q, so it can verify no evidence of %s", i.consumerID, consumer.ChainId, chain.chain.ID())}
	}
	// The provider remembers no evidence. Only a tombstone keeps it from slashing once for each courier.
	if !consumer.GetInfractionParameters().GetDoubleSign().GetTombstone() {
		return knownRisk{Refused, "this consumer's offenders are not tombstoned, so evidence must be submitted by hand, once"}
	}
	var msgs []sdk.Msg
	switch evidence := i.evidence.(type) {
	case *cmttypes.DuplicateVoteEvidence:
		msgs, err = i.doubleVote(ctx, chain, provider, evidence)
	case *cmttypes.LightClientAttackEvidence:
		msgs, err = i.attack(ctx, chain, provider, consumer.ClientId, evidence)
	default:
		err = fmt.Errorf("the provider takes no %T", evidence)
	}
	if err == nil {
		_, err = provider.forDuties.Submit(ctx, msgs...)
	}
	return err
}

func (i infraction) doubleVote(ctx context.Context, chain, provider *host, evidence *cmttypes.DuplicateVoteEvidence) ([]sdk.Msg, error) {
	// The provider wants the header only to look the offender's key up in its set.
	block, err := chain.chain.LightBlock(ctx, evidence.Height())
	if err != nil {
		return nil, err
	}
	set, err := block.ValidatorSet.ToProto()
	if err != nil {
		return nil, err
	}
	return []sdk.Msg{&icsprovider.MsgSubmitConsumerDoubleVoting{
		Submitter:             provider.sender.Address(),
		ConsumerId:            i.consumerID,
		DuplicateVoteEvidence: evidence.ToProto(),
		InfractionBlockHeader: &ibctm.Header{SignedHeader: block.SignedHeader.ToProto(), ValidatorSet: set},
	}}, nil
}

// attack shows the provider the forged header beside the real one. The provider checks both against a state
// of its own client, which must trust the validators that CometBFT held responsible: those of the
// evidence's common height. So the header before that height is put into the client first.
func (i infraction) attack(ctx context.Context, chain, provider *host, clientID string, evidence *cmttypes.LightClientAttackEvidence) ([]sdk.Msg, error) {
	if evidence.ConflictingBlock.ChainID != chain.chain.ID() { // so an endpoint made the evidence up
		return nil, errOtherChain
	}
	genuine, err := chain.chain.LightBlock(ctx, evidence.ConflictingBlock.Height)
	if err != nil {
		return nil, err
	}
	root, err := chain.chain.LightBlock(ctx, evidence.CommonHeight-1)
	if err != nil {
		return nil, err
	}
	responsible, err := chain.chain.Validators(ctx, evidence.CommonHeight, root.NextValidatorsHash)
	if err != nil {
		return nil, err
	}
	client, err := provider.chain.ClientAsOf(ctx, clientID, root.Height)
	if err != nil {
		return nil, err
	}
	updates, err := client.Updates(ctx, chain.chain, root, ibcclient.Bisect, provider.sender.Address())
	if err != nil {
		return nil, err
	}
	trust := ibcclient.Trust{Height: root.Height, Next: responsible}
	first, noFirst := ibcclient.Hop{From: trust, To: evidence.ConflictingBlock}.Header()
	second, noSecond := ibcclient.Hop{From: trust, To: genuine}.Header()
	return append(updates, &icsprovider.MsgSubmitConsumerMisbehaviour{
		Submitter:    provider.sender.Address(),
		ConsumerId:   i.consumerID,
		Misbehaviour: ibctm.NewMisbehaviour(clientID, first, second),
	}), errors.Join(noFirst, noSecond)
}

// nobodyLeftToPunish recognises the provider's word that an infraction is spent. Most of these refusals have
// no error code of their own.
func nobodyLeftToPunish(err error) bool {
	refusal, ok := errors.AsType[*ibcclient.Refusal](err)
	if !ok {
		return errors.Is(err, errDeleted) || errors.Is(err, errOtherProvider) || errors.Is(err, errOtherChain)
	}
	for _, words := range []string{
		"validator is tombstoned",
		"validator is unbonded",
		"failed to slash, jail, or tombstone all validators",
		slashingtypes.ErrNoValidatorForAddress.Error(),
	} {
		if strings.Contains(refusal.Log, words) {
			return true
		}
	}
	return false
}
