package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/module/listing"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/x/changeover/types"
)

func keyOf(name string) ed25519.PrivKey { return ed25519.GenPrivKeyFromSecret([]byte(name)) }

func listOf(names ...string) *types.ListTerms {
	list := &types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 5}}
	for _, name := range names {
		list.Validators = append(list.Validators, types.ListedValidator{Name: name, Power: 10, PubKey: types.PublicKey{Ed25519: keyOf(name).PubKey().Bytes()}})
	}
	return list
}

func listingOf(t testing.TB, name, key string) string {
	entry := listing.Listing{Chain: "alder-1", Name: name}
	require.NoError(t, entry.Sign(listing.LocalKey{PrivKey: keyOf(key)}, 1, time.Now()))
	text, err := json.Marshal(entry)
	require.NoError(t, err)
	return fileWith(t, string(text))
}

func TestChangesByTheMemberNameNobodyElse(t *testing.T) {
	chain, history := ibcclienttest.Start(t, "alder-1"), historyOf(t, types.Rules{}, listOf("Ash", "Birch", "Cedar", "Damson", "x=y"))
	node := withHistory(t, chain, history)
	exit, draft, report := runTool(t, "propose", "plan", "--add", listingOf(t, "Elm", "Elm"), "--drop", " birch", "--power", "x=y=11", "--node", node)
	require.Zero(t, exit, report)
	summary, message := readProposal(t, draft)
	require.Regexp(t, `^What changes: "Elm" joins, with power 10, .*; the power of "x=y", with the key \w{40}, goes from 10 to 11; "Birch", with the key \w{40}, leaves\. `, summary)
	require.Contains(t, message, `"list_id": "1"`)
	require.Contains(t, message, `"basis": null`)
	require.NotContains(t, draft, "Cedar")

	check := func(history *types.QueryHistoryResponse) (int, string) {
		exit, report, _ := runTool(t, "propose", "check", fileWith(t, draft), "--node", withHistory(t, chain, history))
		return exit, strings.Join(strings.Fields(report), " ")
	}
	later := historyOf(t, types.Rules{}, listOf("Ash"), listOf("Birch", "Cedar", "Damson", "Fir", "x=y"))
	exit, report = check(later)
	require.Equal(t, 1, exit)
	require.Contains(t, report, "it changes the list of plan 1")
	later.Changeovers[1].ListId = 1 // so plan 2 only put Fir in the place of Ash
	exit, report = check(later)
	require.Zero(t, exit, report)
	require.Contains(t, report, `"Elm" joins`)
	require.NotContains(t, report, `"Fir"`, "that is no change of this proposal")
}

func TestChangesByTheMemberAreRefusedIfUnclear(t *testing.T) {
	list := listOf("Ash", "Birch", "birch ", "Cedar")
	list.Validators[0].Power = 5
	chain := ibcclienttest.Start(t, "alder-1")
	node, elm := withHistory(t, chain, historyOf(t, types.Rules{}, list)), listingOf(t, "Elm", "Elm")
	for said, flags := range map[string][]string{
		`which has "Ash"`:                 {"--drop", "Oak"},
		"2 validators have the name":      {"--drop", "Birch"},
		"named twice":                     {"--drop", "Ash", "--drop", fmt.Sprint(keyOf("Ash").PubKey().Address())},
		"as in Alder=20":                  {"--power", "Ash"},
		"positive whole number":           {"--power", "Ash=0"},
		"has the power 5 already":         {"--power", "Ash=5"},
		`give --power "Elm=POWER"`:        {"--add", elm},
		"a member has the name":           {"--add", listingOf(t, "ASH", "other")},
		"is on the list already":          {"--add", listingOf(t, "Elm", "Ash"), "--power", "Elm=1"},
		"no such file":                    {"--add", "absent.json"},
		"leave --pay out":                 {"--drop", "Ash", "--pay", "1/2"},
		"leave --list out":                {"--drop", "Ash", "--list", "roster.txt"},
		"the flags name different source": {"--drop", "Ash", "--to", "staking"},
	} {
		exit, draft, complaints := runTool(t, append([]string{"propose", "plan", "--node", node}, flags...)...)
		require.Equal(t, cmdline.ExitBadInput, exit, said)
		require.Empty(t, draft)
		require.Contains(t, complaints, said)
	}
	_, draft, _ := runTool(t, "propose", "plan", "--node", node, "--drop", "Ash", "--add", listingOf(t, "Ash", "new key"), "--power", "Ash=7")
	require.Contains(t, draft, "joins, with power 7")
	_, _, complaints := runTool(t, "propose", "plan", "--drop", "Ash", "--node", withIdleModule(t, chain))
	require.Contains(t, complaints, "names no list")
}

// BenchmarkChangesByTheMember is the whole command, with its checks, against a local endpoint.
func BenchmarkChangesByTheMember(b *testing.B) {
	chain, elm := ibcclienttest.Start(b, "alder-1"), listingOf(b, "Elm", "Elm")
	for _, size := range []int{200, 2000} {
		var names []string
		for i := range size {
			names = append(names, fmt.Sprint("member", i))
		}
		node := withHistory(b, chain, historyOf(b, types.Rules{}, listOf(names...)))
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				_, draft, complaints := runTool(b, "propose", "plan", "--add", elm, "--drop", "member1", "--power", "member2=11", "--node", node)
				require.NotEmpty(b, draft, complaints)
			}
		})
	}
}

// Applications leave x/gov's account unblocked, so the chain takes it for a payee.
func TestAMemberThatPaysGovernanceFailsNoAmendmentsCheck(t *testing.T) {
	if knownbug.Open(t, "B174", `payee\s+of\s+Birch\s+is\s+the\s+gov\s+module's\s+account`) {
		return
	}
	chain, list := ibcclienttest.Start(t, "alder-1"), listOf("Ash", "Birch", "Cedar", "Damson", "Elm")
	for _, payee := range []string{chain.NewAccount().Address(), authtypes.NewModuleAddress("gov").String()} {
		list.Validators[1].Payee = payee
		node := withHistory(t, chain, historyOf(t, types.Rules{}, list))
		_, draft, complaints := runTool(t, "propose", "plan", "--drop", "Elm", "--node", node)
		require.NotEmpty(t, draft, complaints)
		exit, report, _ := runTool(t, "propose", "check", fileWith(t, draft), "--node", node)
		require.Zero(t, exit, report)
	}
}
