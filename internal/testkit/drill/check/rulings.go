package check

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

func isRuling(c *claim) bool { return c.lineage() == "ruling" }

func (c *claim) names(other *claim) bool { return slices.Contains(c.weighed, other.ID) }

// weighs is names for any input. A report or a telling can also be named by its likeness.
func (m *Model) weighs(ruling, c *claim) bool { return ruling.names(c) || m.likens(ruling, c) }

func (m *Model) likens(ruling, c *claim) bool {
	s, lineage := c.Stamp, c.lineage()
	if lineage != "first-hand" && lineage != "bulletin" || s.Latest == record.NoLatest || s.Earliest > s.Latest {
		return false
	}
	_, witness, _ := strings.Cut(c.Boot, "\xff")
	own := record.LikenessOf(c.Network, c.Source, witness, c.Authority, c.Level, c.Extra.Bulletin, c.Value, c.Confidence, s.Era)
	grain := m.Treaty.Grain.Milliseconds() / tickMS
	return slices.ContainsFunc(ruling.weighed, func(name record.ID) bool {
		like, until := name.Likeness()
		return like == own && int64(s.Latest)+(grain-int64(s.Latest)%grain)%grain <= int64(until)
	})
}

// keepReplacedRulings is step 3.6, for one witness's rulings.
func keepReplacedRulings(told []*claim) {
	for _, x := range where(told, func(x *claim) bool { return x.role == "replaced" }) {
		if !slices.ContainsFunc(told, func(y *claim) bool {
			_, timed := record.Lasts(y.Extra.Ruling)
			return y.Boot == x.Boot && y.Seq > x.Seq && !timed && (withdrawn(y) || y.Boot == "rulings")
		}) {
			x.role, x.markedReplaced = "", true
		}
	}
}

type mandate struct {
	treaty.Mandate
}

func (m *Model) mandateFor(thing string) (found mandate) {
	kind, _, hasKind := strings.Cut(thing, "/")
	for _, each := range m.Treaty.Mandates {
		if hasKind && slices.Contains(each.Kinds, kind) {
			return mandate{each}
		} else if len(each.Kinds) == 0 {
			found = mandate{each}
		}
	}
	return found
}

func (m mandate) empowers(c *claim) bool {
	return slices.Contains(m.By, c.Network) && c.class >= m.Class
}

// suffice takes rulings that are empowered.
func (m mandate) suffice(rulings []*claim) bool {
	networks := groupBy(rulings, func(c *claim) string { return c.Network })
	return len(networks) > 0 && (!m.Together || len(networks) == len(m.By))
}

// clocks returns the entries that show a time to have come, and the last such time in each era.
func (j *judgement) clocks() ([]*claim, map[Era]int64) {
	k := j.coarse()
	reports := where(j.inputs, func(x *claim) bool {
		_, starts := k.earliest(x)
		_, ends := k.latest(x)
		return (starts || ends) && !x.cold && (x.lineage() == "first-hand" && (x.role != "replaced" || x.flag != "") || x.lineage() == "bulletin" && x.role != "retelling")
	})
	timed := slices.Clone(reports)
	for i, x := range timed {
		timed[i] = cmp.Or(x.standsFor, x)
	}
	return reports, greatest(timed, func(x *claim) (int64, bool) {
		if ms, ends := k.latest(x); ends {
			return ms - k.grain, true
		}
		return k.earliest(x)
	})
}

// mayBeSaidSince reports whether a report that may be new is more cautious than a ruling, and came after it.
func (j *judgement) mayBeSaidSince(ruling, c *claim) bool {
	k := j.exact()
	came, ends := k.latest(c)
	ruled, itEnds := k.latest(ruling)
	if !c.mayBeRetry || c.flag != "" || !ends || !itEnds || j.rule.caution(c.value, ruling.value) >= 0 {
		return false
	} else if floor, related := k.Floor(ruling.era(), ruled, c.era()); related {
		return floor < came
	}
	floor, related := k.Floor(c.era(), came, ruling.era())
	return related && floor > ruled
}

// ended reports whether a ruling's stated end has passed.
func (j *judgement) ended(c *claim) bool {
	lasts, _ := record.Lasts(c.Extra.Ruling)
	k := j.coarse()
	_, come := j.clocks()
	if j.rule.warning(c.value) {
		return lasts > 0 && k.leadOf(where(j.counted, func(y *claim) bool { return j.warned || !j.rule.warning(y.value) }))(c) > lasts.Milliseconds()
	}
	return lasts > 0 && max(k.leadOf(j.counted)(c), k.lead(come, come, c)) > lasts.Milliseconds()
}

// mayBeOver reports whether a ruling that is no warning has an end, which a report that it does not name may lie any time after.
func (j *judgement) mayBeOver(c *claim) bool {
	lasts, _ := record.Lasts(c.Extra.Ruling)
	reports, come := j.clocks()
	started := greatest(reports, j.coarse().earliest)
	return lasts > 0 && !j.rule.warning(c.value) && slices.ContainsFunc(reports, func(x *claim) bool {
		_, related := j.coarse().Floor(c.era(), 0, x.era())
		end, ends := j.coarse().latest(x)
		start, begun := started[x.era()]
		return !related && isAnchor(x.era(), come) && (!begun || !ends || start <= end) && !j.weighs(c, x)
	})
}

