package report

import (
	"cmp"
	"slices"
	"time"

	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// Diagnosis is what it takes to see why a run went as it did, when the record
// is too large to bring home. Times are in seconds since the load began.
type Diagnosis struct {
	Roles    []RoleCost    `json:"roles"`
	Machines []MachineCost `json:"busiest_machines"`
	Chains   []ChainPace   `json:"chains"`
	Setbacks []Setback     `json:"setbacks"`
	Timeline []Slice       `json:"timeline"`
	Blocks   []BlockRow    `json:"blocks"`
	// LostRounds counts by reason, and each round once for every traced node of the chain that left it under load.
	LostRounds map[string]int `json:"lost_rounds"`
}

// ChainPace is how a chain's consensus fared under load.
type ChainPace struct {
	ID         string   `json:"id"`
	Blocks     int      `json:"blocks"`
	GapMedian  *float64 `json:"gap_median_s"`
	GapMax     *float64 `json:"gap_max_s"`
	LateRounds int      `json:"blocks_after_round_0"`
}

// A BlockRow is one block of the chain that changes hands.
type BlockRow struct {
	Height   int64    `json:"height"`
	At       *float64 `json:"at"`
	Gap      *float64 `json:"gap_s"`
	Round    int32    `json:"round"`
	Txs      int      `json:"txs"`
	Proposer string   `json:"proposer"`
	Signed   float64  `json:"signed"` // the share of power in its fullest commit
}

// A Slice is the payments that fell due in ten seconds.
type Slice struct {
	At      *float64 `json:"at"`
	Offered int      `json:"offered"`
	Refused int      `json:"refused"`
	Wait    *Wait    `json:"wait_s"`
}

// A Setback is one way in which attempts to send a transaction failed, with its numbers left out.
type Setback struct {
	Reason   string   `json:"reason"`
	Refused  bool     `json:"refused"` // or else there was no reply
	Attempts int      `json:"attempts"`
	First    *float64 `json:"first"`
	Last     *float64 `json:"last"`
}

func diagnosis(run *history.Run) Diagnosis {
	d := Diagnosis{Roles: roleCosts(run), Machines: busiestMachines(run), Setbacks: setbacks(run), Timeline: timeline(run), LostRounds: lostRounds(run)}
	for _, chain := range run.Chains {
		rows := blockRows(run, chain)
		if chain == run.Main {
			d.Blocks = rows
		}
		d.Chains = append(d.Chains, chainPace(chain, rows))
	}
	return d
}

// underLoad is empty if the load never began.
func underLoad(run *history.Run) history.Span {
	return history.Span{From: run.Marked(record.LoadBegan), To: history.Earliest(run.Marked(record.LoadEnded), run.End())}
}

// blockRows starts at the load or, for a run that never came to it, at genesis.
func blockRows(run *history.Run, chain *history.Chain) (rows []BlockRow) {
	began := run.Marked(record.LoadBegan)
	for _, block := range chain.Blocks[min(1, len(chain.Blocks)):] {
		if began.Before(history.Never) && block.Seen.Before(began) {
			continue
		}
		row := BlockRow{Height: block.Height, At: between(began, block.Seen), Gap: between(chain.SeenAt(block.Height-1), block.Seen)}
		if nodes := chain.NodesOf(verify.Address(block.ProposerAddress)); len(nodes) > 0 {
			row.Proposer = nodes[0]
		}
		if block.Body != nil {
			row.Txs = len(block.Body.Txs)
		}
		for _, commit := range chain.Heights[block.Height].Commits {
			signed := rounded(float64(block.Set.PowerOf(commit.Precommits.ForBlock)) / float64(block.Set.Total))
			if signed > row.Signed && slices.Equal(commit.BlockHash, block.Hash) {
				row.Signed, row.Round = signed, commit.Round
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func chainPace(chain *history.Chain, rows []BlockRow) ChainPace {
	pace := ChainPace{ID: chain.ID, Blocks: len(rows)}
	var gaps []time.Duration
	for _, row := range rows {
		gaps = append(gaps, chain.SeenAt(row.Height).Sub(chain.SeenAt(row.Height-1)))
		if row.Round > 0 {
			pace.LateRounds++
		}
	}
	pace.GapMedian, pace.GapMax = quantile(gaps, 0.5), quantile(gaps, 1)
	return pace
}

func lostRounds(run *history.Run) map[string]int {
	reasons, loaded := map[string]int{}, underLoad(run)
	for _, node := range run.Manifest.Nodes {
		if node.Chain != run.Main.ID {
			continue
		}
		for _, piece := range run.Traces[node.Name] {
			for mark := range trace.Marks(piece) {
				if mark.Kind == trace.LostRound && loaded.Holds(time.Unix(0, int64(mark.At))) {
					reasons[mark.Word()]++
				}
			}
		}
	}
	return reasons
}

func timeline(run *history.Run) (all []Slice) {
	const length = 10 * time.Second
	began := run.Marked(record.LoadBegan)
	rest := slices.DeleteFunc(slices.Clone(run.Payments), func(p *history.Payment) bool { return p.Kind == record.Probe })
	for len(rest) > 0 && began.Before(history.Never) {
		from := began.Add(rest[0].Due.Sub(began).Truncate(length))
		slice := Slice{At: between(began, from)}
		for slice.Offered < len(rest) && (slice.Offered == 0 || rest[slice.Offered].Due.Before(from.Add(length))) {
			if rest[slice.Offered].Refused {
				slice.Refused++
			}
			slice.Offered++
		}
		slice.Wait = waitIn(window{{To: history.Never}}, rest[:slice.Offered], run.Last)
		all, rest = append(all, slice), rest[slice.Offered:]
	}
	return all
}

func setbacks(run *history.Run) (all []Setback) {
	const shown = 20
	began := run.Marked(record.LoadBegan)
	for _, s := range run.Setbacks {
		all = append(all, Setback{s.Reason, s.Refused, s.Attempts, between(began, s.First), between(began, s.Last)})
	}
	slices.SortFunc(all, func(a, b Setback) int {
		return cmp.Or(cmp.Compare(b.Attempts, a.Attempts), cmp.Compare(a.Reason, b.Reason))
	})
	return all[:min(shown, len(all))]
}
