package query

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// Ids and attributes are any text, so a census keeps only the commonest.
const censusKinds, censusAttributes = 100, 64

// A Kind is a census of the things of one kind.
type Kind struct {
	Facts      int64
	Attributes map[string]*Usage
}

// A Usage counts the facts of one attribute, by the type of their values.
type Usage struct{ Facts, Texts, Numbers, Booleans int64 }

// Kinds are by their folded names. Things with no kind are under "".
type Kinds map[string]*Kind

// Kinds scans the picture for the kinds of thing that it has. It needs no majority.
func (r *Reader) Kinds(ctx context.Context) (Kinds, error) {
	kinds, _, err := kindsQuery.ask(ctx, r, nil, true, kindsAsk{})
	return kinds, err
}

type kindsAsk struct{}

func (kindsAsk) spreads() bool { return true }

var kindsQuery = newSurvey("kinds",
	func(_ kindsAsk, shards iter.Seq[store.Shard]) (Kinds, error) {
		kinds := Kinds{}
		for shard := range shards {
			shard.Picture.Read(kinds.count)
			kinds.trim(2)
		}
		return kinds, nil
	},
	func(_ kindsAsk, parts []Kinds) Kinds {
		all := Kinds{}
		for _, part := range parts {
			for name, kind := range part {
				for attribute, usage := range kind.Attributes {
					entryOf(all, name).add(attribute, *usage)
				}
			}
		}
		all.trim(1)
		return all
	})

func (all Kinds) count(v picture.View) {
	var kind *Kind
	var spelt string
	for row := range v.Facts(picture.Filter{}) {
		if name := record.KindOf(row.Key().Thing); kind == nil || name != spelt {
			kind, spelt = entryOf(all, record.Fold(name)), name
		}
		one := Usage{Facts: 1}
		switch row.Value().Kind {
		case record.Text:
			one.Texts++
		case record.Number:
			one.Numbers++
		case record.Bool:
			one.Booleans++
		}
		kind.add(row.Key().Attribute, one)
	}
}

func (k *Kind) add(attribute string, more Usage) {
	if k.Attributes == nil {
		k.Attributes = map[string]*Usage{}
	}
	u := entryOf(k.Attributes, attribute)
	k.Facts, *u = k.Facts+more.Facts, Usage{u.Facts + more.Facts, u.Texts + more.Texts, u.Numbers + more.Numbers, u.Booleans + more.Booleans}
}

// Folded returns the attributes with each one's spellings counted together: under the plainest if that is held, and else under the first.
func (k *Kind) Folded() map[string]*Usage {
	var all Kind
	names := map[string]string{}
	for _, attribute := range slices.Sorted(maps.Keys(k.Attributes)) {
		folded := record.FoldName(attribute)
		if k.Attributes[folded] != nil {
			names[folded] = folded
		}
		names[folded] = cmp.Or(names[folded], attribute)
		all.add(names[folded], *k.Attributes[attribute])
	}
	return all.Attributes
}

func entryOf[T any](all map[string]*T, name string) *T {
	entry := all[name]
	if entry == nil {
		entry = new(T)
		all[strings.Clone(name)] = entry
	}
	return entry
}

// trim keeps so many times the most that a census shows.
func (all Kinds) trim(times int) {
	keepCommonest(all, times*censusKinds, func(k *Kind) int64 { return k.Facts })
	for _, kind := range all {
		keepCommonest(kind.Attributes, times*censusAttributes, func(u *Usage) int64 { return u.Facts })
	}
}

func keepCommonest[T any](all map[string]T, most int, count func(T) int64) {
	if len(all) <= most {
		return
	}
	names := slices.SortedFunc(maps.Keys(all), func(a, b string) int { return cmp.Or(cmp.Compare(count(all[b]), count(all[a])), cmp.Compare(a, b)) })
	for _, name := range names[most:] {
		delete(all, name)
	}
}
