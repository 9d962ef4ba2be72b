package courier

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/textfile"
)

// tableEdit is what is to change in one chain's table.
type tableEdit struct {
	clients []string   // to add
	trust   Checkpoint // to set, unless it is empty
	prefix  string     // likewise
}

func (e *tableEdit) addClient(to ChainConfig, id string) {
	if !slices.Contains(to.Clients, id) && !slices.Contains(e.clients, id) {
		e.clients = append(e.clients, id)
	}
}

// editFile takes an edit for each of [Config.chains]. It replaces the file only if the new text says what the old did, and the edits.
func editFile(path string, text []byte, edits []tableEdit) error {
	var wanted, got Config
	if err := toml.Unmarshal(text, &wanted); err != nil {
		return explainTOML(text, err)
	}
	tables, edited := findTables(text), text
	var splices []splice
	for i, chain := range wanted.chains() {
		name := "chain"
		if chain == &wanted.Provider {
			name = "provider"
		} else if i > 0 {
			name = "link"
		}
		if len(tables[name]) == 0 {
			return fmt.Errorf("%s is unchanged: write each chain under a heading of its own, such as [chain] or [[link]], and run this again", path)
		}
		splices = append(splices, tables[name][0].splices(text, edits[i])...)
		tables[name] = tables[name][1:]
		chain.Clients, chain.Trust = append(chain.Clients, edits[i].clients...), cmp.Or(edits[i].trust, chain.Trust)
		chain.Prefix = cmp.Or(edits[i].prefix, chain.Prefix)
	}
	slices.SortStableFunc(splices, func(a, b splice) int { return a.from - b.from })
	for _, s := range slices.Backward(splices) {
		edited = slices.Concat(edited[:s.from], []byte(s.text), edited[s.to:])
	}
	if _, err := parseConfig(path, edited); err != nil || toml.Unmarshal(edited, &got) != nil || !reflect.DeepEqual(wanted, got) {
		return errors.Join(fmt.Errorf("%s is unchanged, since it could not be edited safely: add the `clients` above by hand", path), err)
	}
	if now, err := textfile.Read(path); err != nil || !bytes.Equal(now, text) {
		return errors.Join(fmt.Errorf("%s was changed meanwhile, so nothing was written: run this again", path), err)
	}
	return durable.Replace(path, edited)
}

type splice struct {
	from, to int
	text     string
}

// table is where things are in a table's text. Zero is nowhere.
type table struct {
	lineEnd    int // of its id, or else of its heading
	clientsEnd int // of the last entry, or of the bracket that opens an empty list
	hasClients bool
	values     map[string]splice // of the settings that are replaced whole
}

func findTables(text []byte) map[string][]*table {
	end := func(n *unstable.Node) int { return int(n.Raw.Offset + n.Raw.Length) }
	lineEnd := func(from int) int {
		if i := bytes.IndexAny(text[from:], "\r\n"); i >= 0 {
			return from + i
		}
		return len(text)
	}
	tables, current := map[string][]*table{}, &table{values: map[string]splice{}}
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		expression := parser.Expression()
		keys := expression.Key()
		keys.Next()
		key := keys.Node()
		switch name := strings.ToLower(string(key.Data)); {
		case expression.Kind != unstable.KeyValue:
			current = &table{lineEnd: lineEnd(end(key)), values: map[string]splice{}}
			tables[name] = append(tables[name], current)
		case name == "id":
			current.lineEnd = lineEnd(end(expression.Value()))
		case name == "trust" || name == "prefix":
			current.values[name] = splice{from: int(expression.Value().Raw.Offset), to: end(expression.Value())}
		case name == "clients":
			current.clientsEnd = end(key) + bytes.IndexByte(text[end(key):], '[') + 1
			for entries := expression.Value().Children(); entries.Next(); {
				current.clientsEnd, current.hasClients = end(entries.Node()), true
			}
		}
	}
	return tables
}

func (t *table) splices(text []byte, edit tableEdit) (splices []splice) {
	newline := "\n"
	if bytes.Contains(text, []byte("\r\n")) {
		newline = "\r\n"
	}
	insert := func(at int, text string) { splices = append(splices, splice{at, at, text}) }
	switch list := `"` + strings.Join(edit.clients, `", "`) + `"`; {
	case len(edit.clients) == 0:
	case t.hasClients:
		insert(t.clientsEnd, ", "+list)
	case t.clientsEnd > 0:
		insert(t.clientsEnd, list)
	default:
		insert(t.lineEnd, newline+"clients = ["+list+"]")
	}
	set := func(name, value string) {
		switch was, present := t.values[name]; {
		case value == "":
		case present:
			splices = append(splices, splice{was.from, was.to, strconv.Quote(value)})
		default:
			insert(t.lineEnd, newline+name+" = "+strconv.Quote(value))
		}
	}
	set("trust", string(edit.trust))
	set("prefix", edit.prefix)
	return splices
}
