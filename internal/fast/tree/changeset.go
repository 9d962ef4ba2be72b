package tree

// A changeset takes the trees from one version to the next. Its edits are in the order they were made, which shapes the tree.
type changeset struct {
	version int64
	appHash []byte
	trees   []treeChange // by name
}

type treeChange struct {
	name  string
	fate  fate
	edits []byte
}

type fate int8

const (
	edited  fate = iota
	planted      // the edits start from an empty tree, even if one had this name
	felled
)

func (c changeset) encode() []byte {
	const numberBytes = 32
	size := numberBytes + len(c.appHash)
	for _, t := range c.trees {
		size += numberBytes + len(t.name) + len(t.edits)
	}
	b := appendField(appendNumber(make([]byte, 0, size), c.version), c.appHash)
	for _, t := range c.trees {
		b = appendField(appendNumber(appendField(b, t.name), int8(t.fate)), t.edits)
	}
	return b
}

func decodeChangeset(b []byte) (changeset, error) {
	d := decoder{rest: b}
	c := changeset{version: d.number(), appHash: d.field()}
	for previous := ""; d.more(); {
		t := treeChange{name: string(d.field()), fate: fate(d.upTo(int64(felled))), edits: d.field()}
		d.require(t.name > previous && len(c.trees) < maxTrees && (t.fate != felled || len(t.edits) == 0))
		c.trees, previous = append(c.trees, t), t.name
	}
	return c, d.end()
}

// CountEdits returns how many edits a peer's changeset has, as far as it is well formed. Each may take some hundred bytes to apply.
func CountEdits(encoded []byte) (count int) {
	c, _ := decodeChangeset(encoded)
	for _, t := range c.trees {
		_ = eachEdit(t.edits, func(_, _ []byte) error {
			count++
			return nil
		})
	}
	return count
}

// maxTrees bounds the work that a few bytes from a peer can cause. Chains have a few dozen.
const maxTrees = 1 << 12

// appendEdit records a Set, or with a nil value a Delete.
func appendEdit(b, key, value []byte) []byte {
	if b = appendField(b, key); value == nil {
		return append(b, 0)
	}
	return append(appendNumber(b, len(value)+1), value...)
}

func eachEdit(edits []byte, do func(key, value []byte) error) error {
	d := decoder{rest: edits}
	for d.more() {
		var value []byte
		key := d.field()
		if length := d.number(); length > 0 {
			value = d.take(length - 1)
		}
		if d.failed {
			break
		}
		if err := do(key, value); err != nil {
			return err
		}
	}
	return d.end()
}
