package changeover_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/crypto/keyring"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover"
)

// prunedNode puts each transaction in a block of its own, and has no past header.
type prunedNode struct {
	client.CometRPC
	chain *chain
}

func (n prunedNode) BroadcastTxSync(_ context.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	checked, err := n.chain.app.CheckTx(&abci.RequestCheckTx{Tx: tx})
	n.chain.block(tx)
	return &coretypes.ResultBroadcastTx{Code: checked.Code, Log: checked.Log}, err
}

func (n prunedNode) Status(context.Context) (*coretypes.ResultStatus, error) {
	return &coretypes.ResultStatus{SyncInfo: coretypes.SyncInfo{LatestBlockHeight: n.chain.height}}, nil
}

func (prunedNode) Commit(context.Context, *int64) (*coretypes.ResultCommit, error) {
	return nil, errors.New("height is not available")
}

func TestTheCommandReportsEitherKindOfEvidence(t *testing.T) {
	c := newChain(t, oldSet)
	c.blocks(3)
	file := func(text []byte) string {
		path := filepath.Join(t.TempDir(), "file.json")
		require.NoError(t, os.WriteFile(path, text, 0o600))
		return path
	}
	report := func(args ...string) ([]byte, error) {
		var out bytes.Buffer
		clientCtx := client.Context{}.WithCodec(c.app.Codec).WithTxConfig(c.app.TxConfig).WithKeyring(keyring.NewInMemory(c.app.Codec)).
			WithChainID(chainID).WithClient(prunedNode{chain: c}).WithOutput(&out)
		cmd := changeover.AppModule{}.GetTxCmd()
		cmd.SilenceUsage, cmd.SilenceErrors = true, true
		cmd.SetArgs(append([]string{"report"}, args...))
		err := cmd.ExecuteContext(context.WithValue(t.Context(), client.ClientContextKey, &clientCtx))
		return out.Bytes(), err
	}
	refusal := func(args ...string) error { _, err := report(args...); return err }

	for _, text := range []string{"", "null", "{}", `{"type": "tendermint/DuplicateVoteEvidence", "value": {}}`,
		`{"type": "tendermint/LightClientAttackEvidence", "value": {"ConflictingBlock": {}}}`} {
		require.ErrorContains(t, refusal(file([]byte(text))), "file.json", text)
	}

	votes := file(must(cmtjson.Marshal(twoVotes("old4", 2, nil))))
	require.NoError(t, refusal(votes))
	require.ErrorContains(t, refusal(votes), "already")
	c.requireSlashed("old4", 20)

	lie := c.headerAt(3)
	lie.AppHash = blockHash(0)
	attack := file(must(cmtjson.Marshal(&cmttypes.LightClientAttackEvidence{
		ConflictingBlock: c.forge(lie, "old1", "old2", "old3"), CommonHeight: 2, TotalVotingPower: 100,
	})))
	args := []string{attack, "--from", account("user").String(), "--generate-only"}
	require.ErrorContains(t, refusal(attack), "--from")
	require.ErrorContains(t, refusal(args...), "--true-header")
	require.ErrorContains(t, refusal(append(args, "--true-header", file([]byte("{}")))...), "--true-header")
	own := file(must(cmtjson.Marshal(c.signedBy(c.headerAt(3), "old1", "old2", "old3"))))
	c.do(must(c.app.TxConfig.TxJSONDecoder()(must(report(append(args, "--true-header", own)...)))).GetMsgs()[0])
	c.block()
	c.requireSlashed("old3", 25)
}
