package history

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// MaxReplayBytes is the largest state that the audit replays unasked.
const MaxReplayBytes = 1 << 30

// A Body is what the audit needs of a block's transactions and results. Of a plain payment that is
// a hash and a code, so that millions fit in memory.
type Body struct {
	Source
	Txs         []Tx
	Events      []abci.Event     // the block's own, as far as they concern IBC
	Swaps       bool             // the chain says that this block is H
	Arms        bool             // or that it arms the gate
	Offenders   []verify.Address // against whom it holds evidence
	Evidence    cmttypes.EvidenceList
	Reports     []*cmttypes.DuplicateVoteEvidence // which the chain accepted in transactions
	LastCommit  *Commit                           // nil in the first block
	Signers     []Signer                          // the last commit's places, in order
	Supply      []SupplyChange
	Ledger      Ledger
	ResultsHash []byte
	EventsHash  [sha256.Size]byte
	Raw         []byte // the whole block, if it is to be replayed
}

// A Signer is one place in a commit. That of an absent validator is zero.
type Signer struct {
	Address verify.Address
	Time    time.Time
}

// A Tx is a transaction in a block.
type Tx struct {
	Hash     record.Hash
	Code     uint32
	Messages []Message // those that the audit reads
}

// A SupplyChange is coins that a module minted or burned.
type SupplyChange struct {
	By     string
	Coins  sdk.Coins
	Burned bool
}

func (c *Chain) digestBlock(source Source, kept *record.Block) (filing, error) {
	var raw cmtproto.Block
	var results abci.ResponseFinalizeBlock
	if err := raw.Unmarshal(kept.Block); err != nil {
		return nil, fmt.Errorf("a block that does not decode: %w", err)
	}
	// This ties the transactions, the evidence and the last commit to the header's hashes.
	block, err := cmttypes.BlockFromProto(&raw)
	if err != nil {
		return nil, fmt.Errorf("block %d, which does not match its header: %w", raw.Header.Height, err)
	}
	if err := results.Unmarshal(kept.Results); err != nil || len(results.TxResults) != len(block.Txs) {
		return nil, fmt.Errorf("block %d without a result for each transaction", block.Height)
	}
	body := newBody(source, block, &results)
	if c == c.run.Main && c.run.Manifest.Sample != nil {
		body.Ledger = newLedger(c.run.sampled, block.Txs, &results)
	}
	if c == c.run.Main && c.run.Replayable {
		body.Raw = kept.Block
	}
	claim := newClaim(block.Header)
	var lastCommit *Commit
	if block.Height > c.First {
		lastCommit = newCommit(raw.LastCommit)
	}
	return func() {
		claim = c.addClaim(claim, source)
		claim.Bodies = append(claim.Bodies, body)
		if lastCommit != nil {
			body.LastCommit = c.addCommit(lastCommit, source)
		}
		c.addEvidence(body.Evidence)
		for _, report := range body.Reports {
			c.addVotes(report.VoteA.ToProto(), report.VoteB.ToProto())
		}
		c.run.hearRelayers(body)
	}, nil
}

func (c *Chain) addEvidence(list cmttypes.EvidenceList) {
	for _, evidence := range list {
		switch evidence := evidence.(type) {
		case *cmttypes.DuplicateVoteEvidence:
			c.addVotes(evidence.VoteA.ToProto(), evidence.VoteB.ToProto())
		case *cmttypes.LightClientAttackEvidence:
			if signed, err := digestSigned(evidence.ConflictingBlock.SignedHeader.ToProto()); err == nil {
				_, _, _ = c.addSigned(signed) // malformed, it shows nothing
			}
		}
	}
}

