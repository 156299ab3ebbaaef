package past

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/store"
)

// This file alone says whether a partner's reports are behind: for the list of merges, for GET /v1/links, and so for every display.

// lateAfter is how much later than it was due an import point must be, for that to be a merge.
const lateAfter = 10 * time.Second

// dueAfter returns the age at which the next import point is due. A relay is asked for one half as often as a link gives one.
func dueAfter(shown answer.Import) time.Duration {
	if shown.Relayed {
		return 2 * watch.Heartbeat
	}
	return watch.Heartbeat
}

func cutOff(i answer.Import) bool { return i.Link != route.Up && !i.Relayed }

// pointOf takes what this store has just labelled.
func pointOf(shown answer.Import) watermark.Point {
	point, _ := watermark.Parse(shown.AsOf, shown.Era)
	point.Carried = shown.Carried
	return point
}

// Partner says how far behind an import point is, at a time that may be zero. It leaves out the backlog.
func (s *Service) Partner(network string, shown answer.Import, now Time) answer.Partner {
	p := answer.Partner{Import: shown}
	if era, err := strconv.ParseUint(cmp.Or(shown.Era, shown.PictureEra), 10, 64); now.Era != 0 && err == nil {
		order, ours, theirs := s.store.Keeper.Order(), s.Instant(now).EraKey, timeline.EraKey{Network: network, Era: record.Era(era)}
		if ms, ok := order.Floor(ours, now.MS, theirs); ok {
			label := Time{Era: theirs.Era, MS: ms}.Label()
			if shown.AsOf != nil {
				p.LeastAge = new(max(0, label.Sub(*shown.AsOf).Seconds()))
			}
			// A gap that no clock survived is crossed one way only, and may have been of any length.
			if order.Relation(theirs, ours) != nil {
				p.Now = &label
			}
		}
	}
	linked, up := s.store.Puller.LinkedFor(network)
	if !up {
		return p
	}
	returned, heard, watching := s.store.Puller.PartnerTime(network)
	sameEra := heard.Label() != nil && heard.Era.Name() == cmp.Or(shown.Era, shown.PictureEra)
	if sameEra && p.Now != nil && heard.Label().After(*p.Now) {
		p.Now = heard.Label()
	}
	if p.Now != nil {
		p.LinkedAt = new(p.Now.Add(-linked).Truncate(time.Millisecond))
	}
	p.Merging = p.AsOf == nil || p.Now == nil || ageOf(p) > min(linked, dueAfter(shown)+lateAfter) || watching && (!sameEra || p.AsOf.Before(*returned.Label()))
	return p
}

// ageOf returns the least age of a partner's import point that is known, or zero.
func ageOf(p answer.Partner) time.Duration {
	switch {
	case p.AsOf != nil && p.Now != nil:
		return p.Now.Sub(*p.AsOf)
	case p.LeastAge != nil:
		return time.Duration(*p.LeastAge * float64(time.Second))
	}
	return 0
}

// Stalled returns why nothing comes from a partner that is merging, as answer.Partner has it.
func (s *Service) Stalled(network string, p answer.Partner) string {
	stores := store.Peers(s.store)
	switch l := stores.Layout(); {
	case !p.Merging:
		return ""
	case slices.ContainsFunc(record.AllPartitions(), func(part record.Partition) bool { return !stores.HasMajority(l, part, (*peers.Peer).Down) }):
		return answer.StalledHome
	case s.lags.quietFor(network, s.clocks()) <= lateAfter:
		return ""
	case p.Backlog > 0:
		return answer.StalledBacklog
	}
	return answer.StalledPartner
}
