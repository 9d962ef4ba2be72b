package node_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	txkv "github.com/cometbft/cometbft/state/txindex/kv"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
)

// settled asks until the node no longer says that it is catching up, as it does after a late block.
func (p *process) settled(ask func() (int, error)) (count int, err error) {
	p.t.Helper()
	p.await("answer a search", func() bool {
		count, err = ask()
		return err == nil || !strings.Contains(err.Error(), "catching up")
	})
	return count, err
}

func (p *process) countTxs(query string) (int, error) {
	return p.settled(func() (int, error) {
		found, err := p.TxSearch(p.t.Context(), query, false, nil, nil, "")
		if err != nil {
			return 0, err
		}
		return found.TotalCount, nil
	})
}

func (p *process) countBlocks(query string) (int, error) {
	return p.settled(func() (int, error) {
		found, err := p.BlockSearch(p.t.Context(), query, nil, nil, "")
		if err != nil {
			return 0, err
		}
		return found.TotalCount, nil
	})
}

func TestAJoinersSearchEqualsAnOldNodesOrFails(t *testing.T) {
	onBothKinds(t, 1, 1, func(t *testing.T, nodes []*process) {
		old, joiner, rest := nodes[0], nodes[1], testport.Reserve(t)
		settings, _ := os.ReadFile(joiner.path("config", "app.toml"))
		require.NoError(t, os.WriteFile(joiner.path("config", "app.toml"), fmt.Appendf(settings, "\n[api]\nenable = true\naddress = 'tcp://%s'\n", rest), 0o600))
		start(old)
		old.submit(payment(t, 1))
		old.awaitReady(old.awaitSaved(payment(t, 1)) + 4*snapshotEvery)
		joiner.trust(old)
		start(joiner)
		joiner.awaitReady(old.status().Height)
		joiner.submit(payment(t, 2))
		later := joiner.awaitSaved(payment(t, 2))
		status, err := joiner.Status(t.Context())
		require.NoError(t, err)
		first := status.SyncInfo.EarliestBlockHeight

		const payments = "message.module='records'"
		grpc := txService(t, joiner)
		ways := map[string]func(string) (int, error){
			"RPC": joiner.countTxs,
			"gRPC": func(query string) (int, error) {
				return joiner.settled(func() (int, error) {
					found, err := grpc.GetTxsEvent(t.Context(), &txtypes.GetTxsEventRequest{Query: query})
					return int(found.GetTotal()), err
				})
			},
			"REST": func(query string) (int, error) {
				return joiner.settled(func() (int, error) {
					answer, err := http.Get("http://" + rest + "/cosmos/tx/v1beta1/txs?query=" + url.QueryEscape(query))
					require.NoError(t, err)
					defer answer.Body.Close()
					body, err := io.ReadAll(answer.Body)
					if err != nil || answer.StatusCode != http.StatusOK {
						return 0, fmt.Errorf("%s: %s", answer.Status, body)
					}
					return strings.Count(string(body), `"txhash"`), nil
				})
			},
		}
		for query, whole := range map[string]bool{
			payments: false,
			fmt.Sprintf("%s AND tx.height=%d AND tx.height<=%[2]d", payments, later): false,
			fmt.Sprintf("%s AND tx.height>=%d AND tx.height>=1", payments, later):    false,
			fmt.Sprintf("%s AND tx.height>=1 AND tx.height<=%d", payments, later):    false,
			fmt.Sprintf("%s AND tx.height>=%d", payments, first-1):                   false,
			fmt.Sprintf("%s AND tx.height>=%d", payments, first):                     true,
			fmt.Sprintf("%s AND tx.height=%d", payments, later):                      true,
		} {
			want, err := old.countTxs(query)
			require.NoError(t, err)
			require.Positive(t, want)
			for way, count := range ways {
				if got, err := count(query); whole {
					require.NoError(t, err, "%s: %s", way, query)
					require.Equal(t, want, got, "%s: %s", way, query)
				} else {
					require.ErrorContains(t, err, fmt.Sprint("cannot search blocks below ", first), "%s: %s gave %d of %d", way, query, got, want)
				}
			}
		}
		_, err = joiner.countBlocks(fmt.Sprint("block.height<=", later))
		require.ErrorContains(t, err, fmt.Sprint("add block.height>=", first))
		count, err := joiner.countBlocks(fmt.Sprintf("block.height>=%d AND block.height<=%d", first, later))
		require.NoError(t, err)
		require.EqualValues(t, later-first+1, count)

		// The archive has every acknowledgement, but lacks the sends that have been cleared.
		for _, count := range []func(string) (int, error){joiner.countTxs, joiner.countBlocks} {
			_, err = count("write_acknowledgement.packet_connection='connection-0'")
			require.NoError(t, err)
			_, err = count("send_packet.packet_connection='connection-0'")
			require.ErrorContains(t, err, fmt.Sprint("cannot search blocks below ", first))
		}
		_, err = joiner.countTxs(fmt.Sprint("send_packet.packet_connection='connection-0' AND tx.height>=1 AND tx.height<=", later))
		require.ErrorContains(t, err, fmt.Sprint("cannot search blocks below ", first))
	})
}

