package check

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

func isDoubt(h Held) bool { return h.Confidence == record.Doubt }

// listEdition returns the edition of an outside feed that a claim names, or zero.
func listEdition(c *claim) record.Edition {
	if edition, _ := editionOf(c); isListed(c) {
		return edition
	}
	return record.Edition{}
}

func sameWitness(a, b *claim) bool {
	_, mine, _ := strings.Cut(a.Boot, "\xff")
	_, theirs, _ := strings.Cut(b.Boot, "\xff")
	return a.Network == b.Network && a.Source == b.Source && mine == theirs
}

// doubtsOf is step 1 for doubts.
func (j *judgement) doubtsOf(held []Held) (doubts []*claim) {
	for i := range held {
		if isDoubt(held[i]) {
			doubts = append(doubts, j.claims(held[i:i+1], j.rule)...)
		}
	}
	inverted := func(c *claim) bool { return c.Stamp.Earliest > c.Stamp.Latest }
	return where(doubts, func(x *claim) bool {
		return !slices.ContainsFunc(doubts, func(y *claim) bool {
			same := y.era() == x.era() && y.Source == x.Source && y.Boot == x.Boot && y.Authority == x.Authority && y.Level == x.Level && y.Value == x.Value
			return same && listEdition(y).Series == listEdition(x).Series && cmp.Or(listEdition(y).Compare(listEdition(x)), cmp.Compare(y.Seq, x.Seq)) > 0 &&
				y.Stamp.Earliest >= x.Stamp.Earliest && y.Stamp.Latest >= x.Stamp.Latest && inverted(x) == inverted(y)
		})
	})
}

// sinceDoubted reports whether a doubt's teller has had another word. If not, it returns the listing that the doubt confirms, if any.
func (j *judgement) sinceDoubted(d *claim, all []*claim) (confirms *claim, ended bool) {
	boot := *d
	boot.Held = &Held{Observation: Observation{Boot: d.Boot}}
	feed, listing, imported := feedOf(&boot)
	switch edition := listEdition(d); {
	case edition.Series != "":
		if unmapped(d) {
			return nil, false
		}
		standing := where(j.listings, func(y *claim) bool { return listEdition(y).Series == edition.Series })
		slices.SortFunc(standing, func(a, b *claim) int {
			return cmp.Or(listEdition(b).Compare(listEdition(a)), b.teller-a.teller, byName(a, b))
		})
		if same := where(standing, func(y *claim) bool { return y.value == d.value }); len(same) > 0 {
			confirms = same[0]
		}
		told := where(j.inputs, func(y *claim) bool { return isListed(y) && y.toldBy != nil })
		ended := hasEnded(d, d.class, told, j.rule, func(y *claim) bool { return j.laterToTheGrain(d, y) })
		return confirms, ended || slices.ContainsFunc(standing, func(y *claim) bool {
			if isUnread(y) && j.rule.needsReading(d) {
				able := where(told, func(y *claim) bool { return listEdition(y).Series == edition.Series && j.rule.mayEnd(y, d, d.class) })
				if len(able) == 0 {
					return false
				}
				y = slices.MinFunc(able, func(a, b *claim) int {
					return cmp.Or(listEdition(b).Compare(listEdition(a)), b.teller-a.teller, cmp.Compare(a.Extra.Bulletin, b.Extra.Bulletin), j.rule.caution(a.value, b.value))
				})
			}
			spared := y.Network != d.Network && j.rule.saysWorse(d, y) && j.laterToTheGrain(d, y)
			return listEdition(y).Revises(edition) && y.teller >= min(d.class, j.rule.CredibleClass) && !spared
		})
	case listing:
		own := where(j.inputs, func(y *claim) bool {
			theirs, _, ok := feedOf(y)
			return ok && theirs == feed && y.Network == d.Network && y.Authority == d.Authority && !y.Revoked
		})
		if same := where(own, func(y *claim) bool { return y.value == d.value && y.role != "replaced" }); len(same) > 0 {
			revision := func(y *claim) int64 {
				if !isOwnListing(y) {
					return -1
				}
				return int64(y.Seq >> 32)
			}
			confirms = slices.MaxFunc(same, func(a, b *claim) int { return cmp.Or(cmp.Compare(revision(a), revision(b)), byName(a, b)) })
		}
		return confirms, slices.ContainsFunc(own, func(y *claim) bool {
			return isOwnListing(y) && !y.outnumbered && !unmapped(y) && y.confidence == 100 && y.class >= min(d.class, j.rule.CredibleClass) &&
				y.Seq>>32 > d.Seq>>32 && y.Stamp.Era >= d.Stamp.Era
		})
	}
	reports := where(all, func(y *claim) bool {
		return y.lineage() == "first-hand" && sameWitness(y, d) && !isOwnListing(y) && !y.lapsed
	})
	return nil, j.exact().leadOf(where(reports, func(y *claim) bool { return !y.outnumbered && !y.outdone }))(d) > 0 || slices.ContainsFunc(reports, func(y *claim) bool {
		outnumbers := !y.Backdated && y.Stamp.Era == d.Stamp.Era && y.Stamp.Earliest >= d.Stamp.Earliest
		return y.Boot == d.Boot && y.Seq > d.Seq && (outnumbers || imported && y.Stamp.Era >= d.Stamp.Era)
	})
}

