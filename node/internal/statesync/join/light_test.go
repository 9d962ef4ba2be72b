package join

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/light"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

const servedChainID = "served-1"

// signedChain is a run of light blocks from height 1.
type signedChain []*cmttypes.LightBlock

// newSignedChain has validators of its own, and gives its twelve blocks the same app hash.
func newSignedChain(t *testing.T, appHash []byte) signedChain {
	set, keys := cmttypes.RandValidatorSet(3, 10)
	return signedChain(nil).extend(t, 12, appHash, set, keys, set)
}

// extend returns the chain with so many more blocks, of which the last hands over to successors.
func (c signedChain) extend(t *testing.T, blocks int, appHash []byte, set *cmttypes.ValidatorSet, keys []cmttypes.PrivValidator, successors *cmttypes.ValidatorSet) signedChain {
	chain, last := slices.Clone(c), int64(len(c)+blocks)
	var parent cmttypes.BlockID
	if len(c) > 0 {
		parent = c[len(c)-1].Commit.BlockID
	}
	for height := int64(len(c)) + 1; height <= last; height++ {
		header := &cmttypes.Header{
			Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: servedChainID, Height: height,
			Time: time.Now().Add(-time.Hour + time.Duration(height)*time.Second).UTC(), LastBlockID: parent, AppHash: appHash,
			ValidatorsHash: set.Hash(), NextValidatorsHash: set.Hash(), ProposerAddress: set.GetProposer().Address,
			ConsensusHash: cmttypes.DefaultConsensusParams().Hash(),
		}
		if height == last {
			header.NextValidatorsHash = successors.Hash()
		}
		parent = cmttypes.BlockID{Hash: header.Hash(), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: tmhash.Sum(nil)}}
		votes := cmttypes.NewVoteSet(servedChainID, height, 0, cmtproto.PrecommitType, set)
		commit, err := cmttypes.MakeExtCommit(parent, height, 0, votes, keys, header.Time, false)
		require.NoError(t, err)
		chain = append(chain, &cmttypes.LightBlock{SignedHeader: &cmttypes.SignedHeader{Header: header, Commit: commit.ToCommit()}, ValidatorSet: set})
		set = set.CopyIncrementProposerPriority(1)
	}
	return chain
}

// at takes zero for the latest.
func (c signedChain) at(height int64) (*cmttypes.LightBlock, error) {
	if height == 0 {
		return c[len(c)-1], nil
	} else if height > int64(len(c)) {
		return nil, fmt.Errorf("height %d must be less than or equal to the current blockchain height %d", height, len(c))
	}
	return c[height-1], nil
}

