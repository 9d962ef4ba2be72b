package join

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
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
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

const servedChainID = "served-1"

// signedChain is a run of light blocks from height 1.
type signedChain []*cmttypes.LightBlock

// newSignedChain has validators of its own, and gives every block the same app hash.
func newSignedChain(t *testing.T, blocks int, appHash []byte) (chain signedChain) {
	set, keys := cmttypes.RandValidatorSet(3, 10)
	var parent cmttypes.BlockID
	for height := int64(1); height <= int64(blocks); height++ {
		header := &cmttypes.Header{
			Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: servedChainID, Height: height,
			Time: time.Now().Add(-time.Hour + time.Duration(height)*time.Second).UTC(), LastBlockID: parent, AppHash: appHash,
			ValidatorsHash: set.Hash(), NextValidatorsHash: set.Hash(), ProposerAddress: set.GetProposer().Address,
			ConsensusHash: cmttypes.DefaultConsensusParams().Hash(),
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
	chain := newSignedChain(t, 12, []byte("true"))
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
