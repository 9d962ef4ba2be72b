package types

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/provider/terms"
	changeover "example.org/changeover/x/changeover/types"
)

// Terms name a provider as the source of a plan's new set.
type Terms = terms.Terms

// TermsOf reads a plan's terms, if it names a provider. It needs no codec, so it suits a plan from a query.
func TermsOf(plan changeover.Plan) (Terms, bool) {
	var named Terms
	if plan.Source.GetTypeUrl() != sdk.MsgTypeURL(&named) || named.Unmarshal(plan.Source.Value) != nil {
		return Terms{}, false
	}
	return named, true
}
