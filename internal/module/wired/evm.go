package wired

import (
	"bytes"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	gogotypes "github.com/cosmos/gogoproto/types"
)

// stranger is the consensus address that is asked about. Nobody has its key.
var stranger = sdk.ConsAddress(bytes.Repeat([]byte{0xee}, 20))

// NeedsStakedProposer reports whether an application has an EVM that cannot run a block whose proposer x/staking does not know.
// An EVM looks the proposer up for COINBASE. Its query ValidatorAccount asks the same keeper about any address, and so shows what would happen.
//
// prefix is that of consensus addresses, and ask returns a query's error.
func NeedsStakedProposer(prefix string, ask func(method string, request *gogotypes.StringValue) error) bool {
	request := &gogotypes.StringValue{Value: sdk.MustBech32ifyAddressBytes(prefix, stranger)} // which is encoded as that query's request is
	for _, module := range []string{"cosmos.evm.vm.v1", "ethermint.evm.v1", "injective.evm.v1"} {
		err := ask("/"+module+".Query/ValidatorAccount", request)
		if err != nil && (strings.Contains(err.Error(), stakingtypes.ErrNoValidatorFound.Error()) || strings.Contains(err.Error(), "validator not found")) {
			return true
		}
	}
	return false
}
