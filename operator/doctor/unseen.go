package doctor

import (
	"context"
	"slices"
	"strings"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/grpc"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
)

// readContracts asks for the parameters of each module that runs contracts. One that fails otherwise than by being absent may be there.
func (f *Facts) readContracts(ctx context.Context, chain grpc.ClientConn) {
	f.RunsContracts = slices.ContainsFunc([]string{"cosmwasm.wasm.v1", "cosmos.evm.vm.v1", "ethermint.evm.v1", "injective.evm.v1"}, func(module string) bool {
		return !gather.NotServed(chain.Invoke(ctx, "/"+module+".Query/Params", &gogotypes.Empty{}, &gogotypes.Empty{}))
	})
}

// unseen says that the doctor finds links only in ibc-go's state.
func unseen(f *Facts, found *findings) {
	found.add(Skipped, "This chain runs contracts. A link that one keeps, as Union's does, is not in ibc-go's state, so no check here covers it.").
		mend("Ask the teams of the chain's bridges. If there is one, draft the plan with --overlap. Otherwise whoever may update such a client must deliver %s", f.errand(overview.Link{}))
}

// verifiable goes by the types that consensus allows, since any validator may bring a key of one.
func verifiable(f *Facts, found *findings) {
	strict := f.chainsWhere(func(link overview.Link) bool { return link.Theirs == nil || ibcclient.IsWasm(link.TheirID) })
	if f.RunsContracts {
		strict = append(strict, "any link that a contract keeps")
	}
	for _, keyType := range f.Consensus.Validator.GetPubKeyTypes() {
		switch {
		case keyType == cmttypes.ABCIPubKeyTypeEd25519:
		case keyType != cmttypes.ABCIPubKeyTypeSecp256k1:
			found.add(Warning, "pub_key_types allows %s. No courier, and no linked chain on CometBFT 0.38, can read a set with one such key.", keyType).
				mend("Have governance take it out of pub_key_types, once no validator has one.")
		case len(strict) > 0:
			found.add(Warning, "pub_key_types allows secp256k1, and the clients of IBC Eureka, Union and Picasso verify only ed25519. One such validator could cut off: %s.", strings.Join(strict, ", ")).
				mend("Ask what those verify. Admit only ed25519 keys, and have governance take secp256k1 out of pub_key_types.")
		}
	}
}
