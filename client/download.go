package client

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/format/answer"
)

// WithHomeOnly puts home-only reports into an export, evidence or lineage.
func WithHomeOnly() ReadOption { return Param("home_only", "true") }

// Shareable says that an export is for another network. With neither it nor WithHomeOnly, one that would lack a hazard is refused.
func Shareable() ReadOption { return Param("shareable", "true") }

// Export copies facts to w, in the format "csv" or "geojson". An export that breaks
// off is an error, never a short file. Show the warnings to whoever asked: they say
// what was left out as home-only, and which parts of the filter nothing passes.
func (c *Client) Export(ctx context.Context, w io.Writer, format string, options ...ReadOption) (warnings []string, err error) {
	exported, err := c.ExportLabelled(ctx, w, format, options...)
	return exported.Warnings, err
}

// Exported is what comes beside a file. A CSV file with no rows has its Freshness nowhere else.
type Exported struct {
	Warnings []string
	answer.Freshness
}

// ExportLabelled is Export, and also says how fresh the file is.
func (c *Client) ExportLabelled(ctx context.Context, w io.Writer, format string, options ...ReadOption) (Exported, error) {
	readToEnd := readJSON
	if format != "geojson" {
		readToEnd = func(io.Reader) error { return nil } // gzip marks its end
	}
	header, err := c.download(ctx, w, "/v1/export", query(options, Param("format", format)), readToEnd)
	exported := Exported{Warnings: header.Values(answer.WarningHeader)}
	if label := header.Get(answer.FreshnessHeader); label != "" {
		err = json.Unmarshal([]byte(label), &exported.Freshness)
	}
	return exported, err
}

// Evidence copies a thing's signed evidence bundle to w.
func (c *Client) Evidence(ctx context.Context, w io.Writer, thing string, options ...ReadOption) error {
	_, err := c.EvidenceWithWarnings(ctx, w, thing, options...)
	return err
}

// EvidenceWithWarnings is Evidence, and also says whether home-only reports are left out, which the bundle does not.
func (c *Client) EvidenceWithWarnings(ctx context.Context, w io.Writer, thing string, options ...ReadOption) ([]string, error) {
	header, err := c.download(ctx, w, "/v1/evidence", query(options, About(thing)), readJSON)
	return header.Values(answer.WarningHeader), err
}

// Prov copies a thing's lineage to w, as W3C PROV-JSON.
func (c *Client) Prov(ctx context.Context, w io.Writer, thing string, options ...ReadOption) error {
	_, err := c.ProvWithWarnings(ctx, w, thing, options...)
	return err
}

// ProvWithWarnings is to Prov as EvidenceWithWarnings is to Evidence.
func (c *Client) ProvWithWarnings(ctx context.Context, w io.Writer, thing string, options ...ReadOption) ([]string, error) {
	header, err := c.download(ctx, w, "/v1/prov", query(options, About(thing)), readJSON)
	return header.Values(answer.WarningHeader), err
}

func readJSON(r io.Reader) error {
	return jsontext.NewDecoder(r, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)).SkipValue()
}

// download copies an answer to w. readToEnd sees it pass, and says if it is not whole: a proxy may make one that broke off look finished.
func (c *Client) download(ctx context.Context, w io.Writer, path string, q url.Values, readToEnd func(io.Reader) error) (http.Header, error) {
	return c.copyAnswer(ctx, w, &request{method: http.MethodGet, path: path, query: q}, readToEnd)
}

func (c *Client) copyAnswer(ctx context.Context, w io.Writer, req *request, readToEnd func(io.Reader) error) (http.Header, error) {
	r, err := c.streamAnswer(ctx, req)
	if err != nil {
		return nil, err
	}
	defer r.stream.Close()
	if err = readToEnd(io.TeeReader(r.stream, w)); err == nil {
		_, err = io.Copy(w, r.stream)
	}
	if err != nil {
		return nil, fmt.Errorf("copy %s: %w", req.path, err)
	}
	return r.header, nil
}

// stream makes a GET whose answer is read as it comes. A read fails once it has waited for twice the client's timeout.
func (c *Client) stream(ctx context.Context, path string, q url.Values) (reply, error) {
	return c.streamAnswer(ctx, &request{method: http.MethodGet, path: path, query: q})
}

func (c *Client) streamAnswer(ctx context.Context, req *request) (reply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	req.streamed = true
	r, err := c.call(ctx, req)
	if err != nil {
		cancel(nil)
		return r, err
	}
	r.stream = &watchedStream{r.stream, 2 * c.timeout, cancel}
	if r.header.Get("Content-Encoding") == "gzip" {
		plain, err := gzip.NewReader(r.stream)
		if err != nil {
			r.stream.Close()
			return reply{}, fmt.Errorf("read answer to %s: %w", req.path, err)
		}
		r.stream = struct {
			io.Reader
			io.Closer
		}{plain, r.stream}
	}
	return r, nil
}

var errSilent = fmt.Errorf("the store fell silent in the middle of its answer: %w", context.DeadlineExceeded)

// A watchedStream counts only the time that its reader spends waiting, so a slow reader is not cut off.
type watchedStream struct {
	io.ReadCloser
	patience time.Duration
	cancel   context.CancelCauseFunc
}

func (s *watchedStream) Read(p []byte) (int, error) {
	timer := time.AfterFunc(s.patience, func() { s.cancel(errSilent) })
	n, err := s.ReadCloser.Read(p)
	if !timer.Stop() && err != nil {
		err = errSilent
	}
	return n, err
}

func (s *watchedStream) Close() error {
	defer s.cancel(nil)
	return s.ReadCloser.Close()
}
