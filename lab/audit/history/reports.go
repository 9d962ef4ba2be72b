package history

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/lab/audit/verify"
)

// A doubleVote is evidence that came in a transaction. Only its votes count.
type doubleVote struct {
	evidence *cmttypes.DuplicateVoteEvidence
}

// Unmarshal reads a MsgDoubleVote.
func (d *doubleVote) Unmarshal(message []byte) (err error) {
	const evidence = 2
	var votes cmtproto.DuplicateVoteEvidence
	if err = votes.Unmarshal(bytesField(message, evidence)); err == nil {
		d.evidence, err = cmttypes.DuplicateVoteEvidenceFromProto(&votes)
	}
	return err
}

func reportsIn(txs []Tx) (accepted []*cmttypes.DuplicateVoteEvidence) {
	for _, tx := range txs {
		for _, message := range tx.Messages {
			if report, ok := message.Body.(*doubleVote); ok && tx.Code == 0 {
				accepted = append(accepted, report.evidence)
			}
		}
	}
	return accepted
}

// offendersOf lists those whom a block punishes: by its own evidence, and by the reports of the block before.
func (c *Chain) offendersOf(block *Block) (offenders []verify.Address) {
	if block.Body != nil {
		offenders = append(offenders, block.Body.Offenders...)
	}
	if last := c.Block(block.Height - 1); last != nil && last.Body != nil {
		for _, report := range last.Body.Reports {
			offenders = append(offenders, verify.Address(report.VoteA.ValidatorAddress))
		}
	}
	return offenders
}
