package verdict

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A loader knows only the lists that have reached its network. So its listing says whether it rests on a cell with no reading,
// or on a row that is missing, and the rule sees to it that neither ends what only evidence can.

// needsReading reports whether a listing or a doubt outlasts a cell with no reading. That a thing had gone does not: it is back.
func (h *evaluation) needsReading(x *bulletin) bool {
	return x.basis == record.Stated && h.rule.NeedsEvidence(&h.values[x.telling])
}

// enders are the leaders among some listings, and among those of them that are not of a cell with no reading.
type enders struct{ all, read leaders }

func newEnders() enders { return enders{leaders{}, leaders{}} }

// add takes listings from the newest down.
func (e enders) add(key string, y *bulletin) {
	if e.all.add(key, y); y.basis != record.Unread {
		e.read.add(key, y)
	}
}

// newestOver returns the newest listing that could end x. A loader that is not credible holds no senior's blank back.
func (h *evaluation) newestOver(e enders, key string, x *bulletin) (*bulletin, bool) {
	least := min(int(x.teller), h.rule.CredibleClass)
	if !h.needsReading(x) {
		return e.all.over(key, least)
	}
	y, found := e.read.over(key, least)
	if senior, is := e.all.over(key, least+1); is && least < h.rule.CredibleClass && (!found || senior.turn < y.turn) {
		return senior, true
	}
	return y, found
}

// dropUnread keeps in sight each of the listings that are left which the treaty cannot read, if it has left one of its feed standing.
// With a vote, it would set that one aside.
func (h *evaluation) dropUnread(kept []*bulletin) []*bulletin {
	unread := func(b *bulletin) bool { return b.basis == record.Unread && !h.withdraws(b) }
	if !slices.ContainsFunc(kept, unread) {
		return kept
	}
	stands := map[string]bool{}
	for _, b := range kept {
		if isListed(b) && h.needsReading(b) {
			stands[b.edition.Series] = true
		}
	}
	return slices.DeleteFunc(kept, func(b *bulletin) bool {
		out := unread(b) && stands[b.edition.Series] && h.values[b.telling].Sense != treaty.Hazard // a later treaty may read it
		if out {
			h.setOutOfTurn(b)
		}
		return out
	})
}

// A term is a listing of a cell, with the edition of its feed that ended it.
type term struct {
	*bulletin
	end record.Edition // zero if none has
}

// withdrawLeavers ends step 4.6. That a thing has left one list is no all-clear while any of its issuer's is more cautious,
// under any of its ids. Nor does it become one when that other list falls silent.
func (h *evaluation) withdrawLeavers() {
	const mostCompared = 64 // so that no lists make this quadratic; with more, all are withdrawn
	clears := func(b *bulletin) bool { return b.basis == record.NoRow && h.values[b.telling].Sense == treaty.Clear }
	if !slices.ContainsFunc(h.bulletins, clears) {
		return
	}
	terms, left := h.listedTerms(), setOf(h.bulletins)
	leavers := slices.DeleteFunc(slices.Clone(h.bulletins), func(b *bulletin) bool { return !clears(b) })
	h.bulletins = slices.DeleteFunc(h.bulletins, func(gone *bulletin) bool {
		out := clears(gone) && (len(leavers) > mostCompared || slices.ContainsFunc(terms, func(x term) bool {
			return x.issuer.Prefix == gone.issuer.Prefix && h.values[x.telling].Graver(&h.values[gone.telling]) &&
				(left[x.bulletin] || x.end.Series != "" && x.end.Compare(gone.edition) > 0)
		}))
		if out {
			h.inputs[gone.telling].Role = RoleWithdrawal
		}
		return out
	})
}

func (h *evaluation) byFeed(a, b *bulletin) int {
	return cmp.Or(strings.Compare(a.edition.Series, b.edition.Series), cmp.Compare(h.claims[a.telling].scope(), h.claims[b.telling].scope()))
}

// listedTerms returns one for each of the fact's listings that has a cell's value.
func (h *evaluation) listedTerms() (terms []term) {
	var listings []*bulletin
	for k := range h.room {
		if isListed(&h.room[k]) {
			listings = append(listings, &h.room[k])
		}
	}
	slices.SortFunc(listings, func(a, b *bulletin) int { return cmp.Or(h.byFeed(a, b), b.edition.Compare(a.edition)) })
	for feed := range runsOf(listings, func(a, b *bulletin) bool { return h.byFeed(a, b) == 0 }) {
		next := make([]record.Edition, h.rule.CredibleClass+1) // by the teller class that it can end
		for edition := range runsOf(feed, func(a, b *bulletin) bool { return a.edition == b.edition }) {
			for _, x := range edition {
				if x.basis != record.NoRow && !h.withdraws(x) {
					terms = append(terms, term{x, next[min(int(x.teller), h.rule.CredibleClass)]})
				}
			}
			for _, y := range edition {
				for class := 0; y.basis != record.Unread && class <= min(int(y.teller), h.rule.CredibleClass); class++ {
					next[class] = y.edition
				}
			}
		}
	}
	return terms
}
