//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	solomachine "github.com/cosmos/ibc-go/v10/modules/light-clients/06-solomachine"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/operator/doctor"
	"example.org/changeover/operator/export"
)

// The linked chain has three clients of ours. The one under the connection lists the courier among its relayers, the
// one for IBC v2 lists only another, and the third is no Tendermint client.
func TestTheDoctorNamesLinksThatNoCourierCanUpdateAndTheExportTakesOneAcross(t *testing.T) {
	t.Parallel()
	ctx, n := startNetwork(t, `
chain = { validators = 2, state = "1MB", block_time = "200ms", keep_blocks = 30 }
hub = { validators = 2, power = "equal", churn = "0s" }
links = { chains = 1, ordered = 0, v2 = 1 }
couriers = { count = 1 }
relayers = [{ count = 1 }]`)
	team := chainTeam{t: t, ctx: ctx, n: n, dir: t.TempDir()}
	courierKey := n.Layout.Role(layout.Courier)[0].AccountKey()
	team.writeCourierConfig("funded.toml", courierKey.Key)
	link, courier := n.Chains.Links[0], layout.Address(courierKey).String()
	relayer := link.B.Sender
	require.Equal(t, doctor.Sound, team.check("delivery", "--config", "funded.toml").Verdict)
	team.refused("no handoff header yet", "export", "--config", "funded.toml")

	_, err := relayer.Submit(ctx,
		clientv2.NewMsgUpdateClientConfig(link.B.ClientID, relayer.Address(), clientv2.NewConfig(relayer.Address(), courier)),
		clientv2.NewMsgUpdateClientConfig(link.V2.B.ClientID, relayer.Address(), clientv2.NewConfig(relayer.Address())))
	require.NoError(t, err)
	foreign := team.pairWithSoloMachine(link.Link)
	restricted := fmt.Sprintf("link0-1, on %s (v2): its client of this chain, %s, takes updates only from %s.", link.V2.A.ClientID, link.V2.B.ClientID, relayer.Address())

	found := team.check("delivery", "--config", "funded.toml").Findings
	require.Len(t, found, 3)
	require.Equal(t, restricted, found[0].What)
	require.Contains(t, found[0].Mend, "add "+courier)
	require.Contains(t, found[1].What, foreign+", is not a Tendermint client")
	require.Contains(t, found[2].Mend, "--overlap")

	// Our own chain knows a client's type, but not who may update it.
	alone := team.check("delivery", "--node", n.Layout.Chain.Gateway.RPC).Findings
	require.Len(t, alone, 3)
	require.Equal(t, found[1], alone[0])
	require.Contains(t, alone[1].What, "was not seen: link0-1")

	require.NoError(t, n.StartCarriers())
	consumer, err := n.Governance.ConsumerFor(ctx, 0)
	require.NoError(t, err)
	require.NoError(t, n.Governance.ApprovePlan(ctx, 0, consumer))
	after := team.await(func(p *overview.Picture) bool {
		return p.Phase == handoff.Switched && p.Height > p.Plan.Handoff+60 && stateOf(p, link.A.ConnectionID) == overview.Following
	})
	require.Equal(t, overview.Behind, stateOf(after, link.V2.A.ClientID+" (v2)"), "the courier could update it after all")
	require.Equal(t, doctor.Warning, team.check("crossed", "--config", "funded.toml").Verdict)

	stuck, err := link.B.Chain.Client(ctx, link.V2.B.ClientID)
	require.NoError(t, err)
	errand := team.check("delivery", "--config", "funded.toml").Findings[0].Mend
	require.Contains(t, errand, fmt.Sprintf("header, %d, by %s", after.Plan.Handoff, stuck.Expiry().UTC().Format(time.RFC3339)))
	command := strings.Fields(regexp.MustCompile("`changeover (.*)`").FindStringSubmatch(errand)[1])
	team.deliver(link.V2.B, team.run(0, append(command, "--node", n.Layout.Process("new0").RPC)...))
	team.await(func(p *overview.Picture) bool { return stateOf(p, link.V2.A.ClientID+" (v2)") == overview.Following })
	for _, id := range []string{link.V2.B.ClientID, link.B.ClientID} { // by the export, and by the courier
		require.Eventually(t, func() bool {
			client, err := link.B.Chain.Client(ctx, id)
			return err == nil && client.Height() > after.Plan.Handoff
		}, 2*time.Minute, 100*time.Millisecond, "%s was left at L", id)
	}
	require.Equal(t, doctor.Skipped, team.check("crossed", "--config", "funded.toml").Verdict, "the third client cannot be seen")

	team.refused("no handoff at 2", "export", "--config", "funded.toml", "--height", "2")
	team.refused("does not need the handoff", "export", "--config", "funded.toml", "--trusted-height", fmt.Sprint(after.Plan.Handoff+1))
}

// check is one of the doctor's.
func (c chainTeam) check(id string, args ...string) doctor.Check {
	c.t.Helper()
	var diagnosis doctor.Diagnosis
	require.NoError(c.t, json.Unmarshal([]byte(c.run(0, append([]string{"doctor", "--json"}, args...)...)), &diagnosis))
	for _, check := range diagnosis {
		if check.ID == id {
			return check
		}
	}
	require.FailNow(c.t, "the doctor has no check "+id)
	return doctor.Check{}
}

// pairWithSoloMachine makes a link for IBC v2 whose far end is the one other type of client that stock ibc-go has.
func (c chainTeam) pairWithSoloMachine(link ibcclient.Link) (clientID string) {
	key, err := codectypes.NewAnyWithValue(layout.AccountKey(1, "solo").PubKey())
	require.NoError(c.t, err)
	consensus := &solomachine.ConsensusState{PublicKey: key, Timestamp: 1}
	create, err := clienttypes.NewMsgCreateClient(solomachine.NewClientState(1, consensus), consensus, link.B.Sender.Address())
	require.NoError(c.t, err)
	receipt, err := link.B.Sender.Submit(c.ctx, create)
	require.NoError(c.t, err)
	clientID, err = receipt.Attribute(clienttypes.EventTypeCreateClient, clienttypes.AttributeKeyClientID)
	require.NoError(c.t, err)
	link.A.ClientID, link.B.ClientID = "", clientID
	require.NoError(c.t, link.Pair(c.ctx, ibcclient.ClientOptions{}))
	c.awaitNextBlock()
	return clientID
}

// deliver submits an export's updates as they are.
func (c chainTeam) deliver(to ibcclient.End, text string) {
	var exported export.Handoff
	require.NoError(c.t, cmtjson.Unmarshal([]byte(text), &exported))
	for _, update := range exported.Updates {
		var header ibctm.Header
		require.NoError(c.t, header.Unmarshal(update.Header))
		msg, err := clienttypes.NewMsgUpdateClient(to.ClientID, &header, to.Sender.Address())
		require.NoError(c.t, err)
		_, err = to.Sender.Submit(c.ctx, msg)
		require.NoError(c.t, err)
	}
}

func stateOf(p *overview.Picture, route string) overview.LinkState {
	for _, link := range p.Links {
		if link.Route() == route {
			return link.State
		}
	}
	return ""
}
