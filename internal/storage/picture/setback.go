package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A witness's last place may be dated before an earlier one. It was sent late, or its clock was set back and it is the newest.
// Nothing can tell which, so the thing is shown where each story puts it.

// mostAlsoAt bounds how many such places a thing is given.
const mostAlsoAt = 8

// lostDateMS is how long before its arrival a date must be, for its clock to be taken to have lost the date.
const lostDateMS = 7 * 24 * 3_600_000

// A timing gives a sighting its moment.
type timing func(*verdict.Policy, *run.Sighting) moment

// timeAtHome is timeOf by the crossings of the sighting's own network alone.
func timeAtHome(policy *verdict.Policy, s *run.Sighting) moment {
	return moment{label: policy.Order.Skews().Unfold(s.Teller.Network, s.EraZero, s.At)}
}

func hasDate(s run.Sighting) bool { return s.Arrived != 0 }

// setBack returns the sightings, which it may have pruned, and the bids of such places with home-only ones and without.
func setBack(policy *verdict.Policy, sightings []run.Sighting) (_ []run.Sighting, shown, shared []bid) {
	if !slices.ContainsFunc(sightings, hasDate) {
		return sightings, nil, nil
	}
	sightings = run.PruneSightings(sightings)
	open := slices.DeleteFunc(slices.Clone(sightings), func(s run.Sighting) bool { return s.HomeOnly })
	return sightings, toldOutOfTurn(policy, sightings, timeOf), toldOutOfTurn(policy, open, timeOf)
}

// setBackAtHome is setBack for a summary.
func setBackAtHome(policy *verdict.Policy, sightings []run.Sighting) ([]run.Sighting, []bid) {
	if !slices.ContainsFunc(sightings, hasDate) {
		return sightings, nil
	}
	sightings = run.PruneSightings(sightings)
	return sightings, toldOutOfTurn(policy, sightings, timeAtHome)
}

// toldOutOfTurn takes pruned sightings. It returns bids for copies of such places, timed by their arrival, and the best first.
func toldOutOfTurn(policy *verdict.Policy, sightings []run.Sighting, time timing) (found []bid) {
	voices := map[voice][]bid{}
	for _, s := range sightings {
		if class, counts := policy.Trust(s.Teller, s.Lineage, s.Bulletin); counts && s.Lineage == verdict.FirstHand && feedOf(&s) == "" {
			b := bid{&s, class, time(policy, &s)}
			voices[b.voice(policy)] = append(voices[b.voice(policy)], b)
		}
	}
	arrival := func(b bid) moment {
		s := *b.Sighting
		s.At = cmp.Or(s.Arrived, s.At)
		return time(policy, &s)
	}
	for _, said := range voices {
		last := slices.MaxFunc(said, func(a, b bid) int {
			return cmp.Or(arrival(a).compare(arrival(b)), record.CompareTellers(a.Teller, b.Teller))
		})
		arrived := arrival(last)
		for _, b := range said { // within a boot, numbers give the order of telling
			if b.Teller == last.Teller && b.Seq > last.Seq {
				last = b
			}
		}
		datedLater := func(b bid) bool { return b.Sighting != last.Sighting && b.at.compare(last.at) >= 0 }
		// A withdrawal with no date ends when it was made, and may have waited in the same outbox. The field agent's take dated places so.
		takesIt := func(b bid) bool {
			return !b.Known() && b.Teller != last.Teller && b.Arrived == 0 && datedLater(b) && last.Arrived-last.At < lostDateMS
		}
		if last.Arrived != 0 && last.Known() && slices.ContainsFunc(said, datedLater) && !slices.ContainsFunc(said, takesIt) {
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

// withAlsoAt returns an origin's bids, with one above its best that has all the places which that may have.
func withAlsoAt(policy *verdict.Policy, maybe, bids []bid) []bid {
	if len(maybe) == 0 {
		return bids
	}
	place, leader := best(policy, slices.Clone(bids))
	joined, class := alsoAt(maybe, place, leader)
	if joined == place {
		return bids
	}
	all := maybe[0]
	if leader.Sighting != nil && leader.class == class {
		all.at = leader.at
	}
	all.Sighting, all.at.label = new(*all.Sighting), all.at.label+1
	all.Place, all.Seq = joined, 1<<64-1
	return append(bids, all)
}
