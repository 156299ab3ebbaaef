package httpapi

import (
	"archive/zip"
	"context"
	"net/http"
	"time"

	"example.org/entente/internal/service/incident"
)

type recordQuery struct {
	From     time.Time `query:"from" required:"true" doc:"The period's start, on this network's timeline."`
	To       time.Time `query:"to" required:"true" doc:"Its end."`
	Area     string    `query:"area" doc:"Things that some report puts in any of these areas, with commas between, or that none puts anywhere."`
	HomeOnly bool      `query:"home_only" doc:"Include home-only reports and restricted kinds."`
	Part     int       `query:"part" default:"-1" minimum:"-1" maximum:"32" doc:"Only this part, from 0 to 31, or 32 for the cover. The files of all 33 make a record."`
	StaleParam
}

// recordRoutes writes the records of incidents.
type recordRoutes struct{ *Server }

func routeRecord(s *Server) {
	routeStream(s, "GET /v1/record", Readers, "Get the signed record of a period and an area, with each report in Parquet", recordRoutes{s}.record, incident.MediaType)
}

func (s recordRoutes) record(ctx context.Context, out *stream, in *recordQuery) error {
	if s.Board.State().Rehearses() {
		return errRehearsal
	}
	w := incident.Writer{
		Scope: incident.Scope{From: in.From.UTC(), To: in.To.UTC(), HomeOnly: in.HomeOnly},
		Stale: in.Stale, Reader: s.reader, Policy: s.Store.Policy, Home: s.Identity.Network, Signer: s.Identity,
	}
	if !in.From.Before(in.To) {
		return problem(http.StatusBadRequest, "to: must be after from")
	} else if in.Area != "" {
		chosen, err := s.reader.Areas.Select(ctx, in.Area, in.Stale)
		if err != nil {
			return err
		}
		w.Atlas, w.Scope.Areas, w.Scope.Boundaries = chosen.Atlas, chosen.Names, chosen.Atlas.IDs
	}
	leave, err := admit(ctx, oneOf(s.pools.records))
	if err != nil {
		return err
	}
	defer leave()
	archive := zip.NewWriter(out)
	for part := 0; part <= incident.CoverPart && err == nil; part++ {
		switch {
		case in.Part >= 0 && part != in.Part:
		case part == incident.CoverPart:
			err = w.WriteCover(ctx, archive, s.Board.State())
		default:
			err = w.WritePart(ctx, archive, part)
		}
	}
	if err != nil {
		return err
	}
	return archive.Close()
}
