package main

import (
	"slices"
	"strings"
)

// checkMark: a fact is marked home-only if an input is. Otherwise it may be only for its place, or for its twin.
func (c *checker) checkMark(read *Read) {
	a := read.Answer
	rests := slices.ContainsFunc(a.Rows, func(row Row) bool { return row.HomeOnly })
	excused := func() bool {
		twin := twinOf(read.Thing)
		kept := slices.ContainsFunc(c.byThing[twin], func(r *Report) bool { return r.Attribute == read.Attribute && keptBy(r, read) })
		// What is kept at home can put a twin's doubt on a fact, or take off one that a shared report puts there. A hazard takes none.
		lifted := kept && a.Rank == 0 && !a.Hazard && slices.ContainsFunc(c.byThing[twin], func(r *Report) bool {
			return r.Attribute == read.Attribute && !r.HomeOnly && !r.Withdrawn && r.Value != a.Value && sentBy(r, read.End)
		})
		return a.Position != nil && c.movedAtHome(read, read.Thing) || lifted || slices.Contains(a.Reasons, "twin") && (kept || c.movedAtHome(read, twin))
	}
	c.expect(staysHome, a.HomeOnly == rests || a.HomeOnly && excused(), "%v is marked home-only: %v", read, a.HomeOnly)
}

// keptBy reports whether a read's network may have held a report as a home-only one.
func keptBy(r *Report, read *Read) bool {
	return r.HomeOnly && r.Network == read.Network && sentBy(r, read.End)
}

// movedAtHome reports whether a withdrawal that stayed at home may have taken back a place that its source shared.
func (c *checker) movedAtHome(read *Read, thing string) bool {
	return slices.ContainsFunc(c.byThing[thing], func(w *Report) bool {
		return w.Withdrawn && keptBy(w, read) && slices.ContainsFunc(c.byThing[thing], func(r *Report) bool {
			return r.Location != nil && r.Network == w.Network && r.Source == w.Source && r.Attribute == w.Attribute && sentBy(r, read.End)
		})
	})
}

// twinOf returns the other of thingNames that is spelt like a thing.
func twinOf(thing string) string {
	if bare, padded := strings.CutSuffix(thing, " "); padded {
		return bare
	} else if strings.HasPrefix(thing, "bridge/") {
		return thing + " "
	}
	if twin := strings.NewReplacer("e\u0301", "\u00e9", "\u00e9", "e\u0301").Replace(thing); twin != thing {
		return twin
	}
	return ""
}

// checkTwins: at rest, a fact is queued for its twin if only the twin shows a hazard, and never if it has no twin.
func (c *checker) checkTwins() {
	type held struct {
		network string
		Fact
	}
	final := map[held]*Read{}
	for _, read := range c.Reads {
		if read.Final && read.Kind == fact && len(read.Answer.Rows) > 0 {
			final[held{read.Network, Fact{read.Thing, read.Attribute}}] = read
		}
	}
	for at, read := range final {
		at.Thing = twinOf(at.Thing)
		a, queued := read.Answer, slices.Contains(read.Answer.Reasons, "twin")
		if twin := final[at]; twin != nil && twin.Answer.Hazard && !a.Hazard {
			c.expect(escalated, queued && a.Rank > 0 && !a.Clear, "%v is in no queue for its twin's hazard", read)
		} else if queued {
			c.expect(escalated, len(c.byThing[at.Thing]) > 0, "%v is queued for a twin that it lacks", read)
		}
	}
}
