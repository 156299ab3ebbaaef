package picture

import (
	"strings"

	"example.org/entente/internal/base/search"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// NameAttribute is the attribute whose value says what people call a thing.
const NameAttribute = "name"

// longestName is how much of a name is searched and shown.
const longestName = 256

// A Name is what people call a thing.
type Name struct {
	Text     string // empty if it has none
	HomeOnly bool
}

// nameAt reads the fact that a cursor is at as a name.
func nameAt(c *run.Cursor) (n Name) {
	if c == nil || c.Size() == 0 {
		return n
	}
	var r row
	switch r.readVerdict(c); {
	case r.inputs == 0:
	case r.value.Kind == record.Text:
		n.Text = r.value.Text
	case r.value.Kind == record.Number:
		n.Text = r.value.String()
	}
	if len(n.Text) > longestName {
		n.Text = strings.ToValidUTF8(n.Text[:longestName], "") + "…"
	}
	n.HomeOnly = n.Text != "" && r.marks&revealsHome != 0
	return n
}

// Names returns a function that gives each thing's name. It is quickest for things in order.
func (v View) Names() func(thing string) Name {
	var cursors run.Cursors
	var last string
	var of *docket
	return func(thing string) Name {
		if of != v.docket || thing < last {
			cursors, of = cursorsOf(v.docket.sheets), v.docket
		}
		last = thing
		n := nameAt(cursors.Find(run.Key{Thing: thing, Attribute: NameAttribute, Fact: true}))
		if err := cursors.Err(); err != nil { // the view cannot be reopened under a scan, so the read is made again
			v.read.mend(v.generation, err)
			v.read.note(err)
		}
		return Name{strings.Clone(n.Text), n.HomeOnly}
	}
}

// A searcher goes ahead of a scan, and finds the things whose ids and names have all the words of a search between them.
type searcher struct {
	*Filter
	query   *search.Query
	cursors run.Cursors
}

// searcher returns nil for a filter with no Text.
func (v View) searcher(f *Filter) *searcher {
	if f.Text == "" {
		return nil
	}
	return &searcher{f, search.New(f.Text), cursorsOf(v.docket.sheets)}
}

// skip moves a scan's cursors, whose least has just come to a new thing, on to the next thing found. It returns their least, or nil.
func (s *searcher) skip(scan run.Cursors, least *run.Cursor) *run.Cursor {
	var thing string
	var lacking search.Words
	s.cursors.Seek(least.Key)
	for c := s.cursors.Least(); c != nil; c = s.cursors.After(c) {
		if c.Key.Thing != thing {
			if thing = c.Key.Thing; s.Key.Thing != "" && thing != s.Key.Thing {
				break
			}
			lacking = s.query.Lacking(thing, s.query.All())
		}
		if lacking != 0 && c.Key.Attribute == NameAttribute {
			if n := nameAt(c); !n.HomeOnly || !s.Shareable {
				lacking = s.query.Lacking(n.Text, lacking)
			}
		}
		if lacking == 0 {
			scan.Seek(run.Key{Thing: thing})
			return scan.Least()
		}
	}
	return nil
}
