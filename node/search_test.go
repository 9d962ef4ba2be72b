package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/standard/nodehooks"
)

// slowPayments takes half a second over a block that has a transaction, which is stored by then.
type slowPayments struct{ abci.Application }

func (s slowPayments) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if slices.ContainsFunc(req.Txs, isPaid) {
		time.Sleep(time.Second / 2)
	}
	return s.Application.FinalizeBlock(ctx, req)
}

func init() {
	daemons["slow payments"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return slowPayments{app} }}
	daemons["halting"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return &halting{Application: app} }}
	daemons["lax"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return lax{app} }}
}

// An exchange follows the chain by height, and never looks back.
func TestASearchCoversTheLastBlockThatTheNodeHasShown(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		validator.kind = "slow payments"
		start(validator)
		validator.awaitReady(3)
		byRPC := func(query string) (int, error) {
			res, err := validator.TxSearch(t.Context(), query, false, nil, nil, "")
			if err != nil {
				return 0, err
			}
			return res.TotalCount, nil
		}
		bySDK := func(query string) (int, error) {
			request, err := (&txtypes.GetTxsEventRequest{Query: query}).Marshal()
			require.NoError(t, err)
			res, err := validator.ABCIQuery(t.Context(), "/cosmos.tx.v1beta1.Service/GetTxsEvent", request)
			if err != nil {
				return 0, err
			} else if res.Response.IsErr() {
				return 0, errors.New(res.Response.Log)
			}
			var answer txtypes.GetTxsEventResponse
			err = answer.Unmarshal(res.Response.Value)
			return int(answer.Total), err
		}
		for account, way := range []struct {
			search func(query string) (found int, _ error)
			byHash bool
		}{{byRPC, false}, {bySDK, false}, {byRPC, true}, {bySDK, true}} {
			tx, height := payment(t, uint64(account+1)), validator.status().Height
			validator.leave(tx)
			var shown cmttypes.Txs // the validator's claim to its lease may be among them
			validator.await("show the block", func() bool {
				for ; ; height++ {
					res, err := validator.Block(t.Context(), &height)
					if err != nil {
						return false
					} else if shown = res.Block.Txs; shown.Index(tx) >= 0 {
						return true
					}
				}
			})
			require.Equal(t, cmttypes.Txs{tx}, slices.DeleteFunc(slices.Clone(shown), func(tx cmttypes.Tx) bool { return !isPaid(tx) }))
			query, matches := fmt.Sprint("tx.height=", height), len(shown)
			if way.byHash {
				query, matches = fmt.Sprintf("tx.hash='%X'", tx.Hash()), 1
			}
			validator.await("answer", func() bool {
				found, err := way.search(query)
				if err != nil {
					require.ErrorContains(t, err, "catching up") // on a busy machine
					return false
				}
				require.Equal(t, matches, found, query)
				return true
			})
		}
	})
}

// restartFromExport stops nodes, and gives them the first one's state as a genesis file, and no data.
func restartFromExport(nodes ...*process) {
	run := func(p *process, args ...string) {
		cmd := exec.Command(os.Args[0], append(args, "--home", p.config.RootDir)...)
		cmd.Env = append(os.Environ(), daemonVariable+"="+p.kind)
		output, err := cmd.CombinedOutput()
		require.NoError(p.t, err, "%s", output)
	}
	for _, p := range nodes {
		p.stop()
	}
	exported := nodes[0].path("exported.json")
	run(nodes[0], "export", "--output-document", exported)
	for _, p := range nodes {
		genesis, err := os.ReadFile(exported)
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(p.config.GenesisFile(), genesis, 0o600))
		run(p, "comet", "unsafe-reset-all")
		for _, file := range []string{"trust_anchor.json", "last_signatures.json", "signing_lock.json"} {
			require.NoError(p.t, os.RemoveAll(p.path("config", file)))
		}
	}
	start(nodes...)
}

// awaitDenial returns the first words of a lookup that are not "catching up".
func (p *process) awaitDenial(lookUp func() string) (words string) {
	p.await("answer a lookup", func() bool {
		words = lookUp()
		return !strings.Contains(words, "catching up")
	})
	return words
}

func TestAChainThatBeganFromAnExportDeniesNoEarlierPaymentByAnyRoute(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator, tx := nodes[0], payment(t, 1)
		start(validator)
		validator.submit(tx)
		height := validator.awaitSaved(tx)
		restartFromExport(validator)
		validator.awaitReady(height + 3)

		const pruned = "earlier ones are pruned"
		require.Contains(t, validator.awaitDenial(func() string {
			_, err := validator.Tx(t.Context(), tx.Hash(), false)
			return fmt.Sprint(err)
		}), pruned)
		require.Contains(t, validator.awaitDenial(func() string {
			_, err := validator.search(t.Context(), tx)
			return fmt.Sprint(err)
		}), pruned)
		var answer abci.ResponseQuery
		require.Contains(t, validator.awaitDenial(func() string {
			answer = validator.getTx(tx)
			return answer.Log
		}), pruned)
		require.Equal(t, sdkerrors.ErrKeyNotFound.ABCICode(), answer.Code)

		next := payment(t, 2)
		validator.submit(next)
		validator.await("find a later payment", func() bool {
			res, err := validator.search(t.Context(), next)
			if err != nil {
				require.ErrorContains(t, err, "catching up", "a wallet that polls is not told of pruned blocks")
			}
			return err == nil && len(res.Txs) == 1
		})
		require.Zero(t, validator.getTx(next).Code)
	})
}