// serveBlocks starts an RPC server that has what a light client needs, and returns its address.
func serveBlocks(t *testing.T, at func(height int64) (*cmttypes.LightBlock, error)) string {
	find := func(height *int64) (*cmttypes.LightBlock, error) {
		if height == nil {
			return at(0)
		}
		return at(*height)
	}
	mux := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(mux, map[string]*rpcserver.RPCFunc{
		"commit": rpcserver.NewRPCFunc(func(_ *rpctypes.Context, height *int64) (*coretypes.ResultCommit, error) {
			block, err := find(height)
			if err != nil {
				return nil, err
			}
			return &coretypes.ResultCommit{SignedHeader: *block.SignedHeader, CanonicalCommit: true}, nil
		}, "height"),
		"validators": rpcserver.NewRPCFunc(func(_ *rpctypes.Context, height *int64, _, _ *int) (*coretypes.ResultValidators, error) {
			block, err := find(height)
			if err != nil {
				return nil, err
			}
			members := block.ValidatorSet.Validators
			return &coretypes.ResultValidators{BlockHeight: block.Height, Validators: members, Count: len(members), Total: len(members)}, nil
		}, "height,page,per_page"),
		"consensus_params": rpcserver.NewRPCFunc(func(_ *rpctypes.Context, height *int64) (*coretypes.ResultConsensusParams, error) {
			return &coretypes.ResultConsensusParams{BlockHeight: *height, ConsensusParams: *cmttypes.DefaultConsensusParams()}, nil
		}, "height"),
	}, log.NewNopLogger())
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func (c signedChain) trust(height int64) light.TrustOptions {
	return light.TrustOptions{Period: 24 * time.Hour, Height: height, Hash: c[height-1].Hash()}
}

func (c signedChain) lightClient(trusted int64, servers ...string) *lightClient {
	return &lightClient{genesis: &cmttypes.GenesisDoc{ChainID: servedChainID, InitialHeight: 1}, servers: servers, trust: c.trust(trusted)}
}

// CometBFT checks a block id as it reads it from protobuf, but not as it reads it from JSON. It panics when it comes to a signature.
func TestACommitWithAMalformedBlockIDIsAnErrorAndNoPanic(t *testing.T) {
	chain := newSignedChain(t, []byte("true"))
	liar := serveBlocks(t, func(height int64) (*cmttypes.LightBlock, error) {
		block, err := chain.at(height)
		if err != nil {
			return nil, err
		}
		commit := *block.Commit
		commit.BlockID.PartSetHeader.Hash = []byte{1}
		return &cmttypes.LightBlock{SignedHeader: &cmttypes.SignedHeader{Header: block.Header, Commit: &commit}, ValidatorSet: block.ValidatorSet}, nil
	})
	t.Run("to a node that joins", func(t *testing.T) {
		require.NotPanics(t, func() { _, _ = chain.lightClient(3, liar, liar).tip(t.Context()) })
	})
	t.Run("to the client that couriers and TrustProvider use", func(t *testing.T) {
		client, err := ibcclient.Dial(servedChainID, liar)
		require.NoError(t, err)
		require.NotPanics(t, func() { _, _ = client.LightBlock(t.Context(), 3) })
	})
}

// The question is asked in a process of its own, since a panic in the goroutine that fetches would end all the tests.
func TestAnRPCServerCannotCrashTheNodeWithACommitThatHasNoHeader(t *testing.T) {
	const variable = "JOIN_TEST_HEADLESS_SERVER"
	if address := os.Getenv(variable); address != "" {
		client := &lightClient{
			genesis: &cmttypes.GenesisDoc{ChainID: "chain"}, servers: []string{address, address},
			trust: light.TrustOptions{Period: time.Hour, Height: 3, Hash: make([]byte, 32)},
		}
		_, err := client.tip(t.Context())
		require.Error(t, err)
		return
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct{ ID json.RawMessage }
		_ = json.NewDecoder(r.Body).Decode(&call)
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":{"signed_header":{"header":null,"commit":{}}}}`, call.ID)
	}))
	defer server.Close()
	asker := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	asker.Env = append(os.Environ(), variable+"="+server.URL)
	said, err := asker.CombinedOutput()
	require.NoError(t, err, "%.900s", said)
}

// The first server gives a forged header, and then says that it lacks the ones that lead to it. The second is honest.
func TestAHeaderBelowTheTrustedHeightIsTheChains(t *testing.T) {
	const sought, trusted = 5, 10
	chain, forged := newSignedChain(t, []byte("true")), newSignedChain(t, []byte("false"))
	liar := serveBlocks(t, func(height int64) (*cmttypes.LightBlock, error) {
		switch {
		case height == sought:
			return forged.at(height)
		case height > sought && height < trusted:
			return nil, fmt.Errorf("height %d is not available, lowest height is %d", height, trusted)
		}
		return chain.at(height)
	})
	header, err := chain.lightClient(trusted, serveBlocks(t, chain.at), serveBlocks(t, chain.at)).header(t.Context(), sought)
	require.NoError(t, err, "with honest servers")
	require.Equal(t, "true", string(header.AppHash))

	if header, err := chain.lightClient(trusted, liar, serveBlocks(t, chain.at)).header(t.Context(), sought); err == nil {
		require.Equal(t, "true", string(header.AppHash), "the light client verified a header that no validator of the chain signed")
	}
}