func newBody(source Source, block *cmttypes.Block, results *abci.ResponseFinalizeBlock) *Body {
	body := &Body{
		Source:      source,
		Events:      slices.DeleteFunc(slices.Clone(results.Events), func(e abci.Event) bool { return !concernsIBC(e) }),
		Swaps:       slices.ContainsFunc(results.Events, announces("PHASE_COMMITTED")),
		Arms:        slices.ContainsFunc(results.Events, announces("PHASE_ARMED")),
		Evidence:    block.Evidence.Evidence,
		Signers:     signersOf(block.LastCommit),
		ResultsHash: cmttypes.NewResults(results.TxResults).Hash(),
		EventsHash:  HashEvents(results),
	}
	for i, tx := range block.Txs {
		result := results.TxResults[i]
		body.Txs = append(body.Txs, Tx{Hash: record.HashOf(tx), Code: result.Code, Messages: readMessages(tx, result)})
	}
	body.Reports = reportsIn(body.Txs)
	for _, offence := range block.Evidence.Evidence.ToABCI() {
		if address := offence.Validator.Address; len(address) == len(verify.Address{}) {
			body.Offenders = append(body.Offenders, verify.Address(address))
		}
	}
	for event := range allEvents(results) {
		if event.Type != "coinbase" && event.Type != "burn" {
			continue
		}
		coins, _ := sdk.ParseCoinsNormalized(Attribute(event, "amount")) // if malformed, the supply will not add up
		by := Attribute(event, "minter") + Attribute(event, "burner")
		body.Supply = append(body.Supply, SupplyChange{By: by, Coins: coins, Burned: event.Type == "burn"})
	}
	return body
}

func signersOf(commit *cmttypes.Commit) []Signer {
	signers := make([]Signer, len(commit.Signatures))
	for i, signature := range commit.Signatures {
		copy(signers[i].Address[:], signature.ValidatorAddress)
		signers[i].Time = signature.Timestamp
	}
	return signers
}

// HashEvents sums up a block's events, which no header covers.
func HashEvents(results *abci.ResponseFinalizeBlock) [sha256.Size]byte {
	var text []byte
	for event := range allEvents(results) {
		text = append(append(text, event.Type...), 0)
		for _, attribute := range event.Attributes {
			text = append(append(text, attribute.Key...), 0)
			text = append(append(text, attribute.Value...), 0)
		}
	}
	return sha256.Sum256(text)
}

func allEvents(results *abci.ResponseFinalizeBlock) iter.Seq[abci.Event] {
	lists := [][]abci.Event{results.Events}
	for _, result := range results.TxResults {
		lists = append(lists, result.Events)
	}
	return slices.Values(slices.Concat(lists...))
}

func concernsIBC(event abci.Event) bool {
	return event.Type == "send_packet" || event.Type == "create_client" || strings.HasPrefix(event.Type, "channel_") || strings.HasPrefix(event.Type, "connection_open_")
}

func announces(phase string) func(abci.Event) bool {
	return func(event abci.Event) bool {
		return event.Type == "changeover.v1.EventPhase" && Attribute(event, "phase") == `"`+phase+`"`
	}
}

// Attribute returns the value of an event's attribute, or "".
func Attribute(event abci.Event, key string) string {
	for _, attribute := range event.Attributes {
		if attribute.Key == key {
			return attribute.Value
		}
	}
	return ""
}

// Messages yields what took effect on a chain, in order, each with its block. A block's own events
// come as messages with no body.
func (c *Chain) Messages() iter.Seq2[*Block, Message] {
	return func(yield func(*Block, Message) bool) {
		for _, block := range c.Blocks {
			if block.Body == nil {
				continue
			}
			for _, message := range block.Body.messages() {
				if !yield(block, message) {
					return
				}
			}
		}
	}
}

func (b *Body) messages() []Message {
	var begin, end Message
	for _, event := range b.Events {
		if Attribute(event, "mode") == "EndBlock" {
			end.Events = append(end.Events, event)
		} else {
			begin.Events = append(begin.Events, event)
		}
	}
	messages := []Message{begin}
	for _, tx := range b.Txs {
		if tx.Code == abci.CodeTypeOK {
			messages = append(messages, tx.Messages...)
		}
	}
	return append(messages, end)
}
