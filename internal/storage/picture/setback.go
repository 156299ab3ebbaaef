package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A witness's last place may be dated before an earlier one. It was sent late, or its clock was set back and it is the newest.
// Nothing can tell which, so the thing is shown where each story puts it.

// mostAlsoAt bounds how many such places a thing is given.
const mostAlsoAt = 8

// A timing gives a sighting its moment.
type timing func(*verdict.Policy, *run.Sighting) moment

// timeAtHome is timeOf by the crossings of the sighting's own network alone.
func timeAtHome(policy *verdict.Policy, s *run.Sighting) moment {
	return moment{label: policy.Order.Skews().Unfold(s.Teller.Network, s.EraZero, s.At)}
}

func hasDate(s run.Sighting) bool { return s.Arrived != 0 || s.Aside && s.Known() }

// setBack returns the sightings, which it may have pruned, and the bids of such places with home-only ones and without.
func setBack(policy *verdict.Policy, sightings []run.Sighting) (_ []run.Sighting, shown, shared []bid) {
	if !slices.ContainsFunc(sightings, hasDate) {
		return sightings, nil, nil
	}
	sightings = run.PruneSightings(sightings)
	open := slices.DeleteFunc(slices.Clone(sightings), func(s run.Sighting) bool { return s.HomeOnly })
	return sightings, toldOutOfTurn(policy, sightings, timeOf), toldOutOfTurn(policy, open, timeOf)
}

// setBackAtHome is setBack for a summary, which sends those places apart from the others.
func setBackAtHome(policy *verdict.Policy, sightings []run.Sighting) (_ []run.Sighting, also []summary.Sighting) {
	if !slices.ContainsFunc(sightings, hasDate) {
		return sightings, nil
	}
	sightings = run.PruneSightings(sightings)
	maybe := toldOutOfTurn(policy, sightings, timeAtHome)
	for _, b := range maybe[:min(len(maybe), mostAlsoAt)] {
		also = append(also, summary.Sighting{Attribute: b.Attribute, Teller: b.Teller, At: b.at.label, Place: b.Place, Also: true})
	}
	return sightings, also
}

// toldOutOfTurn takes pruned sightings. It returns bids for copies of such places, timed by their arrival, and the best first.
func toldOutOfTurn(policy *verdict.Policy, sightings []run.Sighting, time timing) (found []bid) {
	voices, replaced := map[voice][]bid{}, map[run.Post]uint64{} // the number below which a boot has been
	for _, s := range sightings {
		class, counts := policy.Trust(s.Teller, s.Lineage, s.Bulletin)
		if !counts || s.Lineage != verdict.FirstHand || feedOf(&s) != "" {
			continue
		}
		switch b := (bid{&s, class, time(policy, &s)}); {
		case !s.Aside:
			voices[b.voice(policy)] = append(voices[b.voice(policy)], b)
		case s.Known():
			found = append(found, b)
		default:
			replaced[b.boot()] = max(replaced[b.boot()], s.Seq)
		}
	}
	arrival := func(b bid) moment {
		s := *b.Sighting
		s.At = cmp.Or(s.Arrived, s.At)
		return time(policy, &s)
	}
	for _, said := range voices {
		// A plain report ends when it was made, so a dated one from the same outbox seems to come after it, until the field agent says otherwise.
		unreplaced := slices.DeleteFunc(slices.Clone(said), func(b bid) bool { return b.Arrived != 0 && b.Seq < replaced[b.boot()] })
		if len(unreplaced) == 0 {
			continue
		}
		last := slices.MaxFunc(unreplaced, func(a, b bid) int {
			return cmp.Or(arrival(a).compare(arrival(b)), record.CompareTellers(a.Teller, b.Teller))
		})
		arrived := arrival(last)
		for _, b := range unreplaced { // within a boot, numbers give the order of telling
			if b.Teller == last.Teller && b.Seq > last.Seq {
				last = b
			}
		}
		datedLater := func(b bid) bool { return b.Sighting != last.Sighting && b.at.compare(last.at) >= 0 }
		if last.Arrived != 0 && last.Known() && slices.ContainsFunc(said, datedLater) {
			found = append(found, bid{last.Sighting, last.class, arrived})
		}
	}
	slices.SortFunc(found, func(a, b bid) int {
		return cmp.Or(b.compare(a), record.CompareTellers(a.Teller, b.Teller), cmp.Compare(a.Attribute, b.Attribute))
	})
	return found
}

// alsoAt adds to the place that a bid has led to those of some such bids that may be better. It also returns the best class.
func alsoAt(maybe []bid, place geometry.Place, leader bid) (geometry.Place, int) {
	var places []geometry.Place
	if place.Known() {
		places = append(places, place)
	}
	class := leader.class
	for _, b := range maybe[:min(len(maybe), mostAlsoAt)] {
		better := leader.Sighting == nil || cmp.Or(b.class-leader.class, b.at.compare(leader.at)) >= 0
		if better && !slices.Contains(places, b.Place) && (b.Shape != "" || place.Shape == "" || !liesOn(b.Place, place)) {
			places, class = append(places, b.Place), max(class, b.class)
		}
	}
	if len(places) == 0 {
		return place, class
	}
	slices.SortFunc(places, run.ComparePlaces)
	return geometry.Join(places...), class
}
