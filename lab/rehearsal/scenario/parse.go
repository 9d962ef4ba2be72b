package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/pelletier/go-toml/v2"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur/population"
)

// Parse reads a scenario from TOML text, with some keys changed by settings such as
// hub.epoch=600. It reports every mistake it finds, not only the first.
func Parse(text string, settings ...string) (Scenario, error) {
	text, err := override(text, settings)
	if err != nil {
		return Scenario{}, err
	}
	values, err := decode(text)
	if err != nil {
		return Scenario{}, err
	}

	file := newTable(values)
	s := Scenario{
		Source:    text,
		Name:      get(file, "name", "demo", asString),
		Seed:      get(file, "seed", 1, asInt64),
		Limit:     get(file, "limit", 0, positiveDuration),
		Trace:     get(file, "trace", true, asBool),
		Chain:     readChain(file.table("chain")),
		Hub:       readHub(file.table("hub")),
		Plan:      readPlan(file.table("plan")),
		Links:     readLinks(file.table("links")),
		Couriers:  readCouriers(file.table("couriers")),
		Relayers:  readRelayers(file),
		Strangers: readStrangers(file.table("strangers")),
		Gateway:   readGateway(file.table("gateway")),
		Load:      readLoad(file.table("load")),
		Expect:    get(file.table("expect"), "outcome", Switched, oneOf(Switched, Waiting, Stalled)),
	}
	s.Follow = readFollow(file.table("follow"), s.Hub)
	for _, t := range file.tables("faults") {
		s.Faults = append(s.Faults, readFault(t))
	}
	if err := file.finish(); err != nil {
		return Scenario{}, err
	}
	if err := s.check(); err != nil {
		return Scenario{}, err
	}
	s.Chain.StateBytes = max(s.Chain.StateBytes, int64(s.Chain.Accounts)*population.AccountBytes)
	if s.Limit == 0 {
		s.Limit = s.defaultLimit()
	}
	return s, nil
}

func decode(text string) (map[string]any, error) {
	values := map[string]any{}
	err := toml.Unmarshal([]byte(text), &values)
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		return nil, fmt.Errorf("line %d: %w\n%s", line, err, syntax.String())
	}
	return values, err
}

func readChain(t *table) Chain {
	powers := readPowers(t, 4)
	return Chain{
		Validators:    len(powers),
		Powers:        powers,
		Accounts:      get(t, "accounts", 10_000, intBetween(2, 1<<31-1)),
		StateBytes:    get(t, "state", 20_000_000, asBytes),
		BlockTime:     get(t, "block_time", time.Second, positiveDuration),
		BlockBytes:    get(t, "block_bytes", 0, asBytes),
		Downtime:      get(t, "downtime", UsualDowntime, positiveDuration),
		KeepBlocks:    int64(get(t, "keep_blocks", 100, intBetween(0, 1<<31-1))),
		Inflation:     get(t, "inflation", 0, asShare),
		Node:          get(t, "node", Fast, oneOf(Standard, Fast, Mixed, Stock, AllKinds)),
		FullNode:      get(t, "full_node", false, asBool),
		Mempool:       get(t, "mempool", Pool, oneOf(Pool, StockMempool)),
		App:           get(t, "app", Larkspur, oneOf(Larkspur, Wasm)),
		StockNodes:    get(t, "stock_nodes", 0, asCount),
		Cores:         get(t, "cores", 0, asCount),
		Sentries:      get(t, "sentries", 0, asCount),
		StockSentries: get(t, "stock_sentries", false, asBool),
		Seeds:         get(t, "seeds", 0, asCount),
		Snapshots:     get(t, "snapshots", false, asBool),
		Archive:       get(t, "archive", true, asBool),

		GasPrice:       get(t, "gas_price", sdk.DecCoin{}, text(parseGasPrice)),
		VoteExtensions: get(t, "vote_extensions", false, asBool),
	}
}

// parseGasPrice refuses an exponent, which the SDK would take for part of the denomination.
func parseGasPrice(text string) (sdk.DecCoin, error) {
	price, err := ibcclient.ParseGasPrice(text)
	if err != nil {
		return price, err
	}
	return price, price.Validate()
}

func readHub(t *table) Hub {
	powers := readPowers(t, 5)
	return Hub{
		Validators: len(powers),
		Powers:     powers,
		Shared:     get(t, "shared", 0, asCount),
		Epoch:      int64(get(t, "epoch", defaultEpoch, intBetween(1, maxCount))),
		Churn:      get(t, "churn", 20*time.Second, asDuration),
	}
}

func readPlan(t *table) Plan {
	lap := get(t, "route", []Source{FromHub}, listOf(oneOf(FromHub, FromStaking, FromList, FromFollow)))
	return Plan{
		Route:     slices.Repeat(lap, get(t, "laps", 1, intBetween(1, maxCount))),
		Lists:     get(t, "lists", 0, asCount),
		Patience:  get(t, "patience", 2*time.Minute, asDuration),
		ShedAfter: get(t, "shed_after", 0, asDuration),
		Overlap:   get(t, "overlap", 0, asDuration),
	}
}

func readLinks(t *table) Links {
	chains := get(t, "chains", 2, asCount)
	return Links{
		Chains:         chains,
		Validators:     get(t, "validators", 1, intBetween(1, maxCount)),
		Ordered:        get(t, "ordered", min(1, chains), asCount),
		V2:             get(t, "v2", 0, asCount),
		PacketTimeout:  get(t, "packet_timeout", Range{2 * time.Minute, 2 * time.Minute}, text(parseRange)),
		TrustingPeriod: get(t, "trusting_period", 14*day, positiveDuration),
		TrustLevel:     get(t, "trust_level", Fraction{1, 3}, text(parseTrustLevel)),
		Watchers:       get(t, "watchers", 0, asCount),
	}
}

