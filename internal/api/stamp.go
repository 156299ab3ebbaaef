package api

import (
	"context"

	"entente/internal/intake"
	"entente/internal/record"
	"entente/internal/timeline"
	"entente/internal/trust"
)

// A stamper says who told the records of one batch, and when they can have been made.
type stamper struct {
	header  *intake.Header
	token   *timeline.Reading // nil if the batch has none that proves anything
	arrival timeline.Reading
	teller  *record.Teller // of the last record

	unbounded []string // the warning for a stamp with no earliest
}

func (s *Server) newStamper(ctx context.Context, source trust.Claims, h *intake.Header) (*stamper, error) {
	arrival, err := s.Keeper.Now(ctx)
	if err != nil {
		return nil, err
	}
	st := &stamper{header: h, arrival: arrival, teller: record.Intern(s.Identity.Network, source.Name, h.Boot, source.Authority, source.Level)}
	if h.TimeToken != "" {
		const effect = ", so this report can be provably later than no other"
		// A token that is damaged, foreign or too old to relate only fails to narrow the stamp.
		if st.token, err = s.Keeper.ReadToken(h.TimeToken, arrival.Era); err != nil {
			st.unbounded = []string{"time_token: " + err.Error() + effect}
		} else {
			st.unbounded = []string{"observed_at: does not fit the time token" + effect}
		}
	}
	return st, nil
}

// stamp fills in the teller and stamp of an observation's record, and returns any warning.
func (s *stamper) stamp(r *record.Record, o *intake.Observation) []string {
	if t := s.teller; t.WitnessName != o.Witness {
		s.teller = record.Intern(t.Network, t.Source, record.JoinBoot(t.Boot, o.Witness), t.Authority, t.Level)
	}
	r.Teller, r.Stamp = s.teller, timeline.Bracket(s.token, s.arrival, s.header.Times(o))
	if r.Stamp.Earliest == record.NoEarliest {
		return s.unbounded
	}
	return nil
}
