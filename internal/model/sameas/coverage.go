package sameas

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// A Coverage tells totals how to count a part, a whole, or an id whose link is not agreed. Its attributes are folded.
type Coverage struct {
	_         struct{} `cbor:",toarray"`
	Own       []string // those on which it has a verdict of its own, and not only a relative's hazard
	InParts   []string // those on which its parts have one, or an id that a suspension keeps from it, and that is counted instead
	HomeOnly  bool     // some of those are
	Hazards   []string // those on which its own is a hazard, and that of no part is
	Unsettled []string // those on which it may be one thing with another id
}

// Counts reports whether the thing is counted by a question about some attributes, or for none about all.
// A whole is counted if none of its parts is, or for a hazard that none of them has. Any thing with no Coverage is.
func (c *Coverage) Counts(asked []string) bool {
	isAsked := func(attribute string) bool { return len(asked) == 0 || slices.Contains(asked, attribute) }
	return c == nil || slices.ContainsFunc(c.Own, isAsked) && !slices.ContainsFunc(c.InParts, isAsked) || slices.ContainsFunc(c.Hazards, isAsked)
}

// Owns reports whether the thing's value of an attribute is its own. To be added to a sum, it must not be one that its parts have too.
func (c *Coverage) Owns(attribute string, summed bool) bool {
	return c == nil || slices.Contains(c.Own, record.Fold(attribute)) && (!summed || !slices.Contains(c.InParts, record.Fold(attribute)))
}

// Settles reports whether the thing's fact on an attribute may be counted as settled.
func (c *Coverage) Settles(attribute string) bool {
	return c == nil || !slices.Contains(c.Unsettled, record.Fold(attribute))
}
