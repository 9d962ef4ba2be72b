package lostset

import (
	"cmp"
	"fmt"
	"strings"

	"example.org/changeover/internal/commas"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/roster"
	"example.org/changeover/x/changeover/types"
)

// survivors keeps the signers' order, so that the order of the names makes no difference to the file.
func survivors(signers []types.Signer, wanted []string) (kept []types.ListedValidator, _ error) {
	byAddress, byName, chosen := map[string]int{}, map[string][]int{}, make([]bool, len(signers))
	var names []string
	for i, signer := range signers {
		byAddress[signer.Address], byAddress[fmt.Sprintf("%x", types.MemberOf(signer.PubKey, 0).Address)] = i, i
		if seen := roster.Seen(signer.Name); seen != "" {
			byName[seen] = append(byName[seen], i)
		}
		names = append(names, overview.Plain(cmp.Or(signer.Name, signer.Address)))
	}
	matching := func(name string) []int {
		if i, isAddress := byAddress[strings.ToLower(strings.TrimSpace(name))]; isAddress { // another may have taken it as a name
			return []int{i}
		}
		return byName[roster.Seen(name)]
	}
	for _, name := range splitNames(wanted, func(name string) bool { return len(matching(name)) > 0 }) {
		switch matches := matching(name); len(matches) {
		case 0:
			return nil, fmt.Errorf("--keep: %q is not in the active set, which has %s: give names or consensus addresses, or --list for others", name, overview.Some(names, 20))
		case 1:
			chosen[matches[0]] = true
		default:
			return nil, fmt.Errorf("--keep: %d validators call themselves %q: give the consensus address, which its node's `comet show-address` prints", len(matches), name)
		}
	}
	for i, signer := range signers {
		if chosen[i] {
			kept = append(kept, types.ListedValidator{PubKey: signer.PubKey, Power: signer.Power, Payee: signer.Payee, Name: fitted(signer.Name)})
		}
	}
	return kept, nil
}

// splitNames parts lists at commas, and at white space too unless that is within a name.
func splitNames(lists []string, isKnown func(string) bool) (names []string) {
	for item := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		if words := commas.Split(item); len(words) > 1 && (isKnown(item) || !isKnown(words[0])) {
			names = append(names, item)
		} else {
			names = append(names, words...)
		}
	}
	return names
}

// fitted cuts a name from another source to what a list takes.
func fitted(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), types.MaxNameBytes)], "")
}
