package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// A Scope is the facts that a mapping can speak of. Two loaders of one feed may have different ones.
type Scope struct {
	*Mapping
	Digest  string // of its prefix, crosswalk and attributes' names, in any order
	renamed map[string]bool
}

// Scope returns the mapping's.
func (m *Mapping) Scope() Scope {
	s, sum := Scope{Mapping: m, renamed: map[string]bool{}}, xxh3.HashStringSeed(m.prefix, 1)
	for i := range m.attributes {
		sum += xxh3.HashString(m.attributes[i].name)
	}
	for id, thing := range m.crosswalk {
		s.renamed[thing], sum = true, sum+xxh3.HashStringSeed(thing, xxh3.HashString(id))
	}
	s.Digest = fmt.Sprintf("%08x", uint32(sum))
	return s
}

// Reads reports whether the mapping gives an attribute.
func (s Scope) Reads(name string) bool {
	return slices.ContainsFunc(s.attributes, func(a attribute) bool { return a.name == name })
}

// OutlastsItsRow reports whether a thing that has gone from the list is given any value.
func (s Scope) OutlastsItsRow() bool {
	return slices.ContainsFunc(s.attributes, func(a attribute) bool { return a.gone != withdrawn })
}

// Names reports whether the mapping could give a row the name that another did, with a crosswalk or without.
func (s Scope) Names(thing string, byCrosswalk bool) bool {
	id, prefixed := strings.CutPrefix(thing, s.prefix)
	return s.renamed[thing] || !byCrosswalk && prefixed && s.crosswalk[id] == ""
}

// NameOf returns the name that the mapping gives to the row which another called thing. That one cites its id, if a crosswalk replaced it.
func (s Scope) NameOf(thing, id string) (name string, known bool) {
	if known = id != ""; !known {
		id, known = strings.CutPrefix(thing, s.prefix)
	}
	return cmp.Or(s.crosswalk[id], s.prefix+id), known
}

// Unpadded returns a thing's name as it would be if a spreadsheet had read its id's cells as numbers.
func (m *Mapping) Unpadded(thing string) string {
	id, ours := strings.CutPrefix(thing, m.prefix)
	if !ours || !strings.HasPrefix(id, "0") && !strings.Contains(id, "/0") {
		return thing
	}
	cells := strings.Split(id, "/")
	for i, c := range cells {
		if c != "" && strings.Trim(c, "0123456789") == "" {
			cells[i] = cmp.Or(strings.TrimLeft(c, "0"), "0")
		}
	}
	return m.prefix + strings.Join(cells, "/")
}
