package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
)

// A glimpse is what an answer showed of a fact that the history must not change.
type glimpse struct {
	what, thing, network string
	call                 span
	points               []point
	policy, outline      string
	homeOnly, summarised bool
}

// picturePoints returns every point of a fact. The picture's may be one of an earlier era, put in the labels of a later.
func picturePoints(thing string, imports map[string]answer.Import) []point {
	points := importPoints(imports)
	for origin, p := range imports {
		at := p.PictureAsOf
		if strings.HasPrefix(thing, "bridge/") {
			at = p.UrgentAsOf
		}
		if at != nil {
			points = append(points, point{origin, p.PictureEra, *at})
		}
	}
	return points
}

// glimpse notes a fact, and checks that its points are in order. The caller holds h.mu.
func (h *history) glimpse(what string, n *network, began time.Duration, fact *client.Fact) {
	for origin, p := range fact.Imports {
		if p.PictureAsOf != nil && (p.UrgentAsOf == nil || p.UrgentAsOf.Before(*p.PictureAsOf) || p.Era == p.PictureEra && p.PictureAsOf.Before(*p.AsOf)) {
			h.breach("P5", "%s: the points of %s are out of order: %+v", what, origin, p)
		}
	}
	var votes []string
	for _, in := range fact.Inputs {
		if in.FromSummary && !fact.Imports[in.Network].Summary {
			h.breach("P5", "%s: an input is from a summary of %s, of which its imports say nothing", what, in.Network)
		}
		if in.Weight > 0 {
			votes = append(votes, fmt.Sprint(in.Network, " ", in.Source, " ", in.Role, " ", in.Weight))
		}
	}
	slices.Sort(votes)
	if fact.FromSummary {
		h.tally.Summarised++
	}
	h.glimpses = append(h.glimpses, glimpse{
		what, fact.Thing, n.name, span{began, h.w.now()}, picturePoints(fact.Thing, fact.Imports), fact.PolicyVersion,
		fmt.Sprintf("%s %v, rank %d %v, by %q", fact.Status, fact.Value, fact.Rank, fact.Reasons, votes), fact.HomeOnly, fact.FromSummary,
	})
}

// checkPictures checks that answers which owed the very same reports, under one policy, showed the
// same. So what a summary gave is compared with what the origin's records gave, there or here.
func (h *history) checkPictures() {
	h.mu.Lock()
	defer h.mu.Unlock()
	type basis struct {
		thing, policy, home string
		reports             int
	}
	first := map[basis]glimpse{}
	for _, g := range h.glimpses {
		owed := map[string]time.Duration{g.network: g.call.from}
		for _, p := range g.points {
			if before, known := h.surelyBefore(p, g.call.to); known {
				owed[p.origin] = max(owed[p.origin], before)
			}
		}
		b, unsure := basis{thing: g.thing, policy: g.policy}, false
		for _, r := range h.reports {
			if r.Thing != g.thing || r.Attribute != "status" || r.made.from > g.call.to {
				continue
			}
			if b.reports++; !r.HomeOnly || r.network == g.network {
				unsure = unsure || r.saved >= owed[r.network] || g.call.from < r.hiddenUntil || h.mayBeRecalled(r)
			}
		}
		if g.homeOnly {
			b.home = g.network
		}
		if other, seen := first[b]; !unsure && !seen {
			first[b] = g
		} else if !unsure && (g.summarised || other.summarised) {
			if h.tally.SummariesCompared++; g.outline != other.outline {
				h.breach("P4", "%s: is %s, but on the same reports %s is %s", g.what, g.outline, other.what, other.outline)
			}
		}
	}
}

// summarised checks an input that has no number, since it comes from a summary. It returns the
// latest first-hand report that it may stand for. The caller holds h.mu.
func (h *history) summarised(what string, n *network, thing string, in answer.Input) (latest *report) {
	made := false
	for _, r := range h.reports {
		if r.network == in.Network && r.source == in.Source && r.Thing == thing && r.Attribute == "status" && !r.HomeOnly &&
			r.authority == in.Authority && r.level == in.Level && r.Bulletin == in.Bulletin && r.Withdrawn == in.Withdrawn &&
			(r.Withdrawn || *in.Value == r.Value) &&
			// A summary does not say what a repeat repeats, so only its role tells one, until it is replaced.
			(in.Role == "replaced" || (r.Repeats == nil) == (in.Role != "repeat")) {
			if made = true; firstHand(r) {
				latest = r
			}
		}
	}
	if !made || in.Network == n.name {
		h.breach("P2", "%s: no partner made %+v %v", what, in, in.Value)
	}
	return latest
}

// mayBeCold reports whether its network may have set a report aside, so that a summary leaves it out.
func (h *history) mayBeCold(r *report) bool {
	return slices.ContainsFunc(h.reports, func(later *report) bool {
		return later.network == r.network && later.Thing == r.Thing && later.made.to-r.made.from > window
	})
}

// madeOn returns a span that holds all of a source's reports on a thing.
func (h *history) madeOn(thing, network, source string) span {
	all := span{from: never}
	for _, r := range h.reports {
		if r.Thing == thing && r.network == network && r.source == source {
			all = span{min(all.from, r.made.from), max(all.to, r.made.to)}
		}
	}
	return all
}