// As above, but the forged header is the chain's own with another app hash. It stays among those that the light client trusts.
func TestOneLyingServerOfTwoCannotHaveAFalseAppHashVouchedFor(t *testing.T) {
	const sought, trusted = 5, 10
	chain := newSignedChain(t, []byte("true"))
	header, commit := *chain[sought-1].Header, *chain[sought-1].Commit
	header.AppHash = []byte("false")
	commit.BlockID.Hash = header.Hash() // none of its signatures holds any more
	liar := serveBlocks(t, func(height int64) (*cmttypes.LightBlock, error) {
		switch height {
		case sought:
			return &cmttypes.LightBlock{SignedHeader: &cmttypes.SignedHeader{Header: &header, Commit: &commit}, ValidatorSet: chain[sought-1].ValidatorSet}, nil
		case trusted - 1:
			return nil, fmt.Errorf("height %d is not available, lowest height is %d", height, trusted)
		}
		return chain.at(height)
	})
	client := chain.lightClient(trusted, liar, serveBlocks(t, chain.at))
	_, _ = client.header(t.Context(), sought)                           // for a checkpoint that a stranger offers, and never sends
	if result, err := client.vouch(t.Context(), sought-1); err == nil { // for the snapshot that it offers next
		require.Equal(t, "true", string(result.State.AppHash), "a snapshot with this app hash would be imported")
	}
}

// Each round is one attempt of a joining node, which begins again with the same servers in the same order.
func TestANodeJoinsThoughOneOfItsRPCServersIsDown(t *testing.T) {
	chain := newSignedChain(t, []byte("true"))
	silent := func(t *testing.T) string { // as is a machine that has been switched off, behind a firewall or a proxy
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	refusing := func(*testing.T) string { return "http://127.0.0.1:1" }
	honest := func(t *testing.T) string { return serveBlocks(t, chain.at) }
	for name, servers := range map[string][]func(*testing.T) string{
		"none is":                     {honest, honest},
		"the first of two refuses":    {refusing, honest},
		"the second of two refuses":   {honest, refusing},
		"the last of three is silent": {honest, honest, silent},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var addresses []string
			for _, start := range servers {
				addresses = append(addresses, start(t))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*lightTimeout+5*time.Second)
			defer cancel()
			client := chain.lightClient(3, addresses...)
			var err error
			for range 3 {
				if _, err = client.vouch(ctx, 8); err == nil {
					return
				}
			}
			require.NoError(t, err, "after three attempts")
		})
	}
}

// No hash covers priorities. But a header that was decided in round 0 names the proposer that they must give.
func TestFalseProposerPrioritiesAreRefusedIfTheHeadersShowIt(t *testing.T) {
	const height = 8
	chain := newSignedChain(t, []byte("true"))
	liar := serveBlocks(t, func(height int64) (*cmttypes.LightBlock, error) {
		block, err := chain.at(height)
		if err != nil {
			return nil, err
		}
		set := block.ValidatorSet.Copy()
		for i, validator := range set.Validators {
			validator.ProposerPriority = block.ValidatorSet.Validators[(i+1)%set.Size()].ProposerPriority
		}
		return &cmttypes.LightBlock{SignedHeader: block.SignedHeader, ValidatorSet: set}, nil
	})
	expected := func(server string) (cmttypes.Address, error) {
		result, err := chain.lightClient(3, server, server).vouch(t.Context(), height)
		if err != nil {
			return nil, err
		}
		return result.State.NextValidators.CopyIncrementProposerPriority(1).GetProposer().Address, nil
	}
	truth := chain[height+2].ProposerAddress
	proposer, err := expected(serveBlocks(t, chain.at))
	require.NoError(t, err)
	require.Equal(t, truth, proposer, "from an honest server")
	if proposer, err := expected(liar); err == nil {
		require.Equal(t, truth.String(), proposer.String(), "the node would refuse the true proposer of block %d", height+3)
	}
}

// The lie is about the validator whose turn comes after the two that are checked.
func TestALieAboutPrioritiesThatShowsOnlyLaterIsRefused(t *testing.T) {
	const height = 8
	chain := newSignedChain(t, []byte("true"))
	truth := chain[height+2].ProposerAddress
	liar := serveBlocks(t, func(height int64) (*cmttypes.LightBlock, error) {
		block, err := chain.at(height)
		if err != nil {
			return nil, err
		}
		set := block.ValidatorSet.Copy()
		i, _ := set.GetByAddress(truth)
		set.Validators[i].ProposerPriority -= set.TotalVotingPower()
		return &cmttypes.LightBlock{SignedHeader: block.SignedHeader, ValidatorSet: set}, nil
	})
	if result, err := chain.lightClient(3, liar, liar).vouch(t.Context(), height); err == nil {
		require.Equal(t, truth, result.State.NextValidators.CopyIncrementProposerPriority(1).GetProposer().Address)
	}
}