// laterToTheGrain reports whether a doubt, whose stamp is rounded outward, is provably later than a telling, whose stamp is exact.
func (j *judgement) laterToTheGrain(d, y *claim) bool {
	newest := greatest([]*claim{d}, j.coarse().earliest)
	return j.exact().lead(newest, newest, y) > 0
}

// weighDoubts is step 10.
func (j *judgement) weighDoubts(held []Held, all []*claim) {
	r, shown := j.rule, j.Value
	answering := j.settling
	if j.Rule != "ruled" {
		if answering = where(j.rulings, func(c *claim) bool { return c.role == "set-aside" && r.agrees(c.value, shown) }); !j.mandateFor(held[0].Thing).suffice(answering) {
			answering = nil
		}
	}
	var holding []*claim
	for _, d := range j.doubtsOf(held) {
		if d.Revoked {
			d.role, d.cold, j.revokedDoubts = "revoked", j.coldDoubt(d), append(j.revokedDoubts, d)
			continue
		}
		confirms, ended := j.sinceDoubted(d, all)
		class, credible := d.class, d.class >= r.CredibleClass
		if issuer, _ := j.Treaty.IssuerOf(d.Extra.Bulletin); isListed(d) && !unmapped(d) {
			class = max(class, issuer.Class)
			credible = credible || class >= r.CredibleClass && r.hazard(d.value)
		}
		answered := slices.ContainsFunc(answering, func(ruling *claim) bool {
			if lasts, _ := record.Lasts(ruling.Extra.Ruling); lasts > 0 && j.coarse().leadOf([]*claim{d})(ruling) > lasts.Milliseconds() {
				return false
			}
			if confirms != nil && !isListed(d) {
				return ruling.names(confirms) || j.likens(ruling, d)
			}
			return j.weighs(ruling, d) || confirms != nil && j.weighs(ruling, confirms)
		})
		if ended || answered || j.overtaken(d, max(class, 0)) || j.coldDoubt(d) || r.agrees(d.value, shown) {
			continue
		}
		j.doubting = append(j.doubting, d)
		warier := r.saysWorse(d, &claim{Held: &Held{Observation: Observation{Value: shown}}, value: shown}) && (!r.unlisted(d.value) || !r.unlisted(shown))
		if shown.Kind == record.Withdrawn {
			warier = !r.AllClear(d.value)
		}
		if r.Graded() && credible && warier && (!r.AnyClassAnswers || !j.overtaken(d, j.Treaty.CredibleClass)) {
			holding = append(holding, d)
		}
	}
	switch {
	case len(holding) == 0:
		return
	case j.Rule == "ruled":
		give("reopened", j.settling)
		j.Rule, j.settling = "reopened", nil
	case j.Status != "contested":
		j.Rule = "hazard-held"
	}
	heard := slices.Concat(j.counted, holding, []*claim{{value: shown}})
	j.Status, j.Value = "contested", r.values(where(heard, func(c *claim) bool { return c.value.Kind != record.Withdrawn }))[0]
}

// coldDoubt reports whether a doubt's own network has set it aside, as it would a report.
func (j *judgement) coldDoubt(d *claim) bool {
	if d.Extra.Bulletin != "" && !d.Revoked {
		return false
	}
	asReport := []*claim{{Held: d.Held, value: d.value, class: max(d.class, 0), role: "doubt"}}
	for _, c := range j.reports {
		asReport = append(asReport, &claim{Held: c.Held, value: c.value, class: c.class, confidence: c.confidence, mayBeRetry: c.mayBeRetry, startless: c.startless, suspect: c.suspect})
	}
	j.cool(asReport, j.rule)
	return asReport[0].cold
}
