package query

import (
	"example.org/entente/internal/base/search"
	"example.org/entente/internal/storage/picture"
)

// repeatsIn returns a test of whether a row that passes a filter passes it under an earlier id of its thing too.
// Agreed ids share their facts, names included, so only a search or a list of ids can pass one and not another.
// Whoever lists ids gets each of them.
func repeatsIn(v picture.View, f *picture.Filter) func(picture.Row) bool {
	if f.Text == "" || f.Thing != "" || f.Key.Thing != "" {
		return picture.Row.Secondary
	}
	words, nameOf := search.New(f.Text), v.Names(f.Text)
	return func(row picture.Row) bool {
		thing := row.Key().Thing
		if row.FirstID() == thing {
			return false
		}
		name := nameOf(thing)
		if name.HomeOnly && (f.SharedNames || f.Shareable) {
			name.Text = ""
		}
		for _, id := range row.Summary().SameAs {
			if id < thing && words.Lacking(name.Text, words.Lacking(id, words.All())) == 0 {
				return true
			}
		}
		return false
	}
}
