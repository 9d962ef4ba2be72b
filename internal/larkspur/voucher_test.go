package larkspur_test

import (
	"encoding/json"
	"path/filepath"
	"testing"

	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/node"
)

func TestTheExportOfAChainThatHoldsAVoucherIsValid(t *testing.T) {
	c := newChain(t)
	c.TransferKeeper.SetDenomMetadata(c.ctx(), transfertypes.NewDenom("uatom", transfertypes.NewHop(transfertypes.PortID, "channel-0"))) // as when one arrives
	bank := c.BankKeeper.ExportGenesis(c.ctx())
	validate := func() error {
		encoding, genesis := larkspur.Encoding(), larkspur.DefaultGenesis()
		genesis[banktypes.ModuleName] = encoding.Codec.MustMarshalJSON(bank)
		state, err := json.Marshal(genesis)
		require.NoError(t, err)
		home := t.TempDir()
		file := filepath.Join(home, "export.json")
		require.NoError(t, genutiltypes.NewAppGenesisWithVersion("larkspur-1", state).SaveAs(file))
		root := daemon.Command(node.Options{})
		root.SetArgs([]string{"genesis", "validate", file, "--home", home})
		return servercmd.Execute(root, "LARKSPURD", home)
	}
	require.NoError(t, validate())

	bank.DenomMetadata = append(bank.DenomMetadata, banktypes.Metadata{
		Name: "Other", Symbol: "OTHER", Base: "ibc/00", Display: "other", DenomUnits: []*banktypes.DenomUnit{{Denom: "other"}},
	})
	require.ErrorContains(t, validate(), "first denomination unit", "all else is checked as before")
}
