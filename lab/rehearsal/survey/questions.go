package survey

import (
	"encoding/json"
	"fmt"
	"slices"

	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/lab/audit"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/varied"
)

// How many of each kind to ask about, where there are too many to ask about all.
const (
	sampleAccounts = 32
	sampleHeights  = 32
	sampleTxs      = 200
	// sampleKept is of all nodes together, since each answer is a whole block. Every node is asked for its oldest.
	sampleKept = 128
	// sampleProofs is of all nodes together too. Each entry of the manifest's sample is asked for at least once.
	sampleProofs = 200
)

// Questions are what to ask each node of one chain.
type Questions struct {
	Keys    []history.Key
	Headers []int64
	Blocks  []int64            // that it should have pruned
	Kept    map[string][]int64 // by node: blocks that it once had, and must not have pruned
	Txs     []record.Hash
	Sampled map[string][]history.Key // by node: its share of the manifest's sample

	Contracts []string // to run
	Calls     []int64  // blocks whose results include those of calls
}

// Prepare works out what to ask the nodes of each chain, from a run so far and its record at dir.
func Prepare(dir string, run *history.Run) (map[string]*Questions, error) {
	asked := map[string]*Questions{}
	for _, chain := range run.Chains {
		asked[chain.ID] = &Questions{Keys: linkKeys(chain)}
	}
	for _, pot := range run.Pots() {
		asked[pot.Chain.ID].Keys = append(asked[pot.Chain.ID].Keys, pot.Key)
	}
	hub, main := asked[run.Hub.ID], asked[run.Main.ID]
	for _, leg := range run.Manifest.Route {
		if leg.ConsumerID != "" {
			hub.Keys = append(hub.Keys, history.LaunchKey(leg.ConsumerID))
		}
	}
	for _, channel := range run.Hub.Channels {
		hub.Keys = append(hub.Keys, history.ConsumerKey(channel))
	}
	for _, entry := range run.Manifest.Inherited() {
		main.Keys = append(main.Keys, history.Key{Store: entry.Store, Key: string(entry.Key)})
	}
	balances, err := balanceKeys(dir, run.Manifest)
	main.Keys = append(append(main.Keys, balances...), history.HubShareKey(run.Main.FeeDenom))
	main.Headers, main.Blocks, main.Txs = crossingHeights(run), prunedHeights(run), savedTxs(run)
	main.Kept, main.Contracts, main.Calls = keptHeights(run), audit.ContractsToRun(run), lastCalls(run)
	main.Sampled = shareSample(run)
	return asked, err
}

// shareSample spreads the sample over the nodes, after the load. The chain has signed the root, so any node's proof will do.
func shareSample(run *history.Run) map[string][]history.Key {
	nodes := slices.DeleteFunc(slices.Clone(run.Manifest.Nodes), func(node record.Node) bool {
		return node.Chain != run.Main.ID || !run.AtTip(node.Name, run.Last)
	})
	if len(nodes) == 0 || run.Marked(record.LoadEnded).Equal(history.Never) {
		return nil
	}
	shares, keys := map[string][]history.Key{}, history.SampleKeys(run.Manifest)
	for i, key := range keys {
		for again := range min(max(1, sampleProofs/len(keys)), len(nodes)) {
			name := nodes[(i+again)%len(nodes)].Name
			shares[name] = append(shares[name], key)
		}
	}
	return shares
}

func linkKeys(chain *history.Chain) []history.Key {
	keys := []history.Key{history.MintKey()}
	for _, denom := range chain.Denoms() {
		keys = append(keys, history.SupplyKey(denom))
	}
	for _, client := range chain.Clients {
		keys = append(keys, client.Key())
	}
	for _, connection := range chain.Connections {
		keys = append(keys, connection.Key())
	}
	for _, channel := range chain.Channels {
		keys = append(keys, channel.Key())
	}
	return keys
}

// balanceKeys picks accounts from all over the population, and more of those that the load favours.
// Under a varied load it asks about both denominations, and about as many of the first-time recipients.
func balanceKeys(dir string, manifest *record.Manifest) (keys []history.Key, err error) {
	people, err := populationOf(dir, manifest)
	if err != nil {
		return nil, err
	}
	for i := range min(sampleAccounts/2, people.Accounts) {
		accounts := [][]byte{people.Address(i), people.Address((i + 1) * (people.Accounts - 1) / (sampleAccounts / 2))}
		denoms := []string{manifest.Chain.Denom}
		if second := manifest.Chain.SecondDenom; second != "" {
			accounts, denoms = append(accounts, varied.Newcomer(people.Seed, i), varied.Newcomer(people.Seed, sampleAccounts*(i+1))), append(denoms, second)
		}
		for _, account := range accounts {
			for _, denom := range denoms {
				keys = append(keys, history.BalanceKey(account, denom))
			}
		}
	}
	return keys, nil
}

func populationOf(dir string, manifest *record.Manifest) (population.Population, error) {
	if d := manifest.Daemon; d != nil {
		return population.Population{Seed: uint64(d.KeySeed), Accounts: d.Users}, nil
	}
	var genesis struct {
		AppState struct{ Population population.Population } `json:"app_state"`
	}
	file, err := record.ReadGenesis(dir, manifest.Chain.ID)
	if err == nil {
		err = json.Unmarshal(file, &genesis)
	}
	if err != nil {
		err = fmt.Errorf("reading the genesis of %s: %w", manifest.Chain.ID, err)
	}
	return genesis.AppState.Population, err
}

// crossingHeights lists both sides of each handoff and of other changes of the set, and heights in
// between, such as a relayer probes when it searches for a path.
func crossingHeights(run *history.Run) (heights []int64) {
	changes := spread(run.Main.Changes(), sampleHeights)
	for _, leg := range run.Handoffs() {
		changes = append(changes, leg.Handoff)
	}
	for _, block := range changes {
		heights = append(heights, block.Height, block.Height+1)
	}
	for _, block := range spread(run.Main.Blocks, sampleHeights) {
		heights = append(heights, block.Height)
	}
	slices.Sort(heights)
	return slices.Compact(heights)
}

func prunedHeights(run *history.Run) (heights []int64) {
	newest := audit.PrunedBy(run)
	for _, leg := range run.Handoffs() {
		if leg.Handoff.Height < newest {
			heights = append(heights, leg.Handoff.Height)
		}
	}
	if newest >= run.Main.First {
		heights = append(heights, newest)
	}
	return heights
}

func keptHeights(run *history.Run) map[string][]int64 {
	heights := map[string][]int64{}
	for node := range run.Statuses {
		heights[node] = spread(run.MustKeep(node, run.End()), min(4, max(1, sampleKept/len(run.Statuses))))
	}
	return heights
}

// lastCalls is the height of the last call, if there was any: of all such blocks, the most nodes have that one.
func lastCalls(run *history.Run) []int64 {
	var last int64
	for _, contract := range run.Contracts {
		if calls := contract.Calls; len(calls) > 0 {
			last = max(last, calls[len(calls)-1].Height)
		}
	}
	return slices.DeleteFunc([]int64{last}, func(height int64) bool { return height == 0 })
}

func savedTxs(run *history.Run) (hashes []record.Hash) {
	for _, e := range run.Saved {
		if e.Chain == run.Main.ID {
			hashes = append(hashes, e.Saved.Tx)
		}
	}
	return spread(hashes, sampleTxs)
}

// spread picks at most n items, evenly, starting with the first.
func spread[T any](items []T, n int) (picked []T) {
	n = min(n, len(items))
	for i := range n {
		picked = append(picked, items[i*len(items)/n])
	}
	return picked
}