// A standard node's index outlasts the blocks. A fast node's may not.
func TestAPrunedNodesSearchIsWholeOrFails(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		validator.keepBlocks = 1
		start(validator)
		validator.submit(payment(t, 1))
		savedAt := validator.awaitSaved(payment(t, 1))
		validator.await("prune", func() bool {
			status, err := validator.Status(t.Context())
			return err == nil && status.SyncInfo.EarliestBlockHeight > savedAt
		})
		validator.stop()
		start(validator)
		validator.awaitReady(savedAt)
		if count, err := validator.countTxs("message.module='records'"); err != nil {
			require.ErrorContains(t, err, "cannot search blocks below")
		} else {
			require.Equal(t, 1, count)
		}
	})
}

// Each index is left as 0.1.0 would have left it after a wrong execution and a rollback.
func TestAWrongExecutionThatTheFirstReleaseIndexedDoesNotSurviveTheUpgrade(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator, tx := nodes[0], payment(t, 1)
		start(validator)
		validator.submit(tx)
		truth := validator.awaitResult(tx)
		validator.awaitReady(truth.Height + 2)
		validator.stop()

		kv, err := dbm.NewGoLevelDB("tx_index", validator.config.DBDir())
		require.NoError(t, err)
		madeUp := []abci.Event{{Type: "made", Attributes: []abci.EventAttribute{{Key: "up", Value: "yes", Index: true}}}}
		require.NoError(t, txkv.NewTxIndex(kv).Index(&abci.TxResult{Height: truth.Height, Index: truth.Index, Tx: tx, Result: abci.ExecTxResult{Events: madeUp}}))
		require.NoError(t, kv.Close())
		fast, err := dbm.NewGoLevelDB("index", validator.config.DBDir())
		require.NoError(t, err)
		postings, err := fast.Iterator(nil, nil)
		require.NoError(t, err)
		for ; postings.Valid(); postings.Next() {
			require.NoError(t, fast.Delete(postings.Key()))
		}
		indexed, _ := binary.Append(nil, binary.BigEndian, []int64{0, 1, truth.Height + 2})
		require.NoError(t, errors.Join(postings.Close(), fast.Set([]byte("meta"), indexed), fast.Close()))
		require.NoError(t, os.RemoveAll(validator.path("data", "format.json")))

		start(validator)
		validator.awaitReady(truth.Height + 3)
		for query, want := range map[string]int{"tx.acc_seq='" + people.Address(1).String() + "/0'": 1, "made.up='yes'": 0} {
			count, err := validator.countTxs(query)
			require.NoError(t, err)
			require.Equal(t, want, count, query)
		}
		require.Equal(t, truth.TxResult, validator.awaitResult(tx).TxResult)
	})
}
