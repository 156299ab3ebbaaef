package httpapi

import (
	"context"
	"math"
	"net/http"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/fairshare"
)

// A stamper says who told the records of one batch, and when they can have been made.
type stamper struct {
	header  *intake.Header
	token   *timeline.Reading // nil if the batch has none that proves anything
	arrival timeline.Reading
	order   *timeline.Order
	teller  *record.Teller // of the next record
	terms   *treaty.Treaty // may be nil

	unbounded []string // the warning for a stamp with no earliest
}

var errTooManyNames = problem(http.StatusTooManyRequests,
	"boot: this source's boots and witnesses take their share of this store's memory; use earlier ones, or have the store started with more --memory")

// tellerOf returns the teller of a caller's joined boot, or else errTooManyNames. It is for a report, or for a read if that is nil.
func (s *Server) tellerOf(source trust.Claims, boot string, r *record.Record) (*record.Teller, error) {
	room := func() bool {
		return fairshare.RoomForName(s.Store.Budget, s.Identity.Network, source.Name, s.Store.NameBytes(s.Identity.Network)) || r != nil && s.ingest.Graces(source.Name, r)
	}
	if t := record.InternIf(room, s.Identity.Network, source.Name, boot, source.Authority, source.Level); t != nil {
		return t, nil
	}
	return nil, errTooManyNames
}

func (s *Server) newStamper(ctx context.Context, h *intake.Header) (*stamper, error) {
	arrival, err := s.Keeper.Now(ctx)
	if err != nil {
		return nil, err
	}
	st := &stamper{header: h, arrival: arrival, order: s.Keeper.Order()}
	if h.TimeToken != "" && h.TimeToken != intake.UnknownTime {
		const effect = ", so this report can be provably later than no other"
		// A token that is damaged, foreign or too old to relate only fails to narrow the stamp.
		if st.token, err = s.Keeper.ReadToken(h.TimeToken, arrival.Era); err != nil {
			st.unbounded = []string{"time_token: " + err.Error() + effect + ", and is overdue at once"}
		} else {
			st.unbounded = []string{"observed_at: does not fit the time token" + effect}
		}
	}
	return st, nil
}

// turnTo gives the stamper the teller of one of its source's witnesses.
func (s *Server) turnTo(st *stamper, source trust.Claims, witness string, r *record.Record) error {
	if st.teller != nil && st.teller.WitnessName == witness {
		return nil
	}
	teller, err := s.tellerOf(source, record.JoinBoot(st.header.Boot, witness), r)
	if err == nil {
		st.teller = teller
	}
	return err
}

func (s *stamper) times(r *record.Record, o *intake.Observation) timeline.DeviceTimes {
	device := s.header.Times(o)
	device.TokenLost = s.token == nil && s.header.TimeToken != ""
	if s.terms != nil && !device.ObservedAt.IsZero() && device.SentAt.IsZero() { // it matters to no other
		device.Warns = s.terms.Rule(record.KindOf(r.Thing), r.Attribute).Sense(r.Value).Warns()
	}
	return device
}

// backdates leaves out an imported list's rows, which their feed's numbering orders.
func (s *stamper) backdates(device timeline.DeviceTimes) bool {
	_, listing, _ := record.FeedOf(s.teller)
	return !listing && device.Backdated()
}

// stamp fills in the teller and stamp of an observation's record, and returns any warning.
func (s *stamper) stamp(r *record.Record, o *intake.Observation) []string {
	device := s.times(r, o)
	r.Teller, r.Stamp = s.teller, s.order.Bracket(s.teller.Network, s.token, s.arrival, device)
	if lineage, _ := verdict.LineageOf(r); lineage == verdict.FirstHand && s.backdates(device) {
		r.Backdate(device.Aged())
	}
	if !r.Stamp.Bounded() {
		return s.unbounded
	}
	return nil
}

// flags say what else a store must know of an observation, to settle its record's lane and stamp.
func (s *stamper) flags(r *record.Record, o *intake.Observation) (flags writes.Flags) {
	if o.Shareable {
		flags = writes.Vouched
	}
	device := s.times(r, o)
	// Lost time may have been stated since an earlier try.
	stretched := s.order.LostSince(timeline.EraKey{Network: s.teller.Network, Era: s.arrival.Era}, math.MinInt64) > 0 && r.Stamp != timeline.Bracket(s.token, s.arrival, device)
	if stretched || timeline.Fickle(s.token, device, r.Stamp) || timeline.EndsLate(s.token, s.arrival, device) || s.backdates(device) || record.IsDoubt(r.Confidence) {
		flags |= writes.UnstableStamp
	}
	return flags
}
