package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A list's places are ordered as its values are: by its feed's numbering, whoever loaded it and however old its rows.

// feedOf returns what names the feed of a sighting, or "" if it is of none.
func feedOf(s *run.Sighting) string {
	if s.Lineage == verdict.Bulletin {
		if series := (record.Edition{Series: record.SeriesOf(s.Bulletin)}); series.OfFeed() {
			return series.Series
		}
	} else if feed, _, imports := record.FeedOf(s.Teller); imports && s.Lineage == verdict.FirstHand {
		return feed
	}
	return ""
}

func byList(a, b bid) int {
	if a.Lineage == verdict.Bulletin {
		return editionOf(a.Bulletin).Compare(editionOf(b.Bulletin))
	}
	return cmp.Compare(a.revision(), b.revision())
}

// revision is 0 for a report that only its own loader numbered.
func (b bid) revision() uint64 {
	if _, lists, _ := record.FeedOf(b.Teller); lists {
		return record.Revision(b.Seq)
	}
	return 0
}

// withoutRelisted returns the bids but for each place or withdrawal of a feed that has since given a place.
func withoutRelisted(policy *verdict.Policy, bids []bid) []bid {
	type feed struct{ attribute, network, authority, name string }
	if len(bids) < 2 || !slices.ContainsFunc(bids, func(b bid) bool { return feedOf(b.Sighting) != "" }) {
		return bids
	}
	feeds, kept := map[feed][]bid{}, make([]bid, 0, len(bids))
	for _, b := range bids {
		of := feed{attribute: b.Attribute, name: feedOf(b.Sighting)}
		if b.Lineage != verdict.Bulletin {
			of.network, of.authority = b.Teller.Network, b.Teller.Authority
		}
		if of.name == "" {
			kept = append(kept, b)
		} else {
			feeds[of] = append(feeds[of], b)
		}
	}
	for _, listed := range feeds {
		slices.SortFunc(listed, func(a, b bid) int { return cmp.Or(byList(b, a), b.compare(a)) })
		var placers []bid // the newest of each class
		for _, x := range listed {
			if !slices.ContainsFunc(placers, func(y bid) bool {
				return byList(y, x) > 0 && y.class >= min(x.class, policy.Treaty.CredibleClass) && (x.Shape == "" || y.Shape != "" || !liesOn(y.Place, x.Place))
			}) {
				kept = append(kept, x)
			}
			if x.Known() && (placers == nil || x.class > placers[len(placers)-1].class) {
				placers = append(placers, x)
			}
		}
	}
	return kept
}

// isUnread reports whether a sighting is of a list's cell with no reading, which may have left a hazard standing.
func isUnread(s *run.Sighting) bool {
	return feedOf(s) != "" && record.BasisOf(s.Bulletin) == record.Unread
}
