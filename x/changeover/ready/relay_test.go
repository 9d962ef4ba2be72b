package ready

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"cosmossdk.io/log"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/testing/testsigner"
)

// relayed is a node's end of a signer's connection, with a relay between them.
type relayed struct {
	t                   *testing.T
	signer              *testsigner.Strict
	node                *privval.RetrySignerClient
	public, own         string
	relay               *Relay
	stopRelay, stopKeys func()
}

func newRelayed(t *testing.T) *relayed {
	t.Parallel()
	r := &relayed{t: t, signer: &testsigner.Strict{ChainID: "larkspur-1", Key: ed25519.GenPrivKey()}, public: testport.Reserve(t), own: "tcp://" + testport.Reserve(t)}
	endpoint, err := privval.NewSignerListener(r.own, cmtlog.NewNopLogger())
	require.NoError(t, err)
	client, err := privval.NewSignerClient(endpoint, r.signer.ChainID)
	require.NoError(t, err)
	t.Cleanup(func() { _ = endpoint.Stop() })
	r.node = privval.NewRetrySignerClient(client, 1000, 100*time.Millisecond)
	r.startRelay()
	r.stopKeys = r.signer.Dial(t, r.public)
	r.awaitKey()
	return r
}

func (r *relayed) startRelay() {
	relay, err := NewRelay("tcp://"+r.public, r.own, log.NewNopLogger())
	require.NoError(r.t, err)
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { relay.Run(ctx) })
	r.relay, r.stopRelay = relay, func() { cancel(); running.Wait() }
}

func (r *relayed) awaitKey() {
	key, err := r.node.GetPubKey()
	require.NoError(r.t, err)
	require.Equal(r.t, r.signer.Key.PubKey(), key)
}

func (r *relayed) vote(height int64) {
	hash := bytes.Repeat([]byte{byte(height)}, 32)
	vote := &cmtproto.Vote{
		Type: cmtproto.PrevoteType, Height: height, Timestamp: time.Now(), ValidatorAddress: r.signer.Key.PubKey().Address(),
		BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}},
	}
	require.NoError(r.t, r.node.SignVote(r.signer.ChainID, vote))
}

// ask returns the height of the grant that it gets, or 0.
func (r *relayed) ask(decided int64) int64 {
	grant, err := r.relay.granter(r.signer.ChainID)(ed25519.GenPrivKey().PubKey(), decided)
	if require.NoError(r.t, err); grant == nil {
		return 0
	}
	_, err = grant.Grantee(r.signer.Key.PubKey(), r.signer.ChainID, decided)
	require.NoError(r.t, err)
	return grant.Height
}

func TestAKeyThatIsVotingGivesItsGrantBetweenHeights(t *testing.T) {
	r := newRelayed(t)
	r.vote(11)
	require.Zero(t, r.ask(10))
	r.vote(12)
	require.EqualValues(t, 11, r.ask(11))
	require.EqualValues(t, 12, r.ask(12), "it has yet to vote at 13")
	require.EqualValues(t, 12, r.ask(12))
	r.vote(13)
	require.Empty(t, r.signer.Refusals())
}

func TestARelayThatStartsAgainAsksForNothingThatTheSignerMayHavePassed(t *testing.T) {
	r := newRelayed(t)
	require.Zero(t, r.ask(9))
	require.EqualValues(t, 10, r.ask(10))
	restart := func() { r.stopRelay(); r.startRelay(); r.awaitKey() }
	restart()
	require.Zero(t, r.ask(10), "that would be a second block in the grant's round")
	require.EqualValues(t, 11, r.ask(11))
	r.vote(13)
	restart()
	require.Zero(t, r.ask(12), "that would be a regression")
	require.EqualValues(t, 13, r.ask(13))
	r.vote(14)
	require.Empty(t, r.signer.Refusals())
}

func TestAGrantDoesNotOutliveTheSignersConnection(t *testing.T) {
	r := newRelayed(t)
	r.vote(10)
	require.EqualValues(t, 10, r.ask(10))
	r.stopKeys()
	grant, err := r.relay.granter(r.signer.ChainID)(ed25519.GenPrivKey().PubKey(), 11)
	require.Error(t, err)
	require.Nil(t, grant)

	r.signer.Dial(t, r.public)
	r.vote(13)
	require.EqualValues(t, 13, r.ask(13))
	require.Empty(t, r.signer.Refusals())
}