func readCouriers(t *table) Couriers {
	return Couriers{
		Count:  get(t, "count", 2, asCount),
		Links:  get(t, "links", true, asBool),
		Rescue: get(t, "rescue", false, asBool),
	}
}

func readStrangers(t *table) Crowd {
	return Crowd{
		Count:      get(t, "count", 0, asCount),
		Attacks:    get(t, "attacks", nil, listOf(asString)),
		FullVolume: get(t, "full_volume", false, asBool),
	}
}

func readRelayers(file *table) []RelayerGroup {
	tables := file.tables("relayers")
	if !file.has("relayers") {
		tables = []*table{newTable(nil)}
	}
	var groups []RelayerGroup
	for _, t := range tables {
		groups = append(groups, RelayerGroup{
			Count:  get(t, "count", 2, asCount),
			Style:  get(t, "style", Skip, oneOf(Bisect, Skip, Hermes)),
			Links:  get(t, "links", 1, asCount),
			Behind: int64(get(t, "behind", 0, intBetween(0, 1<<31-1))),

			TrustedNode: get(t, "trusted_node", false, asBool),
		})
	}
	return groups
}

func readGateway(t *table) Gateway {
	return Gateway{Eject: get(t, "eject", Close, oneOf(Close, Drain)), Lanes: get(t, "lanes", 0, intBetween(0, 10_000))}
}

func readLoad(t *table) Load {
	load := Load{
		Rate:       get(t, "rate", 50, numberUpTo(1e6)),
		Skew:       get(t, "skew", 1.1, numberUpTo(100)),
		CrossChain: get(t, "cross_chain", 0.1, numberUpTo(1)),
		Cold:       get(t, "cold", 0.02, numberUpTo(1)),
		Fixed:      get(t, "fixed", 0, numberUpTo(1)),
		Varied:     get(t, "varied", false, asBool),
		Before:     get(t, "before", 15*time.Second, asDuration),
		After:      get(t, "after", 30*time.Second, asDuration),
	}
	for _, message := range t.tables("messages") {
		load.Messages = append(load.Messages, Message{Share: get(message, "share", 0.1, numberUpTo(1)), JSON: get(message, "json", "", asString)})
	}
	if burst := t.table("burst"); t.has("burst") {
		load.Burst = Burst{
			Times: get(burst, "times", 2, numberUpTo(1000)),
			For:   get(burst, "for", 10*time.Second, positiveDuration),
			Every: get(burst, "every", 2*time.Minute, positiveDuration),
		}
	}
	if overload := t.table("overload"); t.has("overload") {
		load.readOverload(overload)
	}
	return load
}

// check finds what is wrong only in the light of another key.
func (s Scenario) check() error {
	var problems []error
	refuse := func(wrong bool, format string, args ...any) {
		if wrong {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	refuse(s.Hub.Shared > min(s.Chain.Validators, s.Hub.Validators),
		"hub.shared: %d is more than the %d validators of the smaller set", s.Hub.Shared, min(s.Chain.Validators, s.Hub.Validators))
	const headerAndATx, perSignature = 4_000, 128
	least := int64(headerAndATx + perSignature*max(s.Chain.Validators, s.Hub.Validators))
	refuse(s.Chain.BlockBytes != 0 && (s.Chain.BlockBytes < least || s.Chain.BlockBytes > cmttypes.MaxBlockSizeBytes),
		"chain.block_bytes: want %d to %d, got %d", least, cmttypes.MaxBlockSizeBytes, s.Chain.BlockBytes)
	refuse(s.Links.Ordered > s.Links.Chains,
		"links.ordered: %d is more than the %d linked chains", s.Links.Ordered, s.Links.Chains)
	refuse(s.Links.V2 > s.Links.Chains,
		"links.v2: %d is more than the %d linked chains", s.Links.V2, s.Links.Chains)
	refuse(s.Load.Burst.For > s.Load.Burst.Every,
		"load.burst: a burst of %s does not fit into every %s", s.Load.Burst.For, s.Load.Burst.Every)
	refuse(s.Load.Overload.Times > 0 && s.Load.Rate == 0, "load.overload: needs a load.rate, whose waits show when all is normal again")
	var templated float64
	for i, message := range s.Load.Messages {
		templated += message.Share
		refuse(message.JSON == "", "load.messages[%d].json: is missing", i+1)
	}
	refuse(templated > 1+1e-9, "load.messages: their shares add up to %g, which is more than all", templated)
	refuse(len(s.Plan.Route) == 0, "plan.route: names no handoff")
	refuse(s.Uses(Attack) && s.Strangers.Count == 0, "strangers.count: an attack needs at least one")
	refuse(s.Chain.StockSentries && s.Chain.Sentries == 0, "chain.stock_sentries: there are no sentries")
	for i, f := range s.Faults {
		refuse(s.Chain.StockSentries && f.Who.Group == Sentries && f.Do == Lie, "faults[%d].do: with chain.stock_sentries, a sentry cannot lie", i+1)
		refuse(f.Leg >= max(1, len(s.Plan.Route)), "faults[%d].handoff: %d is more than the route has", i+1, f.Leg+1)
	}
	s.checkFollow(refuse)
	return errors.Join(problems...)
}
