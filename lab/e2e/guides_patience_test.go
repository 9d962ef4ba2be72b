//go:build e2e && slow

package e2e

import (
	"strings"

	"github.com/stretchr/testify/require"
)

// daemonFunction is how every terminal runs the daemon. The SDK's wait-tx subscribes, without waiting for that, and then looks the transaction
// up. A stock node publishes a block before it has indexed it, so both can miss. The transaction must still be in a block when the time is up.
const daemonFunction = `daemon() {
	if [[ ${2-} != wait-tx ]]; then command larkspurd "$@"; return; fi
	local said
	{ said=$(command larkspurd "$@" 2>&1 >&4); } 4>&1 && return
	echo "$said" >&2
	[[ $said =~ 'timed out waiting for transaction '([0-9A-F]+) ]] && command larkspurd query tx "${BASH_REMATCH[1]}" "${@:3}"
}
larkspurd() { daemon "$@"; }
`

// retryRefusals has do repeat the daemon's queries and transactions while a node says to, as a user would. On starved cores any node can fall behind.
func (p *practice) retryRefusals() {
	p.prelude = `larkspurd() {
		if [[ $1 != query && $1 != tx ]]; then command larkspurd "$@"; return; fi
		local piped= said
		if [[ $2 == wait-tx ]]; then piped=$(cat); fi
		until { said=$(daemon "$@" 2>&1 >&3 <<< "$piped"); } 3>&1; do
			echo "$said" >&2
			[[ $said =~ 'catching up'|'send it again' ]] || return 1
			sleep 1
		done
		[[ -z $said ]] || echo "$said" >&2
	}
	`
}

// pass has the team propose until a proposal passes, since votes can come too late. It returns what the team's commands printed.
func (p *practice) pass(g guides, propose string, voters ...string) string {
	p.t.Helper()
	for {
		drafted := p.do(propose, "team")
		p.announce("PROPOSAL", drafted)
		p.do("("+g.take("old-validator.md", "1. Read, and vote")+") || touch ../team/late-$PROPOSAL", voters...)
		outcome := p.do(`while [[ $(larkspurd query gov proposal $PROPOSAL --output json | tee proposal.json | jq -r .proposal.status) == *VOTING* ]]; do sleep 1; done
			jq -r .proposal.status proposal.json; ls late-$PROPOSAL 2> /dev/null || true`, "team")
		if strings.Contains(outcome, "PROPOSAL_STATUS_PASSED") {
			return drafted
		}
		require.Regexp(p.t, `(?s)PROPOSAL_STATUS_REJECTED.*late-`, outcome, "every vote was in time")
	}
}
