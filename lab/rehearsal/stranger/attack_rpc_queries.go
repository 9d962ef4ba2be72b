package stranger

import (
	"math/rand/v2"
	"time"

	"github.com/cosmos/cosmos-sdk/types/query"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
)

// askCostlyQuestions makes the calls that are shortest to ask and longest to answer.
func askCostlyQuestions(r *portRaid) {
	accounts := encode(&authtypes.QueryAccountsRequest{Pagination: &query.PageRequest{Limit: 1000, CountTotal: true}})
	simulation := encode(&txtypes.SimulateRequest{TxBytes: r.scout.wallets[0].payment(0, 200, "")})
	questions := []string{
		call("tx_search", `"query":"tx.height > 0","per_page":"100","prove":true`),
		call("tx_search", `"query":"message.action CONTAINS 'Send'","per_page":"100"`),
		call("block_search", `"query":"block.height > 0","per_page":"100"`),
		call("abci_query", `"path":"/cosmos.auth.v1beta1.Query/Accounts","data":"%x"`, accounts),
		call("abci_query", `"path":"/cosmos.tx.v1beta1.Service/Simulate","data":"%x"`, simulation),
		call("dump_consensus_state", ""),
		call("net_info", ""),
		call("unconfirmed_txs", `"limit":"100"`),
		call("genesis", ""),
	}
	r.flood(2*time.Second, func() (path, body string) { return "/", questions[rand.IntN(len(questions))] })
}
