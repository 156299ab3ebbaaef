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
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/fairshare"
	"example.org/entente/internal/service/query"
)

func (s *Server) routeWrites() {
	route(s, "GET /v1/time", Members, "Read the network's time, and get a time token", s.time)

	// This route decodes for itself, so that one bad row cannot sink a batch. It is
	// described from the types that it decodes into.
	const pattern = "POST /v1/observations"
	op := operation(pattern, Writers, "Save a batch of observations")
	op.RequestBody = &huma.RequestBody{Required: true, Content: map[string]*huma.MediaType{
		jsonType: media[intake.Batch](s), intake.CompactType: binaryMedia(),
	}}
	op.Responses = map[string]*huma.Response{
		"200": {Description: "A result for each observation, encoded as the request was.", Content: map[string]*huma.MediaType{
			jsonType: media[intake.Receipt](s), intake.CompactType: binaryMedia(),
		}},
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
	return apitypes.Time{Token: token, Earliest: label(now.Earliest), Latest: label(now.Latest), Era: now.Era.Name()}, nil
}

func (s *Server) write(w http.ResponseWriter, r *http.Request) error {
	source, err := s.authorize(r, Writers)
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
	size := len(body)
	leave, err := s.admitWrite(r.Context(), source.Name, size)
	if err != nil {
		return nil, 0, err
	}
	defer leave()
	open := intake.ReadJSON
	if strings.HasPrefix(r.Header.Get("Content-Type"), intake.CompactType) {
		open = intake.ReadCompact
	}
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

func malformed(err error) error {
	if _, ok := errors.AsType[*intake.FieldError](err); ok {
		return err
	}
	return problem(http.StatusBadRequest, "request: %v", err)
}

// save checks, stamps and saves a batch, or a part of one. See saveInParts for afterGap.
func (s *Server) save(ctx context.Context, source trust.Claims, stamper *stamper, batch *intake.Reader, afterGap bool) ([]intake.Result, error) {
	d := draft{
		Server: s, terms: s.Board.State().Treaty(), exact: batch.Exact, hints: make([]query.Hint, batch.Count),
		results: make([]intake.Result, batch.Count), records: make([]record.Record, 0, batch.Count),
	}
	s.disks.Watch()
	d.screen = s.speller.Screen(ctx, d.terms)
	if err := d.read(batch, stamper, source); err != nil {
		return nil, err
	}
	if err := d.respell(ctx); err != nil {
		return nil, err
	}
	if afterGap {
		d.putOffCitations()
	}
	if d.putOffOvergrown(ctx); len(d.records) > 0 {
		s.meters.stamped(d.records[0].Stamp)
		if err := s.settle(d.results, d.records, d.commit(ctx)); err != nil {
			return nil, err
		}
	}
	return d.results, nil
}

// read checks and stamps each observation. Large batches take turns at it: all that are
// runnable at once stand between a single write and the processor, at each of its steps.
func (d *draft) read(batch *intake.Reader, stamper *stamper, source trust.Claims) error {
	const few = 16
	if batch.Count > few {
		d.pools.readers <- struct{}{}
		defer func() { <-d.pools.readers }()
	}
	var o intake.Observation
	for i := range d.results {
		r := &d.records[:cap(d.records)][len(d.records)]
		err := batch.Next(&o)
		if err == nil && source.Role == trust.RoleRelay {
			err = o.Retell()
		}
		if err == nil {
			err = o.Record(r)
		}
		if err == nil {
			err = d.turnTo(stamper, source, o.Witness, r)
		}
		if err == nil && !d.disks.Take(source.Name, r) && !d.reader.Graces(source.Name, r) {
			err = fairshare.ErrDiskShare
		}
		if err == nil {
			d.records, d.results[i].Warnings = d.records[:len(d.records)+1], stamper.stamp(r, &o)
			d.review(i, &o, stamper)
		} else if _, ok := errors.AsType[*intake.FieldError](err); ok {
			d.results[i].Error = err.Error()
		} else if errors.Is(err, errTooManyNames) || errors.Is(err, fairshare.ErrDiskShare) {
			d.results[i] = intake.Result{Error: err.Error(), Retry: true}
		} else {
			return malformed(err)
		}
	}
	return nil
}

// settle fills in the results that are still blank, from what Save said of their
// records. If none was saved, the whole request fails, so that clients move on.
func (s *Server) settle(results []intake.Result, records []record.Record, failures []error) error {
	var last error
	var text string
	next, settled := 0, 0
	for i := range results {
		if results[i].Error != "" {
			continue
		}
		if failures == nil || failures[next] == nil {
			results[i].ID, results[i].Stamp = records[next].ID(), records[next].Stamp
			settled++
		} else {
			if !errors.Is(failures[next], last) {
				last, text = failures[next], s.problemOf(failures[next]).Detail
			}
			if results[i] = (intake.Result{Error: text, Retry: !errors.Is(last, rpc.ErrRefused)}); !results[i].Retry {
				settled++
			}
		}
		next++
	}
	if settled == 0 {
		return last
	}
	return nil
}
