package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/standard/nodehooks"
)

func init() {
	daemons["failing"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return failing{app} }}
}

// failing is an application that fails as the files in its home say.
type failing struct{ abci.Application }

func inOwnHome(name string) string {
	return filepath.Join(os.Args[slices.Index(os.Args, "--home")+1], name)
}

func (f failing) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if os.Remove(inOwnHome("fail-one-block")) == nil {
		return nil, errors.New("a passing fault")
	}
	return f.Application.FinalizeBlock(ctx, req)
}

func (f failing) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	if os.Remove(inOwnHome("fail-one-commit")) == nil {
		panic("a passing fault")
	}
	return f.Application.Commit(ctx, req)
}

func (f failing) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if exists(inOwnHome("fail-every-proposal")) {
		return nil, errors.New("a lasting fault")
	}
	return f.Application.PrepareProposal(ctx, req)
}

func TestANodeWhoseConsensusStopsRestartsAndExitsIfThatDoesNotHelp(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	validator.kind = "failing"
	start(validator)
	validator.awaitReady(3)
	for _, fault := range []string{"fail-one-commit", "fail-one-block"} {
		require.NoError(t, os.WriteFile(validator.path(fault), nil, 0o600))
		validator.await("meet the fault", func() bool { return !exists(validator.path(fault)) })
		validator.awaitReady(1)
		validator.awaitReady(validator.status().Height + 3)
	}
	require.NoError(t, os.WriteFile(validator.path("fail-every-proposal"), nil, 0o600))
	require.Eventually(t, func() bool { return len(validator.exited) > 0 }, patience, 50*time.Millisecond, "it stays up")
	require.NotEmpty(t, validator.logLines("a lasting fault"))
}

func TestANodeThatHaltsAsPlannedStaysUp(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	validator.kind = "version-1"
	start(validator)
	validator.submit(payment(t, 50))
	validator.awaitLog(`UPGRADE \"v2\" NEEDED`)
	require.Never(t, func() bool { return validator.logLines("Restarting") != "" }, 3*time.Second, 100*time.Millisecond)
}
