package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	genutil "github.com/cosmos/cosmos-sdk/x/genutil/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/verify"
)

// Replay is what check 1.9 needs besides the entries.
type Replay struct {
	Genesis []byte // the chain's genesis.json
	// NewApp returns the chain's application, empty and on stock IAVL. That of a fork holds the forked state.
	NewApp func(chainID string) (abci.Application, error)
	// Earlier takes the place of NewApp, where that would mean running a program which only the record names.
	Earlier *Findings
}

// A Foreseer is an application that runs blocks sooner if it is shown them beforehand, each with the app hash in its header.
type Foreseer interface {
	Foresee(blocks iter.Seq2[*abci.RequestFinalizeBlock, []byte]) (stop func(), err error)
}

// worthForeseeing is how many payments repay setting a Foreseer up.
const worthForeseeing = 5000

// Findings are what came of a replay.
type Findings struct {
	Blocks   int64    `json:"blocks"`
	Failures int      `json:"failures"`
	Evidence []string `json:"evidence"`
}

// Findings are those of the audit's own replay.
func (v *Verdict) Findings() Findings {
	checks := v.Groups[0].Checks
	check := checks[slices.IndexFunc(checks, func(check Check) bool { return check.ID == "1.9" })]
	return Findings{Blocks: v.Replayed, Failures: check.Failures, Evidence: check.Evidence}
}

// replayAgrees runs every block again, and asks the application all that honest nodes were asked.
// What nodes said of their roots is held against the same headers by 5.1.
func (a *auditor) replayAgrees() {
	if !a.Replayable {
		if a.Manifest.StateBytes > history.MaxReplayBytes {
			a.skip("The state is too large to replay.")
		} else {
			a.skip("The replay was turned off.")
		}
		return
	}
	if r := a.replay; r != nil && r.Earlier != nil {
		a.replayed, a.check.Failures, a.check.Evidence = r.Earlier.Blocks, r.Earlier.Failures, r.Earlier.Evidence
		a.check.Caveat = "The blocks were not replayed again, and what the last replay found stands. Give audit the --daemon to replay them."
		return
	}
	if err := a.replayBlocks(context.Background()); err != nil {
		a.failf("%v", err)
	}
}

func (a *auditor) replayBlocks(ctx context.Context) (err error) {
	defer func() { // the SDK panics on a bad genesis or block, and a record is outside input
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the application panicked after block %d: %v", a.replayed, cause)
		}
	}()
	app, err := a.replay.start(ctx, a.Main)
	if err != nil {
		return fmt.Errorf("the replay could not start: %w", err)
	}
	answers := a.Main.Answers
	for _, block := range a.Main.Blocks {
		if block.Body == nil {
			break // 1.4 says whether that is a gap
		}
		if err := a.replayBlock(ctx, app, block); err != nil {
			return fmt.Errorf("block %d: %w", block.Height, err)
		}
		a.replayed++
		if foreseer, can := app.(Foreseer); can && a.replayed == 1 && len(a.Payments) >= worthForeseeing {
			stop, err := foreseer.Foresee(a.laterRequests)
			if err != nil {
				return fmt.Errorf("the replay could not go on: %w", err)
			}
			defer stop()
		}
		for ; len(answers) > 0 && answers[0].Response.Height <= block.Height; answers = answers[1:] {
			a.askAgain(ctx, app, answers[0])
		}
	}
	return nil
}

// laterRequests yields every block but the first, up to one that the replay will stop at.
func (a *auditor) laterRequests(yield func(*abci.RequestFinalizeBlock, []byte) bool) {
	for _, block := range a.Main.Blocks[1:] {
		if block.Body == nil {
			return
		}
		if request, err := a.finalizeRequest(block); err != nil || !yield(request, a.Main.RootAfter(block.Height-1)) {
			return
		}
	}
}

func (r *Replay) start(ctx context.Context, chain *history.Chain) (abci.Application, error) {
	if r == nil || r.Genesis == nil {
		return nil, errors.New("the record lacks the genesis file")
	}
	if r.NewApp == nil {
		return nil, errors.New("the record lacks the findings of an earlier one: give audit the --daemon")
	}
	genesis, err := genutil.AppGenesisFromReader(bytes.NewReader(r.Genesis))
	if err != nil {
		return nil, err
	}
	if err := genesis.ValidateAndComplete(); err != nil {
		return nil, err
	}
	app, err := r.NewApp(chain.ID)
	if err != nil {
		return nil, err
	}
	return app, Found(ctx, app, genesis)
}

