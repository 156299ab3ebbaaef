package ogc

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/query"
)

// A catalog knows the layer of each kind of thing. Finding the kinds takes a scan of the picture, and a GIS
// program asks several times as it opens a layer. So they are kept for some multiple of the time that this took.
// No fact is hidden meanwhile: one that has no column yet is in other_facts.
type catalog struct {
	reader *query.Reader
	treaty func() *treaty.Treaty

	turn    *semaphore.Weighted
	layers  []collection
	expires time.Time
}

const keptTimes, keptAtMost = 20, time.Minute

// all returns the collections of facts, and then those of kinds.
func (c *catalog) all(ctx context.Context) ([]collection, error) {
	if err := c.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.turn.Release(1)
	began := time.Now()
	if began.Before(c.expires) {
		return c.layers, nil
	}
	kinds, err := c.reader.Kinds(ctx)
	if err != nil {
		return nil, err
	}
	c.layers = slices.Clone(collections)
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		c.layers = append(c.layers, layerOf(name, kinds[name], c.treaty()))
	}
	c.expires = time.Now().Add(min(keptTimes*time.Since(began), keptAtMost))
	return c.layers, nil
}

func (c *catalog) find(ctx context.Context, id string) (_ collection, err error) {
	among := collections
	if !slices.ContainsFunc(among, named(id)) {
		among, err = c.all(ctx)
	}
	if i := slices.IndexFunc(among, named(id)); i >= 0 {
		return among[i], nil
	}
	return collection{}, cmp.Or[error](err, notFound("collection", id))
}

func named(id string) func(collection) bool { return func(c collection) bool { return c.id == id } }

// layerOf names a layer after its kind, with a prefix if that name is taken or cannot be in a path.
func layerOf(name string, kind *query.Kind, terms *treaty.Treaty) collection {
	const prefix = "kind-"
	c := collection{id: name, title: name, description: "Each thing of this kind, with a column for each attribute.", perThing: true, kind: name}
	if name == "" {
		c.id, c.title = prefix+"none", "Things of no kind"
	} else if slices.ContainsFunc(collections, named(name)) || strings.HasPrefix(name, prefix) || strings.Trim(name, ".") == "" {
		c.id = prefix + name
	}
	reserved := []string{formatParameter.name}
	for _, p := range rowParameters {
		reserved = append(reserved, p.name)
	}
	c.layout = tabular.NewLayout(reserved...)
	leading := []string{"status", "name"} // the last is first
	attributes := kind.Folded()
	for _, attribute := range slices.SortedFunc(maps.Keys(attributes), func(a, b string) int {
		return cmp.Or(slices.Index(leading, b)-slices.Index(leading, a), cmp.Compare(a, b))
	}) {
		c.layout.Add(attribute, typeOf(terms, name, attribute, attributes[attribute]))
	}
	return c
}

// typeOf goes by the treaty, and where that gives an attribute no type, by the values that it has.
func typeOf(terms *treaty.Treaty, kind, attribute string, held *query.Usage) record.Kind {
	rule := new(treaty.Rule)
	if terms != nil {
		rule = terms.Rule(kind, attribute)
	}
	untyped := rule.Type == "" && !rule.Worded && held.Texts == 0
	switch {
	case rule.Numeric, untyped && held.Numbers > 0 && held.Booleans == 0:
		return record.Number
	case rule.Type == treaty.TypeBoolean, untyped && held.Booleans > 0 && held.Numbers == 0:
		return record.Bool
	}
	return record.Text
}
