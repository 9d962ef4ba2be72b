package results

import (
	"encoding/base64"
	"encoding/json"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
)

// spell appends the results as JSON, without reflection. Every wallet's wait includes the time that this takes.
func (t txs) spell(text []byte) []byte {
	if t == nil {
		return append(text, "null"...)
	}
	return spellList(text, t, spellTx)
}

func spellTx(text []byte, r *abci.ExecTxResult) []byte {
	text = strconv.AppendUint(append(text, `{"code":`...), uint64(r.GetCode()), 10)
	text = spellBytes(append(text, `,"data":`...), r.GetData())
	text = spellString(append(text, `,"log":`...), r.GetLog())
	text = spellString(append(text, `,"info":`...), r.GetInfo())
	text = strconv.AppendInt(append(text, `,"gas_wanted":"`...), r.GetGasWanted(), 10)
	text = strconv.AppendInt(append(text, `","gas_used":"`...), r.GetGasUsed(), 10)
	text = spellList(append(text, `","events":`...), r.GetEvents(), spellEvent)
	return append(spellString(append(text, `,"codespace":`...), r.GetCodespace()), '}')
}

func spellEvent(text []byte, e abci.Event) []byte {
	text = spellString(append(text, `{"type":`...), e.Type)
	return append(spellList(append(text, `,"attributes":`...), e.Attributes, spellAttribute), '}')
}

func spellAttribute(text []byte, a abci.EventAttribute) []byte {
	text = spellString(append(text, `{"key":`...), a.Key)
	text = spellString(append(text, `,"value":`...), a.Value)
	return append(strconv.AppendBool(append(text, `,"index":`...), a.Index), '}')
}

func spellList[T any](text []byte, items []T, spell func([]byte, T) []byte) []byte {
	text = append(text, '[')
	for i, item := range items {
		if i > 0 {
			text = append(text, ',')
		}
		text = spell(text, item)
	}
	return append(text, ']')
}

func spellBytes(text, b []byte) []byte {
	if b == nil {
		return append(text, "null"...)
	}
	return append(base64.StdEncoding.AppendEncode(append(text, '"'), b), '"')
}

// needsEscape is 1 for each byte that encoding/json may not copy as it is.
var needsEscape = func() (table [256]byte) {
	for c := range table {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			table[c] = 1
		}
	}
	return table
}()

// spellString leaves all escaping to encoding/json.
func spellString[S string | []byte](text []byte, s S) []byte {
	var escapes byte
	unseen := s
	for ; len(unseen) >= 4; unseen = unseen[4:] {
		escapes |= needsEscape[unseen[0]] | needsEscape[unseen[1]] | needsEscape[unseen[2]] | needsEscape[unseen[3]]
	}
	for i := range len(unseen) {
		escapes |= needsEscape[unseen[i]]
	}
	if escapes != 0 {
		escaped, _ := json.Marshal(string(s)) // no string fails
		return append(text, escaped...)
	}
	return append(append(append(text, '"'), s...), '"')
}
