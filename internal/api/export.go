package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/query"
	"entente/internal/record"
)

const (
	linesType       = "application/x-ndjson"
	freshnessHeader = "Entente-Freshness"
	// readerStall is how long a reader may take no bytes, while its pages sit in memory.
	readerStall = 5 * time.Minute
)

type exportQuery struct {
	Thing  string `query:"thing" doc:"Only this thing's observations."`
	Format string `query:"format" enum:"ndjson,rows" default:"ndjson" doc:"rows is the stores' own form, with raw stamps."`
	PartitionParam
	StaleParam
}

func (s *Server) routeExport() {
	op := operation("GET /v1/observations", Readers, "Stream each observation once")
	op.Middlewares = s.guard(Readers)
	op.Responses = map[string]*huma.Response{"200": {
		Description: "One observation a line. A stream that fails is cut off, never ended cleanly.",
		Headers: map[string]*huma.Param{freshnessHeader: {
			Description: "The answer's imports, policy_version and stale, as JSON.", Schema: &huma.Schema{Type: "string"},
		}},
		Content: map[string]*huma.MediaType{linesType: media[answer.Observation](s), intake.RowsType: binaryMedia()},
	}}
	huma.Register(s.api, op, func(_ context.Context, in *exportQuery) (*huma.StreamResponse, error) {
		parts, err := in.partitions()
		if in.Thing != "" {
			err = cmp.Or(err, intake.CheckThing(in.Thing))
		}
		if err != nil {
			return nil, s.problemOf(err)
		}
		return &huma.StreamResponse{Body: func(ctx huma.Context) {
			r, w := humago.Unwrap(ctx)
			s.export(r.Context(), w, in.Format, query.ObservationsRequest{Thing: in.Thing, Partitions: parts, Stale: in.Stale})
		}}, nil
	})
}

func (s *Server) export(ctx context.Context, w http.ResponseWriter, format string, req query.ObservationsRequest) {
	out := &stream{w: w}
	begin := func(f answer.Freshness) {
		text, _ := json.Marshal(f) // plain data always encodes
		w.Header().Set(freshnessHeader, string(text))
	}
	var err error
	if format == "rows" {
		err = out.frames(func(yield func([]record.Record) error) error { return s.reader.Records(ctx, req, begin, yield) })
	} else {
		w.Header().Set("Content-Type", linesType)
		lines := lineWriter{w: out}
		if err = s.reader.Records(ctx, req, begin, lines.add); err == nil {
			err = lines.flush(0)
		}
	}
	s.endStream(out, err)
}

// endStream tells the reader of a stream if it failed.
func (s *Server) endStream(out *stream, err error) {
	if err != nil && out.started {
		// The status has gone out, so only a broken stream can say that this is not all.
		panic(http.ErrAbortHandler)
	} else if err != nil {
		s.WriteError(out.w, err)
	}
}

type stream struct {
	w       http.ResponseWriter
	started bool
}

func (s *stream) Write(p []byte) (int, error) {
	s.started = true
	control := http.NewResponseController(s.w)
	_ = control.SetWriteDeadline(time.Now().Add(readerStall)) // a simulated connection has none
	return s.w.Write(p)
}

// frames writes all that read yields, as frames of rows.
func (s *stream) frames(read func(yield func([]record.Record) error) error) error {
	s.w.Header().Set("Content-Type", intake.RowsType)
	frames := intake.FrameWriter{W: s}
	err := read(func(run []record.Record) (err error) {
		for i := 0; i < len(run) && err == nil; i++ {
			err = frames.Write(&run[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	return frames.Flush()
}
