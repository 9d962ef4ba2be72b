package node_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
)

// postREST returns a broadcast's code, or the gateway's error.
func postREST(ctx context.Context, client *http.Client, address string, tx []byte) (uint32, error) {
	body := fmt.Sprintf(`{"tx_bytes":%q,"mode":"BROADCAST_MODE_SYNC"}`, base64.StdEncoding.EncodeToString(tx))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/cosmos/tx/v1beta1/txs", strings.NewReader(body))
	if err != nil {
		return 0, err
	}
	res, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer res.Body.Close()
	var reply struct {
		Response *struct{ Code uint32 } `json:"tx_response"`
		Message  string
	}
	if err := json.NewDecoder(res.Body).Decode(&reply); err != nil {
		return 0, err
	} else if reply.Response == nil {
		return 0, fmt.Errorf("%s: %s", res.Status, reply.Message)
	}
	return reply.Response.Code, nil
}

func (p *process) codeByREST(address string, tx []byte) (code uint32) {
	p.await("answer a broadcast by REST", func() bool {
		var err error
		code, err = postREST(p.t.Context(), http.DefaultClient, address, tx)
		return err == nil
	})
	return code
}

func TestAWalletGetsItsCodeByGRPCAndRESTThoughOthersFloodThem(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		p, rest, saved := nodes[0], nodes[0].serveREST(), payment(t, 1)
		start(p)
		require.Zero(t, p.codeByREST(rest, saved))
		p.awaitSaved(saved)

		late, owed := larkspurtest.Payment(t, people, 1, 7, 0), sdkerrors.ErrWrongSequence.ABCICode()
		stranger := &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, 1)}}).DialContext}}
		for range 200 {
			go func() {
				for t.Context().Err() == nil {
					_, _ = postREST(t.Context(), stranger, rest, late)
				}
			}()
		}
		require.Equal(t, owed, p.codeByREST(rest, late))
		require.Equal(t, owed, p.codeByGRPC(late, txtypes.BroadcastMode_BROADCAST_MODE_SYNC))
	})
}
