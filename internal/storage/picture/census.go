package picture

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A census counts the rows that lists show, so that a first page need not go through them all for its total.
type census struct {
	Groups []censusGroup // in order
	// Nameless says that there were too many kinds and attributes, and one group now has them all.
	Nameless bool `cbor:",omitempty"`
}

// A censusGroup has the facts of one kind and attribute.
type censusGroup struct {
	_               struct{} `cbor:",toarray"`
	Kind, Attribute string
	Rows            [censusClasses]int64
}

// A censusClass is a row's status, and these above it.
type censusClass uint8

const (
	ofHazard censusClass = 4 << iota
	ofSecondary
	censusClasses
	unlisted = censusClasses // it has no inputs
)

const mostCensusGroups = 256

// classOf takes a row whose verdict has been read.
func classOf(r *row, secondary bool) censusClass {
	if r.inputs == 0 {
		return unlisted
	}
	return censusClass(r.rule.Status()) | censusClass(mark(r.marks&showsHazard != 0, uint8(ofHazard))|mark(secondary, uint8(ofSecondary)))
}

// classAt returns that of the row at a cursor, which may be nil.
func classAt(c *run.Cursor, secondary bool) censusClass {
	if c == nil {
		return unlisted
	}
	var r row
	r.readVerdict(c)
	return classOf(&r, secondary)
}

// A censusTaker changes one rollup's census. That shares its groups with the rollup before, until the first change.
type censusTaker struct{ owns bool }

// move takes a fact from one class to another.
func (t *censusTaker) move(c *census, key run.Key, from, to censusClass) {
	if from == to {
		return
	}
	if !t.owns {
		c.Groups, t.owns = slices.Clone(c.Groups), true
	}
	g := c.groupOf(record.KindOf(key.Thing), key.Attribute)
	if from != unlisted {
		g.Rows[from]--
	}
	if to != unlisted {
		g.Rows[to]++
	}
}

func (c *census) groupOf(kind, attribute string) *censusGroup {
	if c.Nameless {
		return &c.Groups[0]
	}
	at, end := 0, len(c.Groups)
	for at < end { // slices.BinarySearchFunc would copy each group
		middle := (at + end) / 2
		switch g := &c.Groups[middle]; cmp.Or(strings.Compare(g.Kind, kind), strings.Compare(g.Attribute, attribute)) {
		case 0:
			return g
		case -1:
			at = middle + 1
		default:
			end = middle
		}
	}
	if len(c.Groups) < mostCensusGroups {
		c.Groups = slices.Insert(c.Groups, at, censusGroup{Kind: strings.Clone(kind), Attribute: strings.Clone(attribute)})
		return &c.Groups[at]
	}
	var all censusGroup
	for i := range c.Groups {
		for class, n := range c.Groups[i].Rows {
			all.Rows[class] += n
		}
	}
	c.Groups, c.Nameless = []censusGroup{all}, true
	return &c.Groups[0]
}

// A Count is how many facts pass a filter.
type Count struct {
	Facts int64
	From  string // no thing of theirs sorts before it
}

// Count returns that of a filter, without the facts that are Row.Secondary if they are to count once. It reads no page,
// and reports false unless the filter asks only for kinds, attributes, statuses or hazards.
func (v View) Count(f Filter, once bool) (n Count, known bool) {
	c, s := &v.verdictSet.Census, sieveOf(f)
	counted := Filter{Kind: f.Kind, Attribute: f.Attribute, Statuses: f.Statuses, Hazard: f.Hazard, Whole: f.Whole, Unplaced: f.Unplaced, SharedNames: f.SharedNames}
	if !reflect.DeepEqual(f, counted) || c.Nameless && f.Kind+f.Attribute != "" {
		return n, false
	}
	for i := range c.Groups {
		g, before := &c.Groups[i], n.Facts
		if s.kinds != nil && !s.kinds.hasName(g.Kind) || s.attributes != nil && !s.attributes.hasName(g.Attribute) {
			continue
		}
		for class := range censusClasses {
			if (len(f.Statuses) == 0 || slices.Contains(f.Statuses, verdict.Status(class%ofHazard))) && (!f.Hazard || class&ofHazard != 0) && (!once || class&ofSecondary == 0) {
				n.Facts += g.Rows[class]
			}
		}
		if before == 0 { // the groups are in order of kind, and a thing's id begins with that
			n.From = g.Kind
		}
	}
	return n, true
}

// isSecondary reports whether the rows that go with a memo are Row.Secondary.
func (m *storedMemo) isSecondary() bool {
	t := m.shown
	for t.text() != "" {
		continue
	}
	return t.number()&isSecondary != 0
}
