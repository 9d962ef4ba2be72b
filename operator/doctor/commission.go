package doctor

import (
	"math"

	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

// outEarned warns if the bonded validators that do not sign would get more in commission than the signers get in pay: together, or each on average.
// A signer is known by its key or its payee, since it may be bonded under either.
func outEarned(f *Facts, found *findings, pay types.Fraction, signers []types.ListedValidator) {
	signs := map[string]bool{}
	for _, v := range signers {
		signs[f.addressOf(v.PubKey)], signs[payeeOf(v)] = true, v.Payee != ""
	}
	var idle, commission float64 // of what the stakers get
	for _, v := range f.Own.Stakers.Validators {
		if !signs[v.Address] && !signs[f.Own.Operators[v.Address]] {
			idle, commission = idle+1, commission+f.Own.Stakers.Share(v.Power)*f.Own.Commissions[v.Address]*(1-f.Own.CommunityTax)
		}
	}
	if idle == 0 || len(signers) == 0 {
		return
	}
	share, working := float64(pay.Numerator)/float64(pay.Denominator), float64(len(signers))
	odds := commission * max(1, working/idle)
	if enough := odds / (1 + odds); share < enough {
		found.add(Warning, "Validators that sign nothing would earn more than those that do. The %.0f that are only bonded keep %s of the fees and inflation as commission, or %s each. The %.0f signers get %s, or %s each.",
			idle, overview.Percent(commission*(1-share)), overview.Percent(commission*(1-share)/idle), working, overview.Percent(share), overview.Percent(share/working)).
			mend("Draft it with --pay %.0f/100 or more, or have those validators lower their commission.", math.Ceil(100*enough))
	}
}
