package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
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

func (c *Chain) digestAnswer(source Source, query *record.Query) (filing, error) {
	answer := &Answer{Source: source, Path: query.Path, Data: query.Data, Latest: query.Latest}
	if err := answer.Response.Unmarshal(query.Response); err != nil {
		return nil, fmt.Errorf("an answer that does not decode: %w", err)
	}
	return func() {
		if answer.Response.IsOK() {
			c.Answers = append(c.Answers, answer)
		} else {
			c.failedAnswers = append(c.failedAnswers, answer)
		}
	}, nil
}

func (a *Answer) key() Key {
	return Key{strings.TrimSuffix(strings.TrimPrefix(a.Path, "/store/"), "/key"), string(a.Data)}
}

func (c *Chain) verifyAnswers() {
	slices.SortStableFunc(c.Answers, func(a, b *Answer) int { return cmp.Compare(a.Response.Height, b.Response.Height) })
	provable := slices.DeleteFunc(slices.Clone(c.Answers), func(a *Answer) bool {
		return a.Response.ProofOps == nil || c.RootAfter(a.Response.Height) == nil
	})
	inParallel(slices.Values(provable), func(a *Answer) {
		a.Err = verify.Answer(c.RootAfter(a.Response.Height), a.key().Store, a.Data, &a.Response)
	})
	for _, answer := range provable {
		if answer.Err == nil {
			c.proven[answer.key()] = append(c.proven[answer.key()], answer)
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
