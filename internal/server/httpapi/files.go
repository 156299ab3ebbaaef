package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/evidence"
	"example.org/entente/internal/service/query"
)

// The most records of one thing that go into a bundle, and into a PROV document.
const (
	maxEvidence = 4_000_000
	maxProv     = 50_000
)

// fileRoutes writes exports, bundles and lineages.
type fileRoutes struct{ *Server }

func (s *Server) routeFiles() {
	h := fileRoutes{s}
	s.routeWebMap()
	described := routeStream(s, "GET /v1/export", Readers, "Stream every fact as CSV or GeoJSON", h.exportFacts, tabular.CSVType, tabular.GeoJSONType)
	described.Headers = map[string]*huma.Param{answer.FreshnessHeader: freshnessHeader, answer.WarningHeader: {
		Description: "One for each part of the filter that no fact passes, and for what is left out as home-only.", Schema: &huma.Schema{Type: "string"},
	}}
	leftOut := map[string]*huma.Param{answer.WarningHeader: {
		Description: "Says that home-only reports are left out, and whether they change a verdict. The file does not.", Schema: &huma.Schema{Type: "string"},
	}}
	routeStream(s, "GET /v1/evidence", Readers, "Get a thing's signed evidence bundle", h.evidence, jsonType).Headers = leftOut
	routeStream(s, "GET /v1/prov", Readers, "Get a thing's lineage as W3C PROV-JSON", h.prov, jsonType).Headers = leftOut
}

type factsFileQuery struct {
	Format    string `query:"format" enum:"csv,geojson" default:"csv"`
	HomeOnly  bool   `query:"home_only" doc:"Include what rests on home-only reports, marked. The file must then stay in this network."`
	Shareable bool   `query:"shareable" doc:"The file is for another network, so it may lack home-only hazards. With neither this nor home_only, a file that would lack one is a 409."`
	FilterParams
	KnownAtParam
	StaleParam
}

func (s fileRoutes) exportFacts(ctx context.Context, out *stream, in *factsFileQuery) error {
	start := tabular.NewCSV
	if in.Format == "geojson" {
		start = tabular.NewGeoJSON
		out.w.Header().Set("Content-Type", tabular.GeoJSONType)
	} else {
		out.markEnd()
	}
	var file tabular.Writer
	var token string
	if in.KnownAt.IsZero() { // an edit of a past row must not count as having seen the present
		token = s.ExportToken(ctx, in.Stale)
	}
	err := s.reader.Export(ctx, query.ExportRequest{Filter: query.Filter(in.FilterParams), HomeOnly: in.HomeOnly, Shareable: in.Shareable, Stale: in.Stale, KnownAt: in.KnownAt},
		func(f answer.Freshness, warnings []string) {
			out.label(f)
			out.w.Header()[answer.WarningHeader], file = warnings, start(out, f, token)
		},
		func(page answer.Page) error {
			file.Relabel(page.Freshness)
			return file.Write(page.Facts)
		})
	if err != nil {
		return err
	}
	return file.Close()
}

// ExportToken returns the time token of rows that are about to be read, or "" if this store has never known the time.
// An older one only makes their edits count as older, so a read that may be stale waits for no majority, and no other for long.
func (s *Server) ExportToken(ctx context.Context, stale bool) string {
	if !stale {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _ = s.Keeper.Now(ctx)
	}
	return s.Keeper.Token()
}

type caseQuery struct {
	Thing    string `query:"thing" required:"true"`
	HomeOnly bool   `query:"home_only" doc:"Include home-only reports. Without them, the verdicts are those that a partner reaches."`
	KnownAtParam
	StaleParam
}

// renderCase writes the case of a thing, found under the name where its reports were saved.
func (s fileRoutes) renderCase(ctx context.Context, out *stream, in *caseQuery, most int, render func(*evidence.Case) ([]byte, error)) error {
	if err := intake.CheckThing(in.Thing); err != nil {
		return err
	}
	var file []byte
	var warnings []string
	err := s.readLanded(ctx, answer.Key{Thing: in.Thing}, false, in.Stale, func(at answer.Key) error {
		in.Thing = at.Thing
		s.Store.Puller.AwaitRecords(ctx, in.Thing)
		if err := s.cases.Acquire(ctx, 1); err != nil { // a busy thing takes much memory, so cases take turns
			return err
		}
		defer s.cases.Release(1)
		c, err := s.caseOf(ctx, in, most)
		if err == nil {
			warnings = c.Warnings()
			file, err = render(c)
		}
		return err
	})
	if p, ok := errors.AsType[*Problem](err); ok && p.Freshness != nil {
		return missing(err, *p.Freshness) // with the twins that are named
	} else if err == nil {
		out.w.Header()[answer.WarningHeader] = warnings
		_, err = out.Write(file)
	}
	return err
}

// caseOf judges a thing from its receipts, so that verdicts and records agree whatever is written meanwhile.
func (s fileRoutes) caseOf(ctx context.Context, in *caseQuery, most int) (*evidence.Case, error) {
	if !in.KnownAt.IsZero() {
		return s.caseKnownAt(ctx, in, most)
	}
	proofs, fresh, err := s.reader.Receipts(ctx, query.ReceiptsRequest{Thing: in.Thing, Most: most, Stale: in.Stale})
	if fresh = fresh.Unpictured(); err != nil {
		return nil, missing(err, fresh)
	}
	now, _ := s.Keeper.Estimate()
	c, err := judgeCase(s.Board.State(), evidence.Moment{At: now}, in, proofs.Receipts, fresh)
	if err != nil {
		return nil, err
	}
	doubts, err := s.reader.Doubts(ctx, in.Thing, proofs, c.Verdicts, !in.HomeOnly, in.Stale, &fresh)
	if err != nil {
		return nil, err
	}
	c.Freshness = fresh.Unpictured()
	c.Doubt(doubts)
	return c, nil
}

// judgeCase judges a thing from its receipts, and leaves out what the request has not asked to see.
func judgeCase(state *metadata.State, at evidence.Moment, in *caseQuery, receipts []block.Receipt, fresh answer.Freshness) (*evidence.Case, error) {
	c, err := evidence.Judge(state, at, in.Thing, true, receipts)
	if err == nil && c.PolicyVersion != fresh.PolicyVersion {
		err = errors.New("the stores do not yet agree on the policy")
	}
	if err != nil {
		// The replica that answered may have documents that this store has yet to.
		return nil, fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
	}
	if c.Freshness = fresh; !in.HomeOnly {
		if c, err = c.Shareable(); err != nil {
			return nil, err
		}
	}
	if c.Receipts() == 0 {
		return nil, missing(fmt.Errorf("%w on %.100q but home-only or restricted reports, which home_only=true includes", query.ErrNotFound, in.Thing), fresh)
	}
	return c, nil
}

// A rehearsal has the real network's keys, so it signs nothing that people keep as proof.
var errRehearsal = problem(http.StatusConflict, "this is a rehearsal, and what it signs would pass for the real network's")

func (s fileRoutes) evidence(ctx context.Context, out *stream, in *caseQuery) error {
	if s.Board.State().Rehearses() {
		return errRehearsal
	}
	return s.renderCase(ctx, out, in, maxEvidence, func(c *evidence.Case) ([]byte, error) { return c.Bundle(s.Identity) })
}

func (s fileRoutes) prov(ctx context.Context, out *stream, in *caseQuery) error {
	return s.renderCase(ctx, out, in, maxProv, func(c *evidence.Case) ([]byte, error) { return json.Marshal(c.Prov()) })
}
