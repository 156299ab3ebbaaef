package frontier

import (
	"cmp"
	"slices"
)

// CompareSpans orders spans by partition and log. In a log it puts one before those that start later, and those that it contains.
func CompareSpans(a, b Span) int {
	if a.Log != b.Log {
		return cmp.Or(cmp.Compare(a.Log.Partition, b.Log.Partition), CompareLogs(a.Log, b.Log))
	}
	return cmp.Or(cmp.Compare(a.Range.From, b.Range.From), cmp.Compare(b.Range.To, a.Range.To))
}

// Union sorts spans, and returns their positions in as few as can hold them.
func Union(spans []Span) (out []Span) {
	slices.SortFunc(spans, CompareSpans)
	for _, s := range spans {
		if last := len(out) - 1; last >= 0 && out[last].Log == s.Log && s.Range.From <= out[last].Range.To {
			out[last].Range.To = max(out[last].Range.To, s.Range.To)
		} else {
			out = append(out, s)
		}
	}
	return out
}
