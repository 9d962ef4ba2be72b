package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// fromWallet has a public address.
func fromWallet(number int) *http.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, byte(number/250), byte(number%250+1))}}
	return &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
}

func get(ctx context.Context, client *http.Client, url string) error {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil) // which is well formed
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("%s: %.200s", response.Status, text))
	}
	return nil
}

func TestInAStallWalletsBeyondTheSeatsAreKeptAndToldSoAndQueriesGetIn(t *testing.T) {
	const connections, seats, wallets = 36, 30, 45
	for name, addresses := range map[string]int{"apart": wallets, "behind a proxy": 1} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 2)
			validator, entry := nodes[0], nodes[1]
			entry.config.RPC.MaxOpenConnections = connections
			rest := entry.serveREST()
			settings, err := os.ReadFile(entry.path("config", "app.toml"))
			require.NoError(t, err)
			settings = slices.Concat(settings[:len(settings)-len("[grpc-web]\nenable = true\n")], fmt.Appendf(nil, "max-open-connections = %d\n", connections))
			require.NoError(t, os.WriteFile(entry.path("config", "app.toml"), settings, 0o600))
			start(nodes...)
			entry.awaitReady(3)
			nodes[2].awaitReady(3)
			validator.signal(syscall.SIGSTOP)

			kept := func() int {
				waiting, err := entry.UnconfirmedTxs(t.Context(), new(100))
				require.NoError(t, err)
				return len(slices.DeleteFunc(waiting.Txs, func(tx cmttypes.Tx) bool { return types.IsHeartbeatTx(tx) }))
			}
			byRPC := func(client *http.Client, tx cmttypes.Tx) (uint32, error) {
				wallet, _ := rpchttp.NewWithClient("http://"+entry.rpc, "/websocket", client) // whose address is well formed
				result, err := wallet.BroadcastTxSync(t.Context(), tx)
				if err != nil {
					return 0, err
				}
				return result.Code, nil
			}
			byREST := func(client *http.Client, tx cmttypes.Tx) (uint32, error) {
				return postREST(t.Context(), client, rest, tx)
			}
			clients := map[int]*http.Client{} // a proxy's calls use its idle connections
			for i := range addresses {
				clients[i] = fromWallet(i)
			}
			var sent cmttypes.Txs
			seated := make(chan error, 2*seats)
			for _, pay := range []func(*http.Client, cmttypes.Tx) (uint32, error){byRPC, byREST} {
				for i := range wallets {
					tx := payment(t, uint64(len(sent)+1))
					sent = append(sent, tx)
					if i < seats {
						go func() {
							code, err := pay(clients[i%addresses], tx)
							if code != 0 {
								err = fmt.Errorf("code %d", code)
							}
							seated <- err
						}()
						entry.await("keep a payment", func() bool { return kept() == len(sent) })
						continue
					}
					_, err := pay(clients[i%addresses], tx)
					require.ErrorContains(t, err, "too many clients are waiting for a block")
					require.ErrorContains(t, err, "may still take effect")
				}
			}
			require.Equal(t, len(sent), kept())
			require.Empty(t, seated)
			for _, client := range []*http.Client{fromWallet(wallets), {Transport: &http.Transport{}}} {
				require.NoError(t, get(t.Context(), client, "http://"+entry.rpc+"/status"))
				require.NoError(t, get(t.Context(), client, "http://"+rest+"/cosmos/base/tendermint/v1beta1/blocks/1"))
			}

			validator.signal(syscall.SIGCONT)
			for range 2 * seats {
				require.NoError(t, <-seated)
			}
			for _, tx := range sent {
				validator.awaitSaved(tx)
			}
		})
	}
}

func TestRESTNeedsNoConnectionFromTheNodeToItself(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	rest := p.serveREST()
	start(p)
	require.Zero(t, p.codeByREST(rest, payment(t, 1)))
	p.await("answer by REST", func() bool {
		return get(t.Context(), fromWallet(0), "http://"+rest+"/cosmos/bank/v1beta1/supply") == nil
	})
	sockets, err := os.ReadFile(fmt.Sprintf("/proc/%d/net/tcp", p.cmd.Process.Pid))
	if err != nil {
		t.Skip("this system does not list its sockets there")
	}
	const established = " 01 "
	require.NotContains(t, string(sockets), fmt.Sprintf("0100007F:%04X", netip.MustParseAddrPort(p.grpc).Port())+established,
		"a client that the node hangs up on would take all others with it")
}
