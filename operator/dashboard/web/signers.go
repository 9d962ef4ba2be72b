package web

import (
	"cmp"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/dustin/go-humanize"

	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

// A Signer is a row of the table of the active set.
type Signer struct {
	Name    string            `json:"name"`
	Address string            `json:"address"`
	State   overview.Standing `json:"state"`
	Note    string            `json:"note"` // beside the name
	Power   string            `json:"power"`
	Missed  string            `json:"missed"`
	Paid    string            `json:"paid"`
	Owed    string            `json:"owed"`
}

// SignersOf lists the silent first. A picture has better names than a source may know, and judges who is silent as the rest of the page does.
func SignersOf(p *overview.Picture, signers []types.Signer) (rows []Signer) {
	known := map[string]overview.Validator{}
	for _, set := range []overview.Set{p.Old, p.New, p.Signing()} {
		for _, v := range set.Validators {
			known[v.Address] = v
		}
	}
	var total float64
	for _, signer := range signers {
		total += float64(signer.Power)
	}
	var well []Signer
	for _, signer := range signers {
		v := known[signer.Address]
		row := Signer{
			Name: overview.Plain(cmp.Or(v.Name, signer.Name, signer.Address)), Address: signer.Address, State: v.State,
			Power: overview.Percent(float64(signer.Power) / max(1, total)), Missed: overview.Count(signer.MissedBlocks), Paid: coins(signer.Paid), Owed: coins(signer.Owed),
		}
		if signer.Resignation != "" {
			row.Note = "resigning"
		}
		if v.State == overview.Silent {
			row.Note = string(overview.Silent)
			rows = append(rows, row)
		} else {
			well = append(well, row)
		}
	}
	return append(rows, well...)
}

// coins names the first few, since fees can come in any number of denominations.
func coins(amount sdk.Coins) string {
	var named []string
	for _, coin := range amount {
		if !coin.Amount.IsNil() {
			named = append(named, humanize.BigComma(coin.Amount.BigInt())+" "+overview.Plain(coin.Denom))
		}
	}
	return cmp.Or(overview.Some(named, 2), "–")
}
