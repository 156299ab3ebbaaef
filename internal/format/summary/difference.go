package summary

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A Difference is a fact, or with no Attribute a thing's place, on which a summary and the records disagree.
type Difference struct {
	Thing, Attribute string
	Said, Recorded   string // the first item that differs, for people to read
}

// Differences yields those between a body and one made again from the records.
func Differences(said, made *Rows) iter.Seq[Difference] {
	return func(yield func(Difference) bool) {
		a, b := said.Read(), made.Read()
		for x, y := a.Next(), b.Next(); x != nil || y != nil; {
			var some []Difference
			switch {
			case y == nil || x != nil && x.Name < y.Name:
				some, x = differ(x, &Thing{Name: x.Name}), a.Next()
			case x == nil || y.Name < x.Name:
				some, y = differ(&Thing{Name: y.Name}, y), b.Next()
			default:
				some = differ(x, y)
				x, y = a.Next(), b.Next()
			}
			if slices.ContainsFunc(some, func(d Difference) bool { return !yield(d) }) {
				return
			}
		}
	}
}

func differ(said, made *Thing) (all []Difference) {
	note := func(attribute string, x, y []string) {
		i := 0
		for i < min(len(x), len(y)) && x[i] == y[i] {
			i++
		}
		if i < max(len(x), len(y)) {
			all = append(all, Difference{said.Name, attribute, brief(at(x, i)), brief(at(y, i))})
		}
	}
	note("", said.placing(), made.placing())
	for x, y := said.Rows, made.Rows; len(x)+len(y) > 0; {
		switch {
		case len(y) == 0 || len(x) > 0 && x[0].Attribute < y[0].Attribute:
			note(x[0].Attribute, x[0].items(), nil)
			x = x[1:]
		case len(x) == 0 || y[0].Attribute < x[0].Attribute:
			note(y[0].Attribute, nil, y[0].items())
			y = y[1:]
		default:
			if x[0].Patch != nil || y[0].Patch != nil || !slices.Equal(x[0].Entries, y[0].Entries) {
				note(x[0].Attribute, x[0].items(), y[0].items())
			}
			x, y = x[1:], y[1:]
		}
	}
	return all
}

func brief(item string) string { return fmt.Sprintf("%.400s", cmp.Or(item, "nothing")) }

func (t *Thing) placing() (items []string) {
	for _, s := range t.Sightings {
		items = append(items, fmt.Sprintf("%s%s places it at %v, at %d ms, on %q (%v %q, shape %x)",
			who(s.Teller), when(s.Also, " also"), s.Place.Point, s.At, s.Attribute, s.Lineage, s.Bulletin, string(s.Place.Shape)))
	}
	if t.Placed && items == nil {
		return []string{"it has no place any more"}
	}
	return items
}

func (r *Row) items() (items []string) {
	for i := range r.Entries {
		items = append(items, Describe(&r.Entries[i]))
	}
	if p := r.Patch; p != nil {
		items = append(items, fmt.Sprintf("a patch of row %08x that drops %v and adds at %v", p.Base, p.Dropped, p.Added))
	}
	return items
}

func who(t *record.Teller) string {
	return fmt.Sprintf("%q (%q, %q)", strings.TrimSpace(t.Source+" "+t.WitnessName), t.Authority, t.Level)
}

// Describe spells an entry for people to read.
func Describe(e *verdict.Entry) string {
	return fmt.Sprintf("%s says %q in era %d, ticks %d to %d (%v, confidence %d, kind %d, marks %d, id %v) %q", who(e.Teller), e.Value.String()+when(e.Value.Kind > record.Withdrawn, e.Value.Text),
		e.Stamp.Era, e.Stamp.Earliest, e.Stamp.Latest, e.Lineage, e.Confidence, e.Value.Kind, e.Marks, e.ID, e.Ref)
}

func when(condition bool, text string) string { return text[:len(text)*one(condition)] }
