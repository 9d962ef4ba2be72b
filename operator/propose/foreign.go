package propose

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// Terms are foreign if they are for a source that a chain has written itself. This tool cannot decode those,
// so it reads and writes the rest of their plan around a stand-in.
var standIn = &types.StakingTerms{}

// ForeignTerms checks the JSON of such terms, and returns their type.
func ForeignTerms(text []byte) (typeURL string, _ error) {
	typeURL, err := typeOf(text)
	switch {
	case err != nil:
		return "", err
	case typeURL == "":
		return "", errors.New(`it has no "@type"`)
	case isKnown(typeURL):
		return "", fmt.Errorf("%s has flags of its own, which --help lists", typeURL)
	}
	return typeURL, nil
}

func typeOf(raw json.RawMessage) (string, error) {
	var head struct {
		Type string `json:"@type"`
	}
	err := json.Unmarshal(raw, &head)
	return head.Type, err
}

// withTerms replaces those in the JSON of a MsgPlan.
func withTerms(raw, terms json.RawMessage) (_ json.RawMessage, err error) {
	var msg, plan map[string]json.RawMessage
	if err := json.Unmarshal(raw, &msg); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(msg["plan"], &plan); err != nil {
		return nil, err
	}
	plan["source"] = terms
	if msg["plan"], err = json.Marshal(plan); err != nil {
		return nil, err
	}
	return json.Marshal(msg)
}

// packPlan keeps only the type of foreign terms.
func packPlan(raw json.RawMessage) (*codectypes.Any, error) {
	var head struct {
		Plan struct{ Source json.RawMessage }
	}
	_ = json.Unmarshal(raw, &head) // the codec says better what is wrong
	packed := &codectypes.Any{}
	typeURL, _ := typeOf(head.Plan.Source)
	if !isForeign(typeURL) {
		return packed, messageCodec().UnmarshalJSON(raw, packed)
	}
	raw, err := withTerms(raw, fmt.Appendf(nil, `{"@type": %q}`, sdk.MsgTypeURL(standIn)))
	if err != nil {
		return nil, err
	}
	var msg sdk.Msg
	if err := messageCodec().UnmarshalInterfaceJSON(raw, &msg); err != nil {
		return nil, err
	}
	plan, plans := msg.(*types.MsgPlan)
	if !plans {
		return nil, errors.New(`it has more than one "@type"`)
	}
	plan.Plan.Source = &codectypes.Any{TypeUrl: typeURL}
	return codectypes.NewAnyWithValue(plan)
}

// isForeign is false for a misspelling of one of the library's own types.
func isForeign(typeURL string) bool {
	return typeURL != "" && !isKnown(typeURL) && !strings.HasPrefix(typeURL, "/changeover.")
}

// unpack puts the stand-in in the place of foreign terms, and returns those.
func unpack(packed *codectypes.Any) (msg sdk.Msg, foreign *codectypes.Any, err error) {
	plan := &types.MsgPlan{}
	switch {
	case packed.TypeUrl == sdk.MsgTypeURL(plan) && plan.Unmarshal(packed.Value) == nil && isForeign(plan.Plan.Source.GetTypeUrl()):
		foreign = plan.Plan.Source
		plan.Plan.Source, err = codectypes.NewAnyWithValue(standIn)
		return plan, foreign, err
	case isKnown(packed.TypeUrl):
		err = messageCodec().UnpackAny(packed, &msg)
	}
	return msg, nil, err
}
