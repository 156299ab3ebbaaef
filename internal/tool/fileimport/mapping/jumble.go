package mapping

import (
	"slices"
	"strings"

	"example.org/entente/internal/tool/fileimport/table"
)

// A Jumble is the text of rows whose cells cannot be told apart, so that any piece of it may be an id. The zero Jumble names nothing.
type Jumble struct {
	mapping *Mapping
	pieces  map[string]bool
	ids     map[string][]string // of the crosswalk's things
}

// Add takes the text of a row of a mapping's file.
func (j *Jumble) Add(m *Mapping, text string) {
	if j.mapping == nil {
		*j = Jumble{m, map[string]bool{}, map[string][]string{}}
		for id, thing := range m.crosswalk {
			j.ids[thing] = append(j.ids[thing], id)
		}
	}
	for _, piece := range j.split(text) {
		j.pieces[piece] = true
	}
}

// MayName reports whether the rows have each piece of one of a thing's ids.
func (j *Jumble) MayName(thing string) bool {
	if len(j.pieces) == 0 {
		return false
	}
	has := func(id string) bool {
		return !slices.ContainsFunc(j.split(id), func(piece string) bool { return !j.pieces[piece] })
	}
	id, prefixed := strings.CutPrefix(thing, j.mapping.prefix)
	return prefixed && has(id) || slices.ContainsFunc(j.ids[thing], has)
}

// split cuts text wherever a cell, or a part of an id, may end.
func (j *Jumble) split(text string) (pieces []string) {
	marks := table.Separators + "\"\n/" + j.mapping.quote
	for piece := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(marks, r) }) {
		if piece = table.Clean(piece); piece != "" {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}
