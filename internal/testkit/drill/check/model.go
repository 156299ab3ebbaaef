package check

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// A Verdict is what the model makes of a fact.
type Verdict struct {
	Status, Rule string
	Value        record.Value
	Rank         int
	inputs       []*claim

	// What the copies of retries, which an export hides, could make of it.
	unsure                    []*claim
	mustEscalate, rankInDoubt bool
}

// A judgement is a verdict in the making.
type judgement struct {
	*Model
	Verdict
	rule rule
	supposing
	warned    bool // step 8's value is a warning
	leans     bool // on suspects
	borrowed  bool // only a lent weight has settled it
	overtaken func(c *claim, class int) bool

	standing, counted, heard []*claim
	doubted                  []*claim // fresh, and either flagged or of an unlisted issuer
	rulings                  []*claim // those that step 9 takes
	retimers                 []*claim // see retiming
	settling                 []*claim
	revokedDoubts            []*claim
	reports                  []*claim // those that step 3 has left
	listings                 []*claim // those of outside feeds that step 4 has left
	doubting                 []*claim // the doubts that queue the fact
	awaited                  *record.Value
}

// A supposing is how a second judgement of a fact differs from the first.
type supposing struct {
	restores bool          // it counts the revoked hazards that have no credible class
	shown    *record.Value // if set, only the suspects that are more cautious than this stand
}

// Decide returns the verdict on one fact, given all its observations.
func (m *Model) Decide(held []Held) Verdict {
	j, all := m.hear(held, supposing{})
	opened := false
	if j.Rule != "ruled" && j.Value.Kind != record.Withdrawn && slices.ContainsFunc(j.inputs, j.weak) {
		restored, _ := m.hear(held, supposing{restores: true})
		opened = j.rule.hazard(restored.Value) && (!j.rule.hazard(j.Value) || j.rule.restricts(restored.Value, j.Value))
	}
	if j.rank(held[0].Thing, all, opened); slices.ContainsFunc(j.inputs, isLiveSuspect) {
		leans, danger := j.leansOnSuspects(held)
		j.Rank, j.leans = 0, leans
		j.rank(held[0].Thing, all, opened || danger)
	}
	return j.Verdict
}

// hear is steps 1 to 9.
func (m *Model) hear(held []Held, as supposing) (*judgement, []*claim) {
	j, all := m.hearReports(held, as, "to warnings")
	if slices.ContainsFunc(all, func(c *claim) bool { return c.lowered && j.rule.restricts(c.value, j.Value) }) {
		if lent, itsClaims := m.hearReports(held, as, "to restrictions"); j.rule.restricts(lent.Value, j.Value) {
			j, all = lent, itsClaims
		}
	}
	if slices.ContainsFunc(all, func(c *claim) bool { return c.lent }) {
		if unlent, itsClaims := m.hearReports(held, as, "to none"); j.rule.restricts(unlent.Value, j.Value) {
			j, all = unlent, itsClaims
		} else if j.Status == "settled" && slices.ContainsFunc(j.counted, func(c *claim) bool { return c.lent && c.teller < j.rule.CredibleClass }) {
			j.borrowed = unlent.Status != "settled" || !j.rule.agrees(unlent.Value, j.Value)
		}
	}
	j.retimers = j.retiming()
	j.applyRulings()
	j.weighDoubts(held, all)
	return j, all
}

// hearReports is steps 1 to 8. Lends says which bulletins keep an issuer's class that is above their teller class.
func (m *Model) hearReports(held []Held, as supposing, lends string) (*judgement, []*claim) {
	j := &judgement{Model: m, rule: m.ruleFor(held[0].Thing, held[0].Attribute), supposing: as}
	if j.rule.Descriptive {
		lends = "to none"
	}
	all := m.claims(slices.DeleteFunc(slices.Clone(held), isDoubt), j.rule)
	j.inputs = where(all, func(c *claim) bool { return c.role != "superseded" })
	j.count(lends)
	j.decideWithoutRulings()
	j.warned = j.rule.warning(j.Value)
	return j, all
}

func (j *judgement) weak(c *claim) bool {
	return c.Revoked && c.standsFor == nil && !c.cold && !unmapped(c) && c.class < j.rule.CredibleClass && j.rule.hazard(c.value) && !isRuling(c) && c.lineage() != "repeat"
}

