package txindex

import "slices"

// spans are the whole stretches of an index below its latest gap, such as a repair or a skip leaves.
type spans []Span

// without returns a copy, less some blocks.
func (s spans) without(gone Span) (left spans) {
	for _, span := range s {
		for _, part := range []Span{span.within(Span{1, gone.First - 1}), span.within(Span{gone.Last + 1, Unbounded})} {
			left = left.with(part)
		}
	}
	return left
}

// index is that of the span with a height, or -1.
func (s spans) index(height int64) int {
	return slices.IndexFunc(s, func(span Span) bool { return span.Has(height) })
}

// with leaves s as it is, since views share it.
func (s spans) with(more Span) spans {
	if more.isEmpty() {
		return s
	}
	return append(slices.Clip(s), more)
}

// mostProbed is how many blocks below a hole in CometBFT's index one search may have looked up, one by one.
const mostProbed = 10_000

// holds reports whether the index has all of some blocks below its latest gap.
func (x *Log) holds(v view, blocks Span, p Plan) bool {
	known := v.earlier.without(Span{1, x.kv.reach()}).with(x.kv.span()) // a search reads CometBFT's index as far as that goes
	for height := blocks.Last; height >= blocks.First; height-- {
		if i := known.index(height); i >= 0 {
			height = known[i].First
		} else if height > x.kv.reach() || height-blocks.First >= mostProbed || !x.kv.begun(height) || !p.ofBlocks() && !x.kv.filed(height) {
			return false
		}
	}
	return blocks.First >= x.config.InitialHeight
}
