package frontier

import "slices"

// Of returns the frontier that holds exactly some spans of one partition.
func Of(lists ...[]Span) (f Frontier) {
	spans := slices.Concat(lists...)
	slices.SortStableFunc(spans, func(a, b Span) int { return CompareLogs(a.Log, b.Log) })
	for len(spans) > 0 {
		log, held := spans[0].Log, Ranges{spans[0].Range}
		for spans = spans[1:]; len(spans) > 0 && spans[0].Log == log; spans = spans[1:] {
			held = held.Plus(spans[0].Range)
		}
		f = append(f, NewEntry(log, held))
	}
	return f
}

// Plus returns the frontier with some spans of its partition added.
func (f Frontier) Plus(spans ...Span) Frontier {
	f = slices.Clone(f)
	for _, span := range spans {
		f = f.with(span)
	}
	return f
}

// with adds a span in place.
func (f Frontier) with(span Span) Frontier {
	i, found := f.search(span.Log)
	if !found {
		f = slices.Insert(f, i, Entry{Log: span.Log})
	}
	f[i] = NewEntry(f[i].Log, f[i].Held.Plus(span.Range))
	return f
}

// Spans returns all that is held.
func (f Frontier) Spans() []Span { return f.Minus(nil) }

// Lacks returns the parts of some spans that are not held.
func (f Frontier) Lacks(spans ...Span) (out []Span) {
	for _, span := range spans {
		out = append(out, f.Held(span.Log).Lacks(span.Range).Spans(span.Log)...)
	}
	return out
}

// Divide splits a span at the ends of others.
func (s Span) Divide(by []Span) (parts []Span) {
	edges := []uint64{s.Range.To}
	for _, other := range by {
		if other.Log == s.Log {
			edges = append(edges, other.Range.From, other.Range.To)
		}
	}
	slices.Sort(edges)
	for _, edge := range edges {
		if s.Range.From < edge && edge <= s.Range.To {
			parts, s.Range.From = append(parts, Span{Log: s.Log, Range: Range{From: s.Range.From, To: edge}}), edge
		}
	}
	return parts
}