// stillSpeaking returns those of the rulings that name a cautious one which can overrule it.
func (j *judgement) stillSpeaking(naming []*claim, c *claim) []*claim {
	return where(naming, func(y *claim) bool { return !j.spent(y) || y.witness == c.witness && y.value == c.value })
}

// spent reports whether a ruling has or may have ended, or its author has corrected it by such a one.
func (j *judgement) spent(c *claim) bool {
	over := func(y *claim) bool { return j.ended(y) || j.mayBeOver(y) }
	return over(c) || slices.ContainsFunc(j.rulings, func(y *claim) bool {
		return y.witness == c.witness && (y.names(c) || c.markedReplaced && !y.markedReplaced) &&
			!withdrawn(y) && j.mandateFor(y.Thing).empowers(y) && over(y)
	})
}

// voided reports whether a revoked claim is a ruling of warning or restriction that nothing else has ended.
func (j *judgement) voided(c *claim) bool {
	mandate := j.mandateFor(c.Thing)
	if !isRuling(c) || !mandate.empowers(c) || !j.rule.warning(c.value) && !j.rule.restricts(c.value, j.Value) {
		return false
	}
	naming := where(j.inputs, func(y *claim) bool {
		return isRuling(y) && !y.Revoked && !withdrawn(y) && y.role != "replaced" && mandate.empowers(y) && y.names(c)
	})
	naming = j.stillSpeaking(naming, c)
	return !mandate.suffice(naming) && !slices.ContainsFunc(naming, func(y *claim) bool { return y.Network == c.Network }) && !j.ended(c)
}

// applyRulings is step 9.
func (j *judgement) applyRulings() {
	rulings := where(left(j.inputs), isRuling)
	if len(rulings) == 0 {
		return
	}
	j.rulings = rulings
	mandate := j.mandateFor(rulings[0].Thing)
	for _, null := range where(rulings, withdrawn) {
		give("replaced", where(rulings, func(c *claim) bool { return c.witness == null.witness && null.names(c) }))
		if null.markedReplaced {
			null.role = "replaced"
		} else if null.role == "" {
			null.role = "withdrawal"
		}
	}
	give("unauthorised", where(left(rulings), func(c *claim) bool { return !mandate.empowers(c) }))
	given := left(rulings)
	anyClear := j.rule.clear(j.Value) || slices.ContainsFunc(given, func(c *claim) bool { return j.rule.clear(c.value) })
	grave := func(c *claim) bool { return j.rule.hazard(c.value) || j.rule.unlisted(c.value) && anyClear }
	for _, c := range given {
		naming := where(given, func(y *claim) bool { return y.names(c) })
		restricts := j.rule.restricts(c.value, j.Value)
		if j.rule.warning(c.value) || restricts {
			naming = j.stillSpeaking(naming, c)
		}
		speaks := func(y *claim) bool { return y.witness == c.witness && !y.markedReplaced && !j.spent(y) }
		overruled := mandate.suffice(naming) || slices.ContainsFunc(naming, func(y *claim) bool { return y.Network == c.Network })
		switch {
		case !grave(c) && c.markedReplaced && (!restricts || overruled || j.ended(c) || slices.ContainsFunc(given, speaks)):
			c.role = "replaced"
		case overruled:
			c.role = "overruled"
		case j.ended(c):
			c.role = "ended"
		case !grave(c) && j.overtaken(c, c.class) && !slices.ContainsFunc(j.counted, func(x *claim) bool { return j.weighs(c, x) }) && !restricts:
			c.role = "set-aside"
		}
	}
	standing := left(rulings)
	if len(standing) == 0 {
		return
	}
	contest := func(rule string) {
		j.Status, j.Rule, j.Value = "contested", rule, j.rule.values(slices.Concat(j.heard, standing))[0]
	}
	if len(j.rule.values(standing)) > 1 {
		give("ruling", standing)
		if contest("opposing-rulings"); j.rule.Descriptive {
			j.Status, j.Rule = "settled", "described"
		}
		return
	}
	value := standing[0].value
	give("reopened", where(standing, func(c *claim) bool {
		return slices.ContainsFunc(j.heard, func(h *claim) bool {
			return !j.rule.agrees(h.value, value) && (!j.weighs(c, h) || j.mayBeSaidSince(c, h))
		})
	}))
	current := left(standing)
	if mandate.suffice(current) {
		give("ruling", current)
		j.Status, j.Rule, j.Value, j.settling = "settled", "ruled", value, current
		return
	}
	give("pending", current)
	if mandate.suffice(standing) {
		contest("reopened")
	}
	if len(current) > 0 || grave(standing[0]) {
		j.awaited = &value
	}
}