// halting stops as for an upgrade, three blocks after the first with a transaction. That block is stored, and never executed.
type halting struct {
	abci.Application
	at int64
}

func (h *halting) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if req.Height == h.at {
		return nil, errors.New("halt per configuration")
	} else if h.at == 0 && slices.ContainsFunc(req.Txs, isPaid) {
		h.at = req.Height + 3
	}
	return h.Application.FinalizeBlock(ctx, req)
}

func TestANodeThatHasHaltedFindsASavedPaymentByGRPCsSearch(t *testing.T) {
	validator, tx := newNetwork(t, 1, 0)[0], payment(t, 1)
	standard(validator)
	validator.kind = "halting"
	start(validator)
	validator.submit(tx)
	validator.await("halt", func() bool { return len(validator.logLines("halt per configuration")) > 0 })
	validator.awaitSaved(tx)
	found, err := txService(t, validator).GetTxsEvent(t.Context(), &txtypes.GetTxsEventRequest{Query: fmt.Sprintf("tx.hash='%X'", tx.Hash())})
	require.NoError(t, err)
	require.Len(t, found.Txs, 1)
}

// lax admits what cannot pay its fee, as if the account had been emptied after the check.
type lax struct{ abci.Application }

func (l lax) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	res, err := l.Application.CheckTx(ctx, req)
	if err == nil && res.Code == sdkerrors.ErrInsufficientFunds.ABCICode() {
		res = &abci.ResponseCheckTx{}
	}
	return res, err
}

func TestAStandardNodeThatLacksOldBlocksSaysThatAPaymentFailedForItsFee(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	stockMempool(validator)
	validator.kind = "lax"
	start(validator)
	validator.awaitReady(2)
	restartFromExport(validator)
	fee := sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, math.MaxInt64))
	tx := larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(1), 0, fee, banktypes.NewMsgSend(people.Address(1), people.Address(0), fee))
	validator.submit(tx)
	validator.await("report the failure", func() bool {
		res, err := validator.Tx(t.Context(), cmttypes.Tx(tx).Hash(), false)
		require.NotContains(t, fmt.Sprint(err), "changed nothing")
		return err == nil && res.TxResult.Code == sdkerrors.ErrInsufficientFunds.ABCICode()
	})
	validator.await("report it to CosmJS", func() bool { return validator.getTx(tx).Code == 0 })
}

// getTx asks as CosmJS does.
func (p *process) getTx(tx cmttypes.Tx) abci.ResponseQuery {
	request, err := (&txtypes.GetTxRequest{Hash: fmt.Sprintf("%X", tx.Hash())}).Marshal()
	require.NoError(p.t, err)
	res, err := p.ABCIQuery(p.t.Context(), "/cosmos.tx.v1beta1.Service/GetTx", request)
	require.NoError(p.t, err)
	return res.Response
}

// A light client that has yet to cross the handoff needs that header.
func TestTheHandoffHeaderOutlivesARestartFromAnExport(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	old, successor := nodes[0], nodes[1]
	standard(nodes...)
	planHandoff(t, nodes, old, successor, func(*cmttypes.ConsensusParams) {})
	start(nodes...)
	old.await("be told that it may leave", func() bool { return old.status().MayLeave })
	last := successor.status().Height
	for ; ; last-- {
		block, err := successor.Header(t.Context(), &last)
		require.NoError(t, err)
		if !bytes.Equal(block.Header.ValidatorsHash, block.Header.NextValidatorsHash) {
			break
		}
	}
	successor.await("copy the header", func() bool {
		copies, _ := filepath.Glob(successor.path("config", "handoffs", "*.bin"))
		return len(copies) == 1
	})
	restartFromExport(successor, old)
	successor.await("serve the header", func() bool {
		_, err := successor.Commit(t.Context(), &last)
		return err == nil
	})
}

func TestASearchForPrunedBlocksFails(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		validator.keepBlocks = 1
		start(validator)
		validator.await("prune", func() bool {
			status, err := validator.Status(t.Context())
			return err == nil && status.SyncInfo.EarliestBlockHeight > 3
		})
		validator.awaitReady(3)
		_, err := validator.countBlocks("block.height <= 3")
		require.ErrorContains(t, err, "cannot search blocks below")
	})
}

// Another node may have shown the client a block that this one has yet to get.
func TestASearchUpToABlockThatTheNodeLacksWaitsForItOrFails(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		p := nodes[0]
		start(p)
		p.awaitReady(3)
		conn, err := grpc.NewClient(p.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.ForceCodec(codec.NewProtoCodec(larkspur.Encoding().InterfaceRegistry).GRPCCodec())))
		require.NoError(t, err)
		defer conn.Close()
		for route, search := range map[string]func(last int64) error{
			"tx_search": func(last int64) error {
				_, err := p.TxSearch(t.Context(), fmt.Sprint("tx.height<=", last), false, nil, nil, "")
				return err
			},
			"block_search": func(last int64) error {
				_, err := p.BlockSearch(t.Context(), fmt.Sprint("block.height=", last), nil, nil, "")
				return err
			},
			"GetTxsEvent": func(last int64) error {
				_, err := txtypes.NewServiceClient(conn).GetTxsEvent(t.Context(), &txtypes.GetTxsEventRequest{Query: fmt.Sprint("tx.height=", last)})
				return err
			},
		} {
			var last int64
			p.await("answer "+route, func() bool {
				last = p.status().Height + 10
				return search(last) == nil
			})
			require.GreaterOrEqual(t, p.status().Vouched, last, route)
			if route != "block_search" {
				p.await("take a far bound for none", func() bool { return search(1<<40) == nil })
			}
		}
	})
}
