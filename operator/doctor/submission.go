package doctor

import (
	"encoding/json"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
)

// A Submission is what a proposal's file has beside its messages.
type Submission struct {
	Title     string `json:"title"`
	Summary   string `json:"summary"`
	Metadata  string `json:"metadata"`
	Deposit   string `json:"deposit"`
	Expedited bool   `json:"expedited,omitempty"`
}

// submission finds what x/gov would refuse before it looked at the messages.
func submission(f *Facts, found *findings) {
	file := f.Draft.Submission
	longest := int(govtypes.DefaultConfig().MaxMetadataLen) //nolint:gosec // 255
	for _, field := range []struct {
		name, text string
		most       int
	}{{"title", file.Title, longest}, {"summary", file.Summary, 40 * longest}, {"metadata", file.Metadata, longest}} {
		if field.text == "" && field.name != "metadata" {
			found.add(Problem, "It has no %s.", field.name).mend("Write one.")
		} else if len(field.text) > field.most {
			found.add(Problem, "Its %s has %d bytes, and governance takes %d unless the chain's code has raised that.", field.name, len(field.text), field.most).mend("Shorten it.")
		}
	}
	var described govtypes.ProposalMetadata
	if json.Unmarshal([]byte(file.Metadata), &described) == nil && (described.Title != file.Title || described.Summary != file.Summary) {
		found.add(Problem, "Its metadata has another title or summary than its own.").mend("Make them the same, or leave the metadata empty.")
	}
	checkDeposit(file, f.Gov, found)
}

func checkDeposit(file *Submission, params gov.Params, found *findings) {
	full := sdk.Coins(params.MinDeposit)
	if file.Expedited {
		full = params.ExpeditedMinDeposit
	}
	const remedy = "Set it to %s, with which the vote begins at once."
	deposit, err := sdk.ParseCoinsNormalized(file.Deposit)
	if err != nil {
		found.add(Problem, "Its deposit %q is not an amount of coins.", file.Deposit).mend(remedy, full)
		return
	}
	initial, each := partOf(full, params.MinInitialDepositRatio), partOf(full, params.MinDepositRatio)
	switch {
	case !deposit.DenomsSubsetOf(params.MinDeposit):
		found.add(Problem, "Its deposit %q is in a coin that governance does not take.", file.Deposit).mend(remedy, full)
	case !deposit.IsAllGTE(initial) || !each.IsZero() && !deposit.IsAnyGTE(each):
		found.add(Problem, "Its deposit %q is less than governance takes with a proposal.", file.Deposit).mend(remedy, full)
	}
}

func partOf(coins sdk.Coins, ratio string) sdk.Coins {
	part, err := math.LegacyNewDecFromStr(ratio)
	if err != nil { // a chain that is older than the parameter
		return nil
	}
	whole, _ := sdk.NewDecCoinsFromCoins(coins...).MulDec(part).TruncateDecimal()
	return whole
}