// Found brings an application to where its first block can run, as CometBFT does.
func Found(ctx context.Context, app abci.Application, genesis *genutil.AppGenesis) error {
	if len(genesis.AppHash) > 0 { // a fork's state is finished already
		info, err := app.Info(ctx, &abci.RequestInfo{})
		if err == nil && !bytes.Equal(info.LastBlockAppHash, genesis.AppHash) {
			err = fmt.Errorf("the application holds the state %X, where the genesis file names %X", info.LastBlockAppHash, genesis.AppHash)
		}
		return err
	}
	params := genesis.Consensus.Params.ToProto()
	request := &abci.RequestInitChain{
		Time: genesis.GenesisTime, ChainId: genesis.ChainID, InitialHeight: genesis.InitialHeight,
		ConsensusParams: &params, AppStateBytes: genesis.AppState,
	}
	for _, validator := range genesis.Consensus.Validators {
		request.Validators = append(request.Validators, abci.Ed25519ValidatorUpdate(validator.PubKey.Bytes(), validator.Power))
	}
	_, err := app.InitChain(ctx, request)
	return err
}

func (a *auditor) replayBlock(ctx context.Context, app abci.Application, block *history.Block) error {
	request, err := a.finalizeRequest(block)
	if err != nil {
		return err
	}
	results, err := app.FinalizeBlock(ctx, request)
	if err != nil {
		return err
	}
	if _, err := app.Commit(ctx, &abci.RequestCommit{}); err != nil {
		return err
	}
	switch root := a.Main.RootAfter(block.Height); {
	case !bytes.Equal(cmttypes.NewResults(results.TxResults).Hash(), block.Body.ResultsHash):
		return errors.New("the replay gives other results")
	case root != nil && !bytes.Equal(results.AppHash, root):
		return fmt.Errorf("the replay gives state root %X, where the chain signed %X", results.AppHash, root)
	case history.HashEvents(results) != block.Body.EventsHash:
		a.failf("block %d: the replay gives other events than %s served", block.Height, block.Body.Node)
	}
	return nil
}

func (a *auditor) finalizeRequest(verified *history.Block) (*abci.RequestFinalizeBlock, error) {
	var raw cmtproto.Block
	if err := raw.Unmarshal(verified.Body.Raw); err != nil {
		return nil, err
	}
	block, err := cmttypes.BlockFromProto(&raw)
	if err != nil {
		return nil, err
	}
	votes := abci.CommitInfo{Round: block.LastCommit.Round}
	if parent := a.Main.Block(block.Height - 1); parent != nil {
		if len(block.LastCommit.Signatures) != len(parent.Seated.Members) {
			return nil, errors.New("its last commit is not the size of its parent's set")
		}
		for i, member := range parent.Seated.Members {
			address := verify.AddressOf(member.PubKey)
			votes.Votes = append(votes.Votes, abci.VoteInfo{
				Validator:   abci.Validator{Address: address[:], Power: member.Power},
				BlockIdFlag: cmtproto.BlockIDFlag(block.LastCommit.Signatures[i].BlockIDFlag),
			})
		}
	}
	return &abci.RequestFinalizeBlock{
		Hash: verified.Hash, Height: block.Height, Time: block.Time, Txs: block.Txs.ToSliceOfBytes(),
		NextValidatorsHash: block.NextValidatorsHash, ProposerAddress: block.ProposerAddress,
		DecidedLastCommit: votes, Misbehavior: block.Evidence.Evidence.ToABCI(),
	}, nil
}

func (a *auditor) askAgain(ctx context.Context, app abci.Application, answer *history.Answer) {
	node, honest := a.honestServer(answer.Source)
	if !honest {
		return
	}
	again, err := app.Query(ctx, &abci.RequestQuery{Path: answer.Path, Data: answer.Data, Height: answer.Response.Height})
	if err != nil || !slices.Equal(again.Value, answer.Response.Value) {
		a.failf("%s answered %s for %X at height %d otherwise than the replay", node, answer.Path, answer.Data, answer.Response.Height)
	}
}
