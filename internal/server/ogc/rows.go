package ogc

import (
	"fmt"
	"slices"
	"strconv"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/query"
)

// rowParameters are those of every kind's layer. GDAL hands a test of a column to the parameter of that name, and
// believes the answer. So these take one whole value, and no list.
var rowParameters = slices.Concat(pageParameters, []parameter{
	textParameter("thing", "This thing.", func(r *query.ListRequest) *string { return &r.Key.Thing }),
	textParameter("text", "Each of these words occurs in the thing's id or name.", func(r *query.ListRequest) *string { return &r.Text }),
	textParameter("in_area", "Any of the network's areas, with commas between. Features with no geometry always match.", func(r *query.ListRequest) *string { return &r.Area }),
	{name: "hazard", description: "Some fact of the thing is a hazard.", schema: object{"type": "boolean"}},
	{name: "clear", description: "The thing has an all-clear, and no fact that leaves room for danger.", schema: object{"type": "boolean"}},
})

// parameters returns those of the collection's items.
func (c collection) parameters() []parameter {
	if c.layout == nil {
		return itemParameters
	}
	all := slices.Clone(rowParameters)
	for _, f := range c.layout.Fields {
		all = append(all, parameter{name: f.Name, description: "The attribute has this value.", schema: object{"type": f.JSONType()}})
	}
	return all
}

// where reads the parameters that test a thing's facts.
func (c call) where() (w query.Where, err error) {
	q := c.URL.Query()
	w = query.Where{Kind: c.collection.kind, Values: map[string]string{}}
	for _, f := range c.collection.layout.Fields {
		if truth, err := strconv.ParseBool(q.Get(f.Name)); err == nil && f.Type == record.Bool {
			w.Values[f.Attribute] = strconv.FormatBool(truth) // GDAL sends 1 and 0
		} else if q.Has(f.Name) {
			w.Values[f.Attribute] = q.Get(f.Name)
		}
	}
	for name, test := range map[string]**bool{"hazard": &w.Hazard, "clear": &w.Clear} {
		if truth, err := strconv.ParseBool(q.Get(name)); err == nil {
			*test = &truth
		} else if q.Has(name) {
			return w, fmt.Errorf("%w: %s: want true or false", rpc.ErrRefused, name)
		}
	}
	return w, nil
}

// readRows is read for a kind's layer.
func (c call) readRows(req query.ListRequest) (page, error) {
	where, err := c.where()
	if err != nil {
		return page{}, err
	}
	table, err := c.reader.Table(c.Context(), query.TableRequest{
		Where: where, Thing: req.Key.Thing, Text: req.Text, Area: req.Area, BBox: req.BBox, Cursor: req.Cursor, Limit: req.Limit, Stale: req.Stale,
	})
	p, out := page{Freshness: table.Freshness, total: table.Total, next: table.Next, warnings: table.Warnings}, features(table.Freshness, "")
	for i := range table.Rows {
		p.ids, table.Rows[i].Geometry = append(p.ids, c.collection.idOf(table.Rows[i].Key)), ""
	}
	p.feature = func(i int, links []byte) []byte {
		return out.AppendRow(nil, p.ids[i], c.collection.layout, &table.Rows[i], links)
	}
	return p, err
}
