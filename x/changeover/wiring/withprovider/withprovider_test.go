package withprovider_test

import (
	"testing"

	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/types/module/testutil"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/wiring/withprovider"
)

// Gaia registers stand-ins under these names, to read its old proposals.
func TestTheNamesOfAProvidersOwnTypesAreLeftFree(t *testing.T) {
	require.NotNil(t, proto.MessageType("interchain_security.ccv.consumer.v1.MsgUpdateParams"))
	require.Nil(t, proto.MessageType("interchain_security.ccv.provider.v1.MsgUpdateParams"))
}

func TestTheModulesServeACommandLineWithoutTheirKeepers(t *testing.T) {
	encoding, basics := testutil.MakeTestEncodingConfig(withprovider.Modules()...), module.NewBasicManager(withprovider.Modules()...)
	genesis := basics.DefaultGenesis(encoding.Codec)
	require.Len(t, genesis, 2)
	require.NoError(t, basics.ValidateGenesis(encoding.Codec, encoding.TxConfig, genesis))
	_, err := encoding.InterfaceRegistry.Resolve("/changeover.provider.v1.Terms")
	require.NoError(t, err)
}
