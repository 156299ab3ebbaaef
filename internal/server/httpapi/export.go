package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/spelling"
)

const linesType = "application/x-ndjson"

var freshnessHeader = &huma.Param{Description: "The answer's imports, policy_version, stale and loss, as JSON.", Schema: &huma.Schema{Type: "string"}}

// label says how fresh a stream is, even if it turns out empty.
func (s *stream) label(f answer.Freshness) {
	text, _ := json.Marshal(f) // plain data always encodes
	s.w.Header().Set(answer.FreshnessHeader, string(text))
}

type exportQuery struct {
	Thing     string `query:"thing" doc:"Only this thing's observations."`
	Format    string `query:"format" enum:"ndjson,rows" default:"ndjson" doc:"rows is the stores' own form, with raw stamps. It also has the networks' notices, which are no observations."`
	Shareable bool   `query:"shareable" doc:"Leave home-only observations out, and those of restricted kinds. Otherwise they are in, marked home_only."`
	ExactParam
	PartitionParam
	StaleParam
}

func (s *Server) routeExport() {
	described := routeStream(s, "GET /v1/observations", Readers, "Stream each observation once", s.export, linesType, intake.RowsType)
	described.Content[linesType] = media[answer.Observation](s)
	described.Headers = map[string]*huma.Param{answer.FreshnessHeader: freshnessHeader}
}

func (s *Server) export(ctx context.Context, out *stream, in *exportQuery) error {
	parts, err := in.partitions()
	if in.Thing != "" {
		if err = cmp.Or(err, intake.CheckThing(in.Thing)); err == nil {
			var at spelling.Landing
			at, err = s.landing(ctx, answer.Key{Thing: in.Thing}, in.Exact)
			in.Thing = at.Thing
		}
	}
	if err != nil {
		return err
	}
	read := func(yield func([]record.Record) error) error {
		req := query.ObservationsRequest{Thing: in.Thing, Partitions: parts, Stale: in.Stale}
		return s.reader.Records(ctx, req, out.label, func(run []record.Record) error {
			if in.Shareable {
				marks := s.Store.Policy().Sharing
				run = slices.DeleteFunc(slices.Clone(run), func(r record.Record) bool { return r.HomeOnly || marks.Of(r.Thing).Guarded })
			}
			return yield(run)
		})
	}
	if in.Format == "rows" {
		return out.frames(read)
	}
	lines := lineWriter{w: out}
	if err := read(func(run []record.Record) error { return lines.add(withoutNotices(run)) }); err != nil {
		return err
	}
	return lines.flush(0)
}

func withoutNotices(run []record.Record) []record.Record {
	for i := range run {
		if run[i].IsNotice() {
			return slices.DeleteFunc(slices.Clone(run), func(r record.Record) bool { return r.IsNotice() })
		}
	}
	return run
}
