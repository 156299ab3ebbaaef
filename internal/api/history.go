package api

import (
	"cmp"
	"context"
	"math"
	"time"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/least"
	"entente/internal/query"
	"entente/internal/record"
)

func (s *Server) routeHistory() {
	route(s, "GET /v1/history", Readers, "Read the newest observations of a fact", s.history)
}

type historyQuery struct {
	Thing     string   `query:"thing" required:"true"`
	Attribute string   `query:"attribute" required:"true"`
	Limit     int      `query:"limit" default:"100" minimum:"1" maximum:"10000"`
	NotesOf   []string `query:"notes_of" maxItems:"300" doc:"Ids of observations whose notes are wanted, however old they are."`
	StaleParam
}

// A History is the newest of a fact's observations, whether or not they are still inputs.
type History struct {
	Observations []answer.Observation `json:"observations" doc:"By latest, newest first. Each network has its own timeline, so this proves no order between two networks' reports."`
	Total        int64                `json:"total" doc:"How many the fact has. GET /v1/observations streams them all."`
	Notes        map[string]string    `json:"notes" doc:"The notes asked for by notes_of, by id."`
	answer.Freshness
}

type datedRecord struct {
	latestMS int64
	record.Record
}

func newestFirst(a, b *datedRecord) int {
	if a.latestMS != b.latestMS {
		return cmp.Compare(b.latestMS, a.latestMS)
	}
	return cmp.Or(record.CompareTellers(a.Teller, b.Teller), cmp.Compare(b.Seq, a.Seq))
}

func latestMS(s record.Stamp) int64 {
	if s.Latest == record.NoLatest {
		return math.MaxInt64
	}
	return s.Era.Label(time.Duration(s.Latest) * record.Tick).UnixMilli()
}

func (s *Server) history(ctx context.Context, in *historyQuery) (History, error) {
	out := History{Observations: []answer.Observation{}, Notes: map[string]string{}}
	if err := cmp.Or(intake.CheckThing(in.Thing), intake.CheckName("attribute", in.Attribute, intake.MaxName)); err != nil {
		return out, err
	}
	wanted := map[string]bool{}
	for _, id := range in.NotesOf {
		wanted[id] = true
	}
	newest := least.New(in.Limit, newestFirst)
	req := query.ObservationsRequest{Thing: in.Thing, Stale: in.Stale}
	err := s.reader.Records(ctx, req, func(f answer.Freshness) { out.Freshness = f }, func(run []record.Record) error {
		for i := range run {
			r := &run[i]
			if r.Attribute != in.Attribute {
				continue
			}
			out.Total++
			if len(wanted) > 0 && r.Extra != nil && r.Extra.Note != "" {
				if id := r.ID().String(); wanted[id] {
					out.Notes[id] = r.Extra.Note
				}
			}
			if at, bound := latestMS(r.Stamp), newest.Bound(); bound == nil || at >= (*bound).latestMS {
				newest.Add(&datedRecord{at, *r})
			}
		}
		return nil
	})
	for _, r := range newest.Sorted() {
		out.Observations = append(out.Observations, answer.ObservationOf(&r.Record))
	}
	return out, err
}
