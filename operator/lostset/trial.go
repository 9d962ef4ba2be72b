package lostset

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/operator/served"
	"example.org/changeover/x/changeover/types"
)

// An outcome is what a daemon makes of a genesis file.
type outcome struct {
	status  types.QueryStatusResponse
	signers types.QuerySignersResponse
	inPower types.Plan // empty before the first handoff
}

// A trial is a daemon's application in a scratch home. It needs no key, and leaves nothing behind.
type trial struct {
	daemon  string
	home    string
	started func() (*served.App, error)
	abandon context.CancelFunc
}

// smallExport is the most bytes of state whose trials can spare five times their heap.
const smallExport = 4 << 20

// begin returns at once, since a daemon takes longer to start than all else that there is to do. A third of that is the collector's work.
func begin(ctx context.Context, daemon, chainID string, export *Genesis) *trial {
	var env []string
	if len(export.whole["app_state"]) <= smallExport {
		env = []string{"GOGC=400"}
	}
	t := &trial{daemon: daemon}
	ctx, t.abandon = context.WithCancel(ctx)
	t.started = sync.OnceValues(func() (_ *served.App, err error) {
		if t.home, err = os.MkdirTemp("", "recover"); err != nil {
			return nil, err
		}
		if err := os.WriteFile(filepath.Join(t.home, rehearsable.ScratchFile), nil, 0o600); err != nil {
			return nil, err
		}
		return served.Start(ctx, daemon, t.home, chainID, env...)
	})
	go t.started() //nolint:errcheck // try and end ask for the outcome
	return t
}

func (t *trial) end() {
	t.abandon()
	if app, err := t.started(); err == nil {
		app.Close()
	}
	_ = os.RemoveAll(t.home)
}

// try gives the application a genesis file as CometBFT would, and executes some empty blocks that every validator has signed.
func (t *trial) try(ctx context.Context, g *Genesis, start time.Time, blocks int64) (*outcome, error) {
	app, err := t.started()
	if err != nil {
		return nil, err
	}
	found, err := run(ctx, app, g, start, blocks)
	if err != nil {
		app.Close() // so that its log is whole
		return nil, app.Explain(err)
	}
	return found, nil
}

func run(ctx context.Context, app *served.App, g *Genesis, start time.Time, blocks int64) (*outcome, error) {
	set, err := g.signers()
	if err := errors.Join(g.params.ValidateBasic(), err); err != nil {
		return nil, err
	}
	params := g.params
	if params.ABCI.VoteExtensionsEnableHeight > 0 { // no key is here to sign any, and an application may fail a block that lacks them
		params.ABCI.VoteExtensionsEnableHeight = max(params.ABCI.VoteExtensionsEnableHeight, g.Height+blocks)
	}
	if _, err := app.InitChain(ctx, &abci.RequestInitChain{
		ChainId: g.ChainID, Time: start, InitialHeight: g.Height + 1, AppStateBytes: encode(g.state),
		ConsensusParams: new(params.ToProto()), Validators: cmttypes.TM2PB.ValidatorUpdates(set), // the SDK refuses a set that is not the module's
	}); err != nil {
		return nil, err
	}
	var last abci.CommitInfo
	for i := range blocks {
		if _, err := app.FinalizeBlock(ctx, &abci.RequestFinalizeBlock{
			Height: g.Height + 1 + i, Time: start.Add(time.Duration(i) * time.Second), Hash: tmhash.Sum(fmt.Append(nil, i)),
			ProposerAddress: set.GetProposer().Address, NextValidatorsHash: set.Hash(), DecidedLastCommit: last,
		}); err != nil {
			return nil, err
		}
		if _, err := app.Commit(ctx, &abci.RequestCommit{}); err != nil {
			return nil, err
		}
		last.Votes = nil
		for _, v := range set.Validators {
			last.Votes = append(last.Votes, abci.VoteInfo{Validator: cmttypes.TM2PB.Validator(v), BlockIdFlag: cmtproto.BlockIDFlagCommit})
		}
	}
	const service = "/changeover.v1.Query/"
	var found outcome
	var history types.QueryHistoryResponse
	err = errors.Join(app.Ask(ctx, service+"Status", &types.QueryStatusRequest{}, &found.status),
		app.Ask(ctx, service+"Signers", &types.QuerySignersRequest{}, &found.signers),
		app.Ask(ctx, service+"History", &types.QueryHistoryRequest{}, &history))
	inPower, _ := types.History(history.Changeovers).InPowerAt(math.MaxInt64)
	found.inPower = inPower.Plan
	return &found, err
}
