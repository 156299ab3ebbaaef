package frontier

import (
	"slices"
	"sort"
)

// A Range is the positions from From up to, but not including, To.
type Range struct {
	_        struct{} `cbor:",toarray"`
	From, To uint64
}

// Len returns the number of positions, which is zero if the range is empty.
func (r Range) Len() int { return int(max(r.To, r.From) - r.From) }

// Within returns the part of r that is in s.
func (r Range) Within(s Range) Range { return Range{From: max(r.From, s.From), To: min(r.To, s.To)} }

// Contains reports whether all of s is in r.
func (r Range) Contains(s Range) bool { return r.From <= s.From && s.To <= r.To }

// Ranges is a set of positions: sorted ranges that do not touch. Its methods
// never change it, so it may be shared.
type Ranges []Range

// Plus returns the set with r added.
func (rs Ranges) Plus(r Range) Ranges {
	i := sort.Search(len(rs), func(i int) bool { return rs[i].To >= r.From })
	j := sort.Search(len(rs), func(j int) bool { return rs[j].From > r.To })
	if i < j {
		r = Range{From: min(r.From, rs[i].From), To: max(r.To, rs[j-1].To)}
	}
	return slices.Concat(rs[:i], Ranges{r}, rs[j:])
}

// Minus returns the set with r taken out.
func (rs Ranges) Minus(r Range) (out Ranges) {
	for _, have := range rs {
		out = append(out, Ranges{r}.Lacks(have)...)
	}
	return out
}

// Lacks returns the parts of r that are not in the set.
func (rs Ranges) Lacks(r Range) (out Ranges) {
	i := sort.Search(len(rs), func(i int) bool { return rs[i].To > r.From })
	for ; i < len(rs) && rs[i].From < r.To; i++ {
		if r.From < rs[i].From {
			out = append(out, Range{From: r.From, To: rs[i].From})
		}
		r.From = rs[i].To
	}
	if r.From < r.To {
		out = append(out, r)
	}
	return out
}

// Missing returns how many positions of r are not in the set.
func (rs Ranges) Missing(r Range) int {
	n := r.Len()
	for i := len(rs) - 1; i >= 0 && rs[i].To > r.From; i-- {
		n -= rs[i].Within(r).Len()
	}
	return n
}

// Spans returns the set as spans of a log.
func (rs Ranges) Spans(log Log) []Span {
	spans := make([]Span, len(rs))
	for i, r := range rs {
		spans[i] = Span{Log: log, Range: r}
	}
	return spans
}
