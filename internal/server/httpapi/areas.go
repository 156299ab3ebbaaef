package httpapi

import (
	"context"
	"fmt"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/areafile"
)

func (s *Server) routeAreas() {
	route(s, "GET /v1/areas", Readers, "List the network's areas", func(ctx context.Context, in *StaleParam) (out answer.Areas, err error) {
		out.Areas, err = s.reader.Areas.List(ctx, in.Stale)
		return out, err
	})
	route(s, "POST /v1/areas/remove", Operators, "Remove areas, and list those that are left", s.removeAreas)

	op := s.operation("POST /v1/areas", Operators, "Load areas from a GeoJSON file, and list those that it has")
	op.Middlewares, op.MaxBodyBytes = s.guard(Operators), areafile.MaxBytes
	huma.Register(s.api, op, func(ctx context.Context, in *areasFile) (*body[answer.Areas], error) {
		out, err := s.loadAreas(ctx, in)
		if err != nil {
			return nil, s.problemOf(err)
		}
		return &body[answer.Areas]{out}, nil
	})
}

type areasFile struct {
	Property string `query:"name_property" doc:"The property that has each feature's name. The default is the one that is called a name."`
	Name     string `query:"name" doc:"The whole file is one area, of this name."`
	Replace  bool   `query:"replace" doc:"Remove every area that the file lacks."`
	DryRun   bool   `query:"dry_run" doc:"Only read the file."`
	RawBody  []byte `contentType:"application/geo+json"`
}

func (s *Server) loadAreas(ctx context.Context, in *areasFile) (out answer.Areas, _ error) {
	leave, err := admit(ctx, oneOf(s.pools.scans))
	if err != nil {
		return out, err
	}
	defer leave()
	if err := s.Store.Budget.Room(); err != nil {
		return out, err
	}
	loaded, warnings, err := areafile.Read(in.RawBody, areafile.Options{Property: in.Property, Name: in.Name})
	if out.Warnings = warnings; err != nil {
		return out, problem(http.StatusBadRequest, "file: %v", err)
	}
	for _, a := range loaded {
		out.Areas = append(out.Areas, a.Area)
	}
	verb := map[bool]string{false: "load", true: "replace all with"}[in.Replace]
	trailOf(ctx).subjects = subjectsAfter(verb, in.DryRun, out.Areas, func(a answer.Area) string { return a.Name })
	if in.DryRun {
		return out, nil
	}
	return out, s.reader.Areas.Load(ctx, loaded, in.Replace)
}

// removeAreas only warns of a name that no area has, since a retry finds none.
func (s *Server) removeAreas(ctx context.Context, in *body[apitypes.AreaNames]) (out answer.Areas, _ error) {
	if n := len(in.Body.Names); n == 0 || n > areafile.MaxAreas {
		return out, problem(http.StatusBadRequest, "names: give from 1 to %d", areafile.MaxAreas)
	}
	unknown, err := s.reader.Areas.Remove(ctx, in.Body.Names)
	if err != nil {
		return out, err
	}
	for _, name := range unknown {
		out.Warnings = append(out.Warnings, fmt.Sprintf("no area is named %.100q", name))
	}
	out.Areas, err = s.reader.Areas.List(ctx, false)
	return out, err
}
