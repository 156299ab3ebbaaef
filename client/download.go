package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"entente/internal/answer"
)

// WithHomeOnly puts home-only reports into an export, evidence or lineage.
func WithHomeOnly() ReadOption { return Param("home_only", "true") }

// Export copies facts to w, in the format "csv" or "geojson". An export that breaks
// off is an error, never a short file. Show the warnings to whoever asked: they say
// what was left out as home-only, and which parts of the filter nothing passes.
func (c *Client) Export(ctx context.Context, w io.Writer, format string, options ...ReadOption) (warnings []string, err error) {
	header, err := c.downloadWithHeader(ctx, w, "/v1/export", query(options, Param("format", format)))
	return header.Values(answer.WarningHeader), err
}

// Evidence copies a thing's signed evidence bundle to w.
func (c *Client) Evidence(ctx context.Context, w io.Writer, thing string, options ...ReadOption) error {
	return c.download(ctx, w, "/v1/evidence", query(options, About(thing)))
}

// Prov copies a thing's lineage to w, as W3C PROV-JSON.
func (c *Client) Prov(ctx context.Context, w io.Writer, thing string, options ...ReadOption) error {
	return c.download(ctx, w, "/v1/prov", query(options, About(thing)))
}

func (c *Client) download(ctx context.Context, w io.Writer, path string, q url.Values) error {
	_, err := c.downloadWithHeader(ctx, w, path, q)
	return err
}

func (c *Client) downloadWithHeader(ctx context.Context, w io.Writer, path string, q url.Values) (http.Header, error) {
	r, err := c.call(ctx, &request{method: http.MethodGet, path: path, query: q, streamed: true})
	if err != nil {
		return nil, err
	}
	defer r.stream.Close()
	if _, err := io.Copy(w, r.stream); err != nil {
		return nil, fmt.Errorf("copy %s: %w", path, err)
	}
	return r.header, nil
}
