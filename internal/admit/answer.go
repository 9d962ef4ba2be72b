// Package admit stands between an RPC server and whoever asks it: the node, join and the operator's tools.
//
// CometBFT checks much of a value only as it reads it from protobuf, and panics later if the value came by JSON and is
// one that protobuf would have refused. Its client also reads an answer whole, however long and however slow.
// What a client from [Dial] returns is of bounded size, and safe to hash and to verify. It is not yet known to be true.
package admit

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto/encoding"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// anyAnswerBytes is for answers that hold transactions or events.
	anyAnswerBytes = 128 << 20
	// bytesPerValue bounds how many values an answer may have, since each takes far more memory than the text "{},".
	bytesPerValue = 32
	// perPage is the most validators, or results of a search, that CometBFT's routes give.
	perPage = 100
	// maxTxResults is more than a block of the largest size has transactions that are signed.
	maxTxResults = 1 << 19
)

// EvidenceRoute is where a node of ours gives the evidence of a block that it may have pruned.
const EvidenceRoute = "changeover_evidence"

// rule is what is asked of the answers to one method.
type rule struct {
	maxBytes int
	check    func(result json.RawMessage) error
}

var rules = map[string]rule{
	HandoffRoute:       {12 << 20, as(handoff)},
	"commit":           {4 << 20, as(func(r *coretypes.ResultCommit) error { return SignedHeader(&r.SignedHeader) })},
	"header":           {64 << 10, as(func(r *coretypes.ResultHeader) error { return header(r.Header) })},
	"blockchain":       {256 << 10, as(blockMetas)},
	"validators":       {1 << 20, as(validators)},
	"block":            {anyAnswerBytes, as(block)},
	EvidenceRoute:      {anyAnswerBytes, as(evidence)},
	"consensus_params": {64 << 10, as(func(r *coretypes.ResultConsensusParams) error { return r.ConsensusParams.ValidateBasic() })},
	"status":           {64 << 10, as(anything[coretypes.ResultStatus])},
	"net_info":         {16 << 20, as(anything[coretypes.ResultNetInfo])},
	"genesis_chunked":  {32 << 20, as(anything[coretypes.ResultGenesisChunk])},
	"tx_search":        {anyAnswerBytes, fewResults},
	"block_search":     {anyAnswerBytes, fewResults},
	"block_results":    {anyAnswerBytes, fewResults},
}

func maxBytes(method string) int {
	if rule, ok := rules[method]; ok {
		return rule.maxBytes
	}
	return anyAnswerBytes
}

// Answer fails unless the text is a well-formed answer to a call of the method, which may be an error.
func Answer(method string, text []byte) (err error) {
	defer Recover(&err)
	rule, known := rules[method]
	switch {
	case len(text) > maxBytes(method), countValues(text) > maxBytes(method)/bytesPerValue:
		return errors.New("it is too large")
	case !known:
		return nil
	}
	var response rpctypes.RPCResponse
	if err := json.Unmarshal(text, &response); err != nil || response.Error != nil {
		return err
	}
	return rule.check(response.Result)
}

// countValues counts the commas that are not in a string. Those that are may be anybody's, as in a memo.
func countValues(text []byte) (count int) {
	for i, quoted := 0, false; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == ',' && !quoted:
			count++
		}
	}
	return count
}

// Recover is deferred by whatever works on a server's answer, so that a panic which nobody foresaw is that server's failure.
func Recover(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the answer caused a panic: %v", cause)
	}
}

// as reads a result just as CometBFT's client will.
func as[T any](check func(*T) error) func(json.RawMessage) error {
	return func(text json.RawMessage) error {
		var result T
		if err := cmtjson.Unmarshal(text, &result); err != nil {
			return err
		}
		return check(&result)
	}
}

func anything[T any](*T) error { return nil }

// fewResults counts them without reading them. Each takes hundreds of bytes to hold, however empty it is.
func fewResults(text json.RawMessage) error {
	var lists map[string]json.RawMessage // not a struct, whose fields would also match names that CometBFT's client ignores
	if err := json.Unmarshal(text, &lists); err != nil {
		return err
	}
	for name, most := range map[string]int{"txs": perPage, "blocks": perPage, "txs_results": maxTxResults} {
		var results []struct{}
		if list := lists[name]; list != nil && (json.Unmarshal(list, &results) != nil || len(results) > most) {
			return fmt.Errorf("%s is malformed, or too long", name)
		}
	}
	return nil
}

// SignedHeader fails unless the commit is of the header, and both would survive protobuf. It checks no signature.
func SignedHeader(signed *cmttypes.SignedHeader) error {
	if signed == nil {
		return errNoHeader
	}
	if err := errors.Join(header(signed.Header), commit(signed.Commit)); err != nil {
		return err
	}
	return signed.ValidateBasic(signed.ChainID)
}

var errNoHeader = errors.New("no block yet")

func header(h *cmttypes.Header) error {
	if h == nil {
		return errNoHeader
	}
	if len(h.Hash()) == 0 { // as when it names no validators, or its time is out of range
		return errors.New("a header has no hash")
	}
	return h.ValidateBasic()
}

func commit(c *cmttypes.Commit) error {
	if c == nil || len(c.Signatures) > cmttypes.MaxVotesCount {
		return errors.New("the commit is missing, or too long")
	}
	encoded := c.ToProto()
	if _, err := encoded.Marshal(); err != nil {
		return err
	}
	_, err := cmttypes.CommitFromProto(encoded)
	return err
}

func blockMetas(r *coretypes.ResultBlockchainInfo) error {
	for _, meta := range r.BlockMetas {
		if meta == nil { // a block that has just been pruned
			continue
		}
		if err := header(&meta.Header); err != nil {
			return err
		}
	}
	return nil
}

func block(r *coretypes.ResultBlock) error {
	if r.Block == nil {
		return errNoHeader
	}
	encoded, err := r.Block.ToProto()
	if err != nil {
		return err
	}
	if _, err := encoded.Marshal(); err != nil {
		return err
	}
	_, err = cmttypes.BlockFromProto(encoded)
	return errors.Join(err, header(&r.Block.Header))
}

func evidence(r *cmttypes.EvidenceData) error {
	encoded, err := r.ToProto()
	if err != nil {
		return err
	}
	if _, err := encoded.Marshal(); err != nil {
		return err
	}
	return new(cmttypes.EvidenceData).FromProto(encoded)
}

func validators(r *coretypes.ResultValidators) error {
	if len(r.Validators) > perPage {
		return errors.New("a page has too many validators")
	}
	return Validators(r.Validators)
}

// Validators fails if a set could not have these members. CometBFT panics when it compares a key with itself.
func Validators(members []*cmttypes.Validator) error {
	seen := map[string]bool{}
	for _, v := range members {
		if err := validator(v); err != nil {
			return err
		}
		key := string(v.PubKey.Bytes())
		if seen[key] {
			return errors.New("a validator is listed twice")
		}
		seen[key] = true
	}
	return nil
}

// validator fails if a set could not have this member. A key of the wrong length panics when it is asked for its address.
func validator(v *cmttypes.Validator) error {
	if v == nil || v.PubKey == nil {
		return errors.New("a validator has no valid key")
	}
	encoded, err := encoding.PubKeyToProto(v.PubKey)
	if err == nil {
		_, err = encoding.PubKeyFromProto(encoded)
	}
	switch {
	case err != nil:
		return errors.New("a validator has no valid key")
	case v.VotingPower <= 0 || v.VotingPower > cmttypes.MaxTotalVotingPower:
		return errors.New("voting power out of range")
	}
	return nil
}
