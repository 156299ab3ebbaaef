package httpapi

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/ingest"
)

func (s *Server) routeWrites() {
	route(s, "GET /v1/time", Members.Reading(OwnView), "Read the network's time, and get a time token", s.time)

	// This route decodes for itself, so that one bad row cannot sink a batch. It is
	// described from the types that it decodes into.
	const pattern = "POST /v1/observations"
	op := s.operation(pattern, Writers, "Save a batch of observations")
	op.RequestBody = &huma.RequestBody{Required: true, Content: map[string]*huma.MediaType{
		jsonType: media[intake.Batch](s), intake.CompactType: binaryMedia(),
	}}
	op.Responses = map[string]*huma.Response{
		// Listing the compact answer too would make a generated client's result a union of the two.
		"200":     {Description: "A result for each observation. A compact batch gets a compact answer.", Content: map[string]*huma.MediaType{jsonType: media[intake.Receipt](s)}},
		"default": {Description: "Error", Content: map[string]*huma.MediaType{"application/problem+json": media[huma.ErrorModel](s)}},
	}
	s.api.OpenAPI().AddOperation(&op)
	s.Mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if err := s.write(w, r); err != nil {
			p := s.problemOf(err)
			s.meters.writeFailed(p)
			s.WriteError(w, p)
		}
	})
}

func (s *Server) time(ctx context.Context, in *struct{}) (apitypes.Time, error) {
	now, err := s.Keeper.Now(ctx)
	if err != nil {
		return apitypes.Time{}, err
	}
	token := s.Keeper.Token()
	if floor, ok := s.Keeper.Floor(); ok && floor.Era != now.Era {
		return s.time(ctx, in) // the store has just changed era, and the token must be of the time shown
	}
	label := func(ms int64) time.Time { return now.Era.Label(time.Duration(ms) * time.Millisecond) }
	slip := s.Keeper.Order().Slip(timeline.EraKey{Network: s.Identity.Network, Era: now.Era}) / 1000
	return apitypes.Time{Token: token, Earliest: label(now.Earliest), Latest: label(now.Latest), Era: now.Era.Name(), Slip: slip}, nil
}

func (s *Server) write(w http.ResponseWriter, r *http.Request) error {
	source, err := s.authorize(w, r, Writers)
	if errors.Is(err, errOtherSite) {
		hearRefused(s, r, source)
	}
	if err != nil {
		return err
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return problem(http.StatusUnsupportedMediaType, "Content-Encoding: send the batch uncompressed")
	}
	body, release, err := readBody(r, intake.MaxBody, s.pools.bodies, source.Name)
	defer release()
	if err != nil {
		return err
	}
	receipt, version, err := s.take(r, source, body)
	if err != nil {
		return err
	}
	return writeReceipt(w, receipt, version)
}

// take saves a batch that has wholly arrived, once there is room for the work. It also returns the batch's version.
func (s *Server) take(r *http.Request, source trust.Claims, body []byte) (*intake.Receipt, byte, error) {
	open, size := openerOf(r), len(body)
	leave, err := s.admitWrite(r.Context(), source.Name, body, open)
	if err != nil {
		return nil, 0, err
	}
	defer leave()
	batch, err := open(body)
	if err == nil {
		err = batch.Check()
	}
	if err != nil {
		return nil, 0, malformed(err)
	}
	receipt, err := s.saveInParts(r.Context(), source, batch, size)
	return receipt, batch.Version, err
}

func openerOf(r *http.Request) func([]byte) (*intake.Reader, error) {
	if strings.HasPrefix(r.Header.Get("Content-Type"), intake.CompactType) {
		return intake.ReadCompact
	}
	return intake.ReadJSON
}

func malformed(err error) error {
	if _, ok := errors.AsType[*intake.FieldError](err); ok {
		return err
	}
	return problem(http.StatusBadRequest, "request: %v", err)
}

// save checks, stamps and saves a batch, or a part of one. See saveInParts for afterGap.
func (s *Server) save(ctx context.Context, source trust.Claims, stamper *stamper, batch *intake.Reader, afterGap bool) ([]intake.Result, error) {
	d := draft{Server: s, terms: s.Board.State().Treaty(), exact: batch.Exact, rows: make([]ingest.Row, batch.Count)}
	s.disks.Watch()
	d.screen = s.speller.Screen(ctx, d.terms)
	if err := d.read(batch, stamper, source); err != nil {
		return nil, err
	}
	d.screenRulings(ctx, source)
	if err := d.respell(ctx); err != nil {
		return nil, err
	}
	d.refuseSlips(ctx)
	if afterGap {
		d.putOffCitations()
	}
	d.putOffOvergrown(ctx)
	d.putOffClones(ctx)
	if first := d.firstPending(); first != nil {
		s.meters.stamped(first.Stamp)
		s.ingest.Write(ctx, d.rows)
	}
	d.askAgain()
	d.warnOfUnlisted(ctx)
	return d.results()
}
