package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"

	"changeover/audit/record"
	"changeover/audit/verify"
)

// A Key is a place in a chain's state.
type Key struct{ Store, Key string }

// Path is the ABCI path that reads the key.
func (k Key) Path() string { return "/store/" + k.Store + "/key" }

// An Answer is what a node said to a query.
type Answer struct {
	Source
	Path     string
	Data     []byte
	Latest   bool // it was asked for the newest state
	Response abci.ResponseQuery
	Err      error // why its proof is false, if it has one and it is
}

func (c *Chain) addAnswer(source Source, query *record.Query) error {
	answer := &Answer{Source: source, Path: query.Path, Data: query.Data, Latest: query.Latest}
	if err := answer.Response.Unmarshal(query.Response); err != nil {
		return fmt.Errorf("an answer that does not decode: %w", err)
	}
	if answer.Response.IsOK() {
		c.Answers = append(c.Answers, answer)
	}
	return nil
}

func (c *Chain) verifyAnswers() {
	slices.SortStableFunc(c.Answers, func(a, b *Answer) int { return cmp.Compare(a.Response.Height, b.Response.Height) })
	for _, answer := range c.Answers {
		store := strings.TrimSuffix(strings.TrimPrefix(answer.Path, "/store/"), "/key")
		root := c.RootAfter(answer.Response.Height)
		if answer.Response.ProofOps == nil || root == nil {
			continue
		}
		if answer.Err = verify.Answer(root, store, answer.Data, &answer.Response); answer.Err == nil {
			key := Key{store, string(answer.Data)}
			c.proven[key] = append(c.proven[key], answer)
		}
	}
}

// Proven lists the answers about a key whose proofs lead to a signed root, oldest first.
func (c *Chain) Proven(key Key) []*Answer { return c.proven[key] }

// LastProven returns the newest of those, or nil.
func (c *Chain) LastProven(key Key) *Answer {
	if answers := c.proven[key]; len(answers) > 0 {
		return answers[len(answers)-1]
	}
	return nil
}
