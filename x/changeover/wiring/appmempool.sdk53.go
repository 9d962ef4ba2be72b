package wiring

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/module/family"
)

// routeBesideAppMempool has nothing to do: before CometBFT 0.39, its own mempool carries every transaction.
func (*Changeover) routeBesideAppMempool(family.CheckTxHandler, sdk.PrepareProposalHandler) {}
