package larkspur_test

import (
	"testing"

	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

func TestTheExportOfAChainThatHoldsAVoucherIsValid(t *testing.T) {
	if knownbug.Open(t, "S14", "first denomination unit") {
		return
	}
	c := newChain(t)
	c.TransferKeeper.SetDenomMetadata(c.ctx(), transfertypes.NewDenom("uatom", transfertypes.NewHop(transfertypes.PortID, "channel-0"))) // as when one arrives
	require.NoError(t, c.BankKeeper.ExportGenesis(c.ctx()).Validate())
}