// count is steps 3 to 6.
func (j *judgement) count(lends string) {
	isTelling := func(c *claim) bool { return c.lineage() == "bulletin" }
	give("revoked", where(left(j.inputs), func(c *claim) bool { return c.Revoked }))
	for _, c := range where(j.inputs, func(c *claim) bool {
		return c.role == "revoked" && isTelling(c) && !unmapped(c) && j.rule.hazard(c.value)
	}) {
		asIssuer := *c
		j.giveToIssuer(&asIssuer)
		c.class = max(c.class, asIssuer.class)
	}
	j.latestOfWitnesses(where(left(j.inputs), func(c *claim) bool { return !isTelling(c) && !isOwnListing(c) }))
	j.latestOfFeeds(j.inputs, j.rule)
	j.reports = where(left(j.inputs), func(c *claim) bool { return c.lineage() == "first-hand" })
	j.findSuspects()
	if j.cool(j.inputs, j.rule); j.shown != nil {
		j.doubtSuspects()
	}
	j.bulletinsOnce(where(left(j.inputs), isTelling), where(j.inputs, func(c *claim) bool { return isTelling(c) && c.role == "lapsed" }), j.rule, lends)
	j.listings = where(j.inputs, func(c *claim) bool { return isTelling(c) && isListed(c) && (c.role == "" || c.role == "withdrawal") })
	standing := where(left(j.inputs), func(c *claim) bool { return !isRuling(c) })
	if j.restores {
		give("", where(j.inputs, j.weak))
		standing = append(standing, where(j.inputs, j.weak)...)
	}
	j.standing, j.overtaken = standing, j.overtakenBy(standing, j.rule)
	giveUnlessAll("set-aside", standing, func(c *claim) bool { return !j.rule.Descriptive && j.overtaken(c, c.class) })
	if j.rule.takesAnyValue() {
		answered := j.overtakenBy(where(standing, j.rule.lists), j.rule)
		give("", where(standing, func(c *claim) bool { return j.credible(c, j.rule) && j.rule.hazard(c.value) && !answered(c, c.class) }))
	}
	j.counted = left(standing)
	if j.rule.Descriptive {
		j.weigh(j.counted, nil)
		return
	}
	j.weigh(j.counted, j.halvings(j.counted, j.rule))

	// A flagged report, or an unlisted issuer's bulletin at its teller's class, is heard even if it is not counted.
	j.doubted = slices.Concat(
		where(j.inputs, func(c *claim) bool {
			return c.flag != "" && !isTelling(c) && !unmapped(c) && !c.cold && !j.overtaken(c, c.class)
		}),
		where(j.inputs, func(c *claim) bool {
			return c.flag != "" && isTelling(c) && !unmapped(c) && (!j.overtaken(c, c.teller) || j.behindItsIssuer(c))
		}),
		where(standing, func(c *claim) bool { return c.outrun && (!j.overtaken(c, c.class) || j.behindItsIssuer(c)) }),
		where(standing, func(c *claim) bool { return c.unlistedIssuer && !j.overtaken(c, c.teller) }))
}

// decideWithoutRulings is steps 7 and 8.
func (j *judgement) decideWithoutRulings() {
	r := j.rule
	j.Status, j.Rule, j.Value = "unknown", "no-evidence", record.Value{Kind: record.Withdrawn}
	if len(j.counted) > 0 {
		j.Value = r.leader(j.counted)
	}
	holding := where(slices.Concat(j.counted, where(j.doubted, func(c *claim) bool { return c.flag != "arrived-later" })), func(c *claim) bool {
		class := c.class
		if c.unlistedIssuer {
			class = c.teller
		}
		credible := j.credible(c, r) || c.unlistedIssuer && class >= r.CredibleClass && !j.overtaken(c, class)
		restricts := c.flag == "reads-later" && slices.Contains(j.doubted, c) && r.clear(c.value) && r.restricts(c.value, j.Value)
		return credible && (r.hazard(c.value) || r.unlisted(c.value) && !r.unlisted(j.Value) || restricts) &&
			(!r.AnyClassAnswers || !j.overtaken(c, j.Treaty.CredibleClass))
	})
	holding = append(holding, where(j.doubted, func(c *claim) bool {
		warns := r.hazard(c.value) || !r.unlisted(j.Value) && (r.unlisted(c.value) || r.restricts(c.value, j.Value))
		return c.mayHold && c.teller >= r.CredibleClass && warns &&
			(!r.AnyClassAnswers || !j.overtaken(c, j.Treaty.CredibleClass))
	})...)
	j.heard = slices.Concat(j.counted, holding)
	repeats := where(j.inputs, func(c *claim) bool { return c.role == "repeat" })
	if len(repeats) > 0 && !slices.ContainsFunc(j.inputs, func(c *claim) bool { return c.lineage() != "repeat" }) {
		j.Status, j.Rule, j.Value = "hearsay", "only-repeats", r.values(repeats)[0]
	} else if r.Descriptive && len(j.counted) > 0 {
		if j.Status, j.Rule, j.heard = "settled", "unopposed", nil; slices.ContainsFunc(j.counted, j.disagrees) {
			j.Rule = "described"
		}
	} else if len(j.heard) > 0 {
		j.Status, j.Rule = "settled", r.decide(j.counted, len(holding) > 0, j.Value)
		if j.Rule == "margin" && slices.ContainsFunc(j.counted, func(c *claim) bool {
			return c.mayBeRetry && (r.caution(c.value, j.Value) < 0 && j.disagrees(c) && j.credible(c, r) || j.mayBeStale(j.counted, r, j.Value))
		}) {
			j.Rule = "no-margin"
		}
		if j.Rule == "margin" && j.winsByFading(j.counted, r, j.Value) {
			j.Rule = "no-margin"
		}
		if j.Rule != "unopposed" && j.Rule != "margin" {
			j.Status, j.Value = "contested", r.values(j.heard)[0]
		}
	}
}

// decide is step 8, for a fact with counted or holding claims.
func (r rule) decide(counted []*claim, held bool, leader record.Value) string {
	agreeing, others := r.sides(counted, leader)
	support, highest := r.strength(agreeing), 0
	var even []*claim
	for _, c := range agreeing {
		highest, even = max(highest, c.class), append(even, new(*c))
		even[len(even)-1].weight = c.share
	}
	lower := where(others, func(c *claim) bool { return c.class < highest })
	hazards := where(counted, func(c *claim) bool { return r.hazard(c.value) })
	switch {
	case len(others) > 0 && (r.strength(even) == 0 || 100*r.strength(even) < int64(r.Margin)*r.strength(others)):
		return "no-margin"
	case !r.hazard(leader) && held:
		return "hazard-held"
	case len(others) == 0:
		return "unopposed"
	case !r.hazard(leader) && support < 4*r.strength(hazards):
		return "no-margin"
	case 100*total(lower) >= int64(r.Dissent)*total(agreeing):
		return "strong-dissent"
	}
	return "margin"
}
