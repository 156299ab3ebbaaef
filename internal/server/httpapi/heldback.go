package httpapi

import (
	"context"
	"errors"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

func (s *Server) routeHeldBack() {
	route(s, "GET /v1/held-back", Staff.Reading(Refuses), "List the home-only repeats and withdrawals that could cross", s.heldBack)
	route(s, "POST /v1/held-back/release", Staff, "Let some of those cross", s.release)
}

// eachHeldBack visits, a partition at a time, those that the caller may release. An officer may release only a repeat that is held after a loss.
func (s *Server) eachHeldBack(ctx context.Context, visit func([]record.Record) error) error {
	since, err := s.reader.Past.FirstEra(ctx)
	if err != nil {
		return err
	}
	for p := range record.Partitions {
		held, err := s.ingest.HeldBack(ctx, record.Partition(p), since, ctx.Value(claimsKey{}).(trust.Claims).Role != trust.RoleOperator)
		if err == nil {
			err = visit(held)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) heldBack(ctx context.Context, _ *struct{}) (apitypes.HeldBack, error) {
	all := apitypes.HeldBack{Observations: []answer.Observation{}}
	err := s.eachHeldBack(ctx, func(held []record.Record) error {
		for i := range held {
			all.Observations = append(all.Observations, answer.ObservationOf(&held[i]))
		}
		return nil
	})
	return all, err
}

// release saves a shareable twin of each, with the same teller, number and stamp. Sending it again adds nothing.
func (s *Server) release(ctx context.Context, in *body[apitypes.Release]) (apitypes.Release, error) {
	wanted, released := map[record.ID]bool{}, apitypes.Release{IDs: []record.ID{}}
	for _, id := range in.Body.IDs {
		wanted[id] = true
	}
	err := s.eachHeldBack(ctx, func(held []record.Record) error {
		var twins []record.Record
		for _, r := range held {
			if id := r.ID(); wanted[id] {
				twins, released.IDs = append(twins, r.Shareable()), append(released.IDs, id)
			}
		}
		return errors.Join(s.Store.Save(ctx, twins)...)
	})
	return released, err
}