// with returns the chain with each block's validators edited.
func (c signedChain) with(edit func(*cmttypes.ValidatorSet)) (edited signedChain) {
	for _, block := range c {
		set := block.ValidatorSet.Copy()
		edit(set)
		edited = append(edited, &cmttypes.LightBlock{SignedHeader: block.SignedHeader, ValidatorSet: set})
	}
	return edited
}

// Its turn may follow every snapshot, or be the last before a stall.
func TestAValidatorThatNamesAnotherCannotKeepANodeFromJoining(t *testing.T) {
	const height = 8
	set, keys := cmttypes.RandValidatorSet(4, 10)
	chain := signedChain(nil).extend(t, height, []byte("true"), set, keys, set)
	set = chain[height-1].ValidatorSet.CopyIncrementProposerPriority(1)
	following := set.CopyIncrementProposerPriority(1)
	set.Proposer = following.Proposer
	server := serveBlocks(t, chain.extend(t, 2, []byte("true"), set, keys, set).at)
	result, err := chain.lightClient(3, server, server).vouch(t.Context(), height)
	require.NoError(t, err)
	require.True(t, samePriorities(following, result.State.NextValidators))
}

func TestPrioritiesAreWorkedOutAcrossAChangeOfTheSet(t *testing.T) {
	const height = 8
	set, keys := cmttypes.RandValidatorSet(4, 10)
	changed := set.CopyIncrementProposerPriority(height - 1)
	var updates []*cmttypes.Validator
	for _, v := range changed.Validators {
		updates = append(updates, cmttypes.NewValidator(v.PubKey, 11))
	}
	require.NoError(t, changed.UpdateWithChangeSet(updates))
	changed.IncrementProposerPriority(1)
	chain := signedChain(nil).extend(t, height, []byte("true"), set, keys, changed).extend(t, 2, []byte("true"), changed, keys, changed)
	liar := serveBlocks(t, slices.Concat(chain[:height], chain[height:].with(func(set *cmttypes.ValidatorSet) {
		set.Validators[2].ProposerPriority--
		set.Validators[3].ProposerPriority++
	})).at)
	result, err := chain.lightClient(3, liar, liar).vouch(t.Context(), height)
	require.NoError(t, err)
	require.True(t, samePriorities(chain[height+1].ValidatorSet, result.State.NextValidators))
}

// The lie moves one unit between two of six validators, which first shows at block 10. It leaves the last one's priority alone.
func TestOneHonestServerShowsUpALieAboutAnyPriority(t *testing.T) {
	const height = 7
	set, keys := cmttypes.RandValidatorSet(6, 10)
	chain := signedChain(nil).extend(t, 12, []byte("true"), set, keys, set)
	lies := func(height int64) (*cmttypes.LightBlock, error) {
		block, err := chain.at(height)
		if err != nil {
			return nil, err
		}
		set := block.ValidatorSet.Copy()
		set.Validators[0].ProposerPriority++
		set.Validators[3].ProposerPriority--
		return &cmttypes.LightBlock{SignedHeader: block.SignedHeader, ValidatorSet: set}, nil
	}
	liar := serveBlocks(t, lies)
	for name, honest := range map[string]func(int64) (*cmttypes.LightBlock, error){
		"it proves the state too":         chain.at,
		"it has pruned the trusted block": chain.without(1, 5),
		"it has only the last of them":    chain[:height+2].without(1, height+1),
	} {
		_, err := chain.lightClient(3, liar, serveBlocks(t, honest)).vouch(t.Context(), height)
		assert.ErrorIs(t, err, errProposers, name)
	}
	another := serveBlocks(t, lies)
	_, err := chain.lightClient(3, liar, another, serveBlocks(t, chain.at)).vouch(t.Context(), height)
	require.ErrorIs(t, err, errProposers, "two liars outvote it")
	result, err := chain.lightClient(3, serveBlocks(t, chain.at), serveBlocks(t, chain.at)).vouch(t.Context(), height)
	require.NoError(t, err)
	require.Equal(t, chain[height+2].ProposerAddress, result.State.NextValidators.CopyIncrementProposerPriority(1).GetProposer().Address)
}
