//go:build e2e && slow

package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
)

const membership = "membership.md"

// asSigner sets the guide's variables for a validator.
func asSigner(name string) string {
	return fmt.Sprintf(`read -r VALIDATOR PAYEE < <(larkspurd query changeover signers --output json | jq -r '.signers[] | select(.name == %q) | .address + " " + .payee')`+"\n", name)
}

// rename gives a machine's validator a new name and a new payee, which is paid from then on.
func (p *practice) rename(g guides, machine, name string) {
	p.retryRefusals()
	const payee = "$(larkspurd keys show cold --address)"
	p.do(`larkspurd keys add cold > /dev/null 2>&1`, machine)
	p.do(asSigner(machine)+"NEW_NAME='"+name+"' NEW_PAYEE="+payee+"\n"+g.take(membership, "Change your name, details or payee"), machine)
	p.await(name, func(s *overview.Picture) bool { return slices.Contains(names(s.Signing().Validators), name) })
	p.do(`until larkspurd query bank balance `+payee+` ulark --output json | jq -e '.balance.amount | tonumber > 0'; do sleep 1; done`, machine)
	require.Regexp(p.t, `"amount":"[1-9]\d*ulark"`, p.do(asSigner(name)+`test $PAYEE = `+payee+"\n"+g.take(membership, "Find your pay"), machine))
	require.Contains(p.t, p.do(`curl -sf $CHAIN_REST/changeover/v1/signers`, machine), `"https://example.org"`)
}

// replaceMember has two proposals in the vote together, on a list of four whose members have a power of 10.
func (p *practice) replaceMember(g guides, leaver, newcomer string, after ...string) *overview.Picture {
	// The drafts are checked before the vote begins, which lasts only 30 s.
	draft, submit, _ := strings.Cut(g.take(membership, "The chain's team"), "for plan in")
	p.do(fmt.Sprintf("NEWCOMER=$LISTINGS/%s.json LEAVER='%s'\n%s", newcomer, leaver, draft), "team")
	checked := p.do(`echo "10 $LISTINGS/`+newcomer+`.json" > newcomers.txt; changeover propose check add.json --node $CHAIN_RPC --list newcomers.txt`, "team")
	require.Contains(p.t, checked, `"`+newcomer+`" joins`)
	require.Contains(p.t, checked, "✓ The plan's list is the roster's")

	ids := regexp.MustCompile(`id is (\d+)`).FindAllStringSubmatch(p.do("for plan in"+submit, "team"), -1)
	require.Len(p.t, ids, 2)
	// One transaction has both votes, so it succeeds only if both proposals are in the vote together.
	p.do(`for id in `+ids[0][1]+" "+ids[1][1]+`; do larkspurd tx gov vote $id yes --from operator --generate-only; done |
		jq -s '.[0].body.messages += .[1].body.messages | .[0]' > votes.json
		larkspurd tx sign votes.json --from operator --output-document signed.json
		larkspurd tx broadcast signed.json | larkspurd query wait-tx --output json | jq -e '.code == 0'`, founders...)
	picture := p.await("both changes", func(s *overview.Picture) bool {
		return s.Phase == handoff.Switched && slices.Equal(slices.Sorted(slices.Values(names(s.Signing().Those(overview.Signing)))), after)
	})
	require.Equal(p.t, []any{"new1", int64(12), int64(42)}, []any{picture.New.Validators[0].Name, picture.New.Validators[0].Power, picture.New.Total})
	require.Contains(p.t, picture.Plan.List.String(), "numerator:1 denominator:5")
	return picture
}

// resignBeside has one of four resign while the largest is down, and stop for a while before that one is back.
func (p *practice) resignBeside(g guides, leaver, down string) {
	resume := p.pause(down)
	p.await(down+" to be silent", func(s *overview.Picture) bool {
		return slices.Contains(names(s.Signing().Those(overview.Silent)), down)
	})
	variables := p.do(asSigner(leaver)+`echo VALIDATOR=$VALIDATOR PAYEE=$PAYEE`, leaver)
	p.do(variables+g.take(membership, "Resign"), leaver)
	p.awaitWaitingResignation(leaver, "the chain would stall")

	resumeLeaver := p.pause(leaver)
	stalled := p.await("the stall", func(s *overview.Picture) bool { return s.ByVotes })
	require.ElementsMatch(p.t, []string{leaver, down}, names(stalled.Signing().Those(overview.Silent)))
	resumeLeaver()
	resume()
	p.do(variables+g.take(membership, "Stop your node"), leaver)
	p.await("three to sign", func(s *overview.Picture) bool {
		return len(s.Signing().Validators) == 3 && len(s.Signing().Those(overview.Signing)) == 3
	})
}

func (p *practice) awaitWaitingResignation(name, reason string) {
	p.await("the resignation to wait", func(s *overview.Picture) bool {
		return slices.ContainsFunc(s.Signing().Validators, func(v overview.Validator) bool { return v.Name == name && strings.Contains(v.Resignation, reason) })
	})
	require.Regexp(p.t, `(?s)Settles +in \d+d.*Resigning \(1\)\n  `+name+` +`+reason, p.do(`changeover status --node $CHAIN_RPC`, "team"))
}
