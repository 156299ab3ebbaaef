package client

import (
	"context"
	"io"
	"net/http"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
)

// internal/model/totals/README.md describes each field.
type (
	// Areas are named parts of the map.
	Areas = answer.Areas
	// Totals are counts of things, and sums of an attribute.
	Totals = answer.Totals
)

// Areas lists the network's areas.
func (c *Client) Areas(ctx context.Context, options ...ReadOption) (*Areas, error) {
	return get[Areas](ctx, c, "/v1/areas", query(options))
}

// LoadAreas adds the areas of a GeoJSON file, and returns them. It takes the parameters name_property, name, replace and dry_run.
func (c *Client) LoadAreas(ctx context.Context, file []byte, options ...ReadOption) (*Areas, error) {
	return callDated[Areas](ctx, c, &request{method: http.MethodPost, path: "/v1/areas", query: query(options), contentType: "application/geo+json", body: file})
}

// RemoveAreas returns those that are left.
func (c *Client) RemoveAreas(ctx context.Context, names ...string) (*Areas, error) {
	return change[Areas](ctx, c, "/v1/areas/remove", apitypes.AreaNames{Names: names})
}

// Totals counts things. It takes the parameters kind, area, sum, where and by.
func (c *Client) Totals(ctx context.Context, options ...ReadOption) (*Totals, error) {
	return get[Totals](ctx, c, "/v1/totals", query(options))
}

// Sitrep copies a situation report to w, as HTML.
func (c *Client) Sitrep(ctx context.Context, w io.Writer, options ...ReadOption) error {
	_, err := c.download(ctx, w, "/v1/sitrep", query(options), func(io.Reader) error { return nil }) // gzip marks its end
	return err
}

// Things returns a page of things, each by its fact most in need of attention. The parameter text searches their ids and names.
func (c *Client) Things(ctx context.Context, options ...ReadOption) (*Page, error) {
	return get[Page](ctx, c, "/v1/things", query(options))
}
