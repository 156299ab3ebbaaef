package picture

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/base/search"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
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

// mostAliases is how many names a thing is found by, besides the one that its verdict shows.
const mostAliases = 32

// aliasEnd follows each of a row's aliases. One that is a network's own text starts with that network's name and ownerEnd.
const aliasEnd, ownerEnd = "\x00", "\x01"

var withoutEnds = strings.NewReplacer(aliasEnd, " ", ownerEnd, " ")

// nameOf returns as much of a value as is searched and shown.
func nameOf(v record.Value) (text string) {
	switch v.Kind {
	case record.Text:
		text = v.Text
	case record.Number:
		text = v.String()
	}
	if len(text) > longestName {
		text = strings.ToValidUTF8(text[:longestName], "") + "…"
	}
	return text
}

// ownTexts returns each network's weightiest text for a descriptive attribute on which they differ, in the order of the networks.
// If rulings differ, those are the texts.
func (b *workspace) ownTexts(v *verdict.Verdict) (texts []answer.Text) {
	if v.Rule != verdict.Described {
		return nil
	}
	claims, ruled := b.entry.Claims, slices.ContainsFunc(v.Inputs, func(in verdict.Input) bool { return in.Role == verdict.RoleRuling })
	var said []int
	for i := range claims {
		if role := v.Inputs[i].Role; role == verdict.RoleRuling || role.Counted() && !ruled {
			said = append(said, i)
		}
	}
	slices.SortFunc(said, func(x, y int) int {
		return cmp.Or(strings.Compare(claims[x].Teller.Network, claims[y].Teller.Network), cmp.Compare(v.Inputs[y].Weight, v.Inputs[x].Weight),
			strings.Compare(claims[x].Value.String(), claims[y].Value.String()), cmp.Compare(claims[x].Value.Kind, claims[y].Value.Kind))
	})
	for _, i := range slices.CompactFunc(said, func(x, y int) bool { return claims[x].Teller.Network == claims[y].Teller.Network }) {
		value := claims[i].Value
		value.Text = strings.Clone(value.Text)
		texts = append(texts, answer.Text{Network: claims[i].Teller.Network, Value: value})
	}
	return texts
}

// aliases returns the other names that witnesses still give a thing, since each agency shows it and looks for it by its own.
func (b *workspace) aliases(v *verdict.Verdict) string {
	var own string
	for _, t := range b.ownTexts(v) {
		if t.Value != v.Value && nameOf(t.Value) != "" {
			own += t.Network + ownerEnd + withoutEnds.Replace(nameOf(t.Value)) + aliasEnd
		}
	}
	var names []string
	for i := range b.entry.Claims {
		role, value := v.Inputs[i].Role, b.entry.Claims[i].Value
		if (role.Counted() || role == verdict.RoleSetAside) && value != v.Value && nameOf(value) != "" {
			names = append(names, withoutEnds.Replace(nameOf(value))+aliasEnd)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return own + strings.Join(names[:min(len(names), mostAliases)], "")
}

// nameAt reads the fact that a cursor is at as a name. It returns the first of the thing's names that has some words
// of a search, and whether there is one. The first, which it also returns if there is none, is home's own, or else the verdict's.
func nameAt(c *run.Cursor, home string, query *search.Query, words search.Words) (n Name, found bool) {
	if c == nil || c.Size() == 0 {
		return n, false
	}
	var r row
	if r.readVerdict(c); r.inputs == 0 {
		return n, false
	}
	n.Text = nameOf(r.value)
	for alias := range strings.SplitSeq(r.aliases, aliasEnd) {
		if owner, text, owned := strings.Cut(alias, ownerEnd); owned && owner == home {
			n.Text = text
		}
	}
	try := func(name string) {
		if !found && query.Lacking(name, words) == 0 {
			n.Text, found = name, true
		}
	}
	if try(n.Text); r.aliases != "" {
		try(nameOf(r.value))
		for alias := range strings.SplitSeq(r.aliases, aliasEnd) {
			try(alias[1+strings.Index(alias, ownerEnd):])
		}
	}
	n.HomeOnly = n.Text != "" && r.marks&revealsHome != 0
	return n, found
}

// Names returns a function that gives each thing's name: the one by which a search finds it, if that is not empty.
// It is quickest for things in order.
func (v View) Names(searched string) func(thing string) Name {
	var cursors run.Cursors
	var last string
	var of *verdictSet
	query := search.New(searched)
	return func(thing string) Name {
		if of != v.verdictSet || thing < last {
			cursors, of = cursorsOf(v.verdictSet.verdictRuns), v.verdictSet
		}
		last = thing
		n, _ := nameAt(cursors.Find(run.Key{Thing: thing, Attribute: NameAttribute, Fact: true}), v.read.picture.Home, query, query.Lacking(thing, query.All()))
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
	home    string
	cursors run.Cursors
}

// searcher returns nil for a filter with no Text.
func (v View) searcher(f *Filter) *searcher {
	if f.Text == "" {
		return nil
	}
	return &searcher{f, search.New(f.Text), v.read.picture.Home, cursorsOf(v.verdictSet.verdictRuns)}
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
			if n, found := nameAt(c, s.home, s.query, lacking); found && (!n.HomeOnly || !s.Shareable && !s.SharedNames) {
				lacking = 0
			}
		}
		if lacking == 0 {
			scan.Seek(run.Key{Thing: thing})
			return scan.Least()
		}
	}
	return nil
}
