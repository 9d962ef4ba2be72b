package doctor

import (
	"context"

	"github.com/cosmos/cosmos-sdk/types/bech32"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/module/wired"
)

// evmRules are for a daemon that was built with an earlier release of the library. This one refuses to load such an application.
var evmRules = []rule{{"evm", "The EVM can run the new set's blocks", func(f *Facts) bool { return f.EVMNeedsStake }, func(_ *Facts, found *findings) {
	found.add(Problem, "The EVM looks the proposer up in x/staking, so every Ethereum transaction fails under a set from another source.").
		mend("Upgrade first, to a daemon that gives the EVM's keeper a wiring.Proposers.")
}}}

func (f *Facts) readEVM(ctx context.Context, chain *ibcclient.Chain) {
	signing := f.Signing().Validators
	if len(signing) == 0 {
		return
	}
	prefix, _, err := bech32.DecodeAndConvert(signing[0].Address)
	f.EVMNeedsStake = err == nil && wired.NeedsStakedProposer(prefix, func(method string, request *gogotypes.StringValue) error {
		return chain.Invoke(ctx, method, request, &gogotypes.Empty{})
	})
}
