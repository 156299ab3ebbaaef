package check

import (
	"encoding/json"
	"slices"
	"strings"
)

// causes returns the entries that give the fact a reason to be in the queue.
func (j *judgement) causes() []*claim {
	r := j.rule
	repeatedHazard := func(c *claim) bool {
		if c.role != "repeat" || !r.hazard(c.value) && (!r.clear(j.Value) || !r.unlisted(c.value) && !r.restricts(c.value, j.Value)) {
			return false
		}
		outlived := j.coarse().leadOf(where(j.standing, func(y *claim) bool { return j.credible(y, r) }))(c) > max(3*weekMS, r.Window.Milliseconds())
		return (c.standsFor != nil || !j.echoes(c)) && (r.warning(c.value) && !outlived || !j.overtaken(c, max(c.class, 0)))
	}
	graver := func(c *claim) bool { return r.restricts(c.value, j.Value) }
	revoked := func(c *claim) bool {
		return c.role == "revoked" && c.lineage() != "repeat" && (!r.hazard(j.Value) || graver(c) || isRuling(c) && slices.ContainsFunc(j.counted, graver)) && c.class >= r.CredibleClass &&
			((isRuling(c) || !c.cold) && !j.overtaken(c, c.class) || j.voided(c))
	}
	unsure := func(c *claim) bool {
		return r.hazard(c.value) && !r.hazard(j.Value) && c.confidence == 1 && c.class >= r.CredibleClass &&
			(!r.AnyClassAnswers || !j.overtaken(c, j.Treaty.CredibleClass))
	}
	return where(slices.Concat(
		where(j.counted, unsure),
		where(j.doubted, j.disagrees),
		where(j.revokedDoubts, revoked),
		where(j.retimers, func(*claim) bool { return !r.hazard(j.Value) }),
		where(j.inputs, func(c *claim) bool { return c.role == "unmapped" || repeatedHazard(c) || revoked(c) }),
	), func(c *claim) bool {
		return !slices.ContainsFunc(j.settling, func(ruling *claim) bool { return j.weighs(ruling, c) })
	})
}

// showsNoReading is the second half of the reason unsure-hazard.
func (j *judgement) showsNoReading(supporting []*claim) bool {
	r := j.rule
	return j.Status == "settled" && j.Rule != "ruled" && (len(r.Hazards) > 0 || r.HazardAt != nil) && r.unlisted(j.Value) &&
		(r.Misfit(j.Value) != nil || slices.Contains(r.Values, j.Value) && slices.ContainsFunc(supporting, func(c *claim) bool { return !isOwnListing(c) && (c.lineage() != "bulletin" || ofNoFeed(c)) }))
}

func (j *judgement) disagrees(c *claim) bool { return !j.rule.agrees(c.value, j.Value) }

// echoes reports whether a repeat's original accounts for it.
func (j *judgement) echoes(repeat *claim) bool {
	var original struct {
		Network, Source, Boot, Witness string
		Seq                            uint64
	}
	ofItsBoot := func(c *claim) bool {
		boot, _, _ := strings.Cut(c.Boot, "\xff")
		return c.Network == original.Network && c.Source == original.Source && boot == original.Boot
	}
	if json.Unmarshal([]byte(repeat.Extra.Repeats), &original) != nil || ofItsBoot(repeat) && repeat.Seq == original.Seq {
		return false
	}
	ofItsWitness := func(c *claim) bool { return voice(c)[2] == original.Witness }
	inputs := where(j.inputs, func(c *claim) bool { return ofItsBoot(c) && (original.Witness == "" || ofItsWitness(c)) })
	higher := where(inputs, func(c *claim) bool {
		return c.Seq > original.Seq && (c.lineage() == "first-hand" || isListed(c) && strings.HasPrefix(c.Boot, "import:2:"))
	})
	named := where(inputs, func(c *claim) bool { return c.Seq == original.Seq })
	return slices.ContainsFunc(higher, ofItsWitness) || len(named) > 0 && j.rule.agrees(repeat.value, j.rule.values(named)[0])
}

// rank is step 10. The fact is opened if it would show a hazard, but for the revocation of weak sources, or for suspects.
func (j *judgement) rank(thing string, all []*claim, opened bool) {
	r := j.rule
	supporting, opposing := r.sides(j.counted, j.Value)
	give("supports", supporting)
	give("opposes", opposing)

	if r.Descriptive {
		j.doubting = nil
	}
	causes, contested := slices.Concat(j.causes(), j.doubting, j.lapsedCauses()), j.Status == "contested"
	stale := j.Rule == "margin" && j.mayBeStale(j.counted, r, j.Value) || !r.Descriptive && slices.ContainsFunc(j.settling, j.mayBeOver) ||
		j.showsNoReading(supporting) || opened
	pending := j.awaited != nil && j.Rule != "reopened" && (j.Status != "settled" || !r.agrees(j.Value, *j.awaited))
	inDoubt := contested || stale || pending || j.leans || j.borrowed && j.Rule != "ruled"
	add := func(points int, earned bool) {
		if earned {
			j.Rank += points
		}
	}
	if inDoubt || len(causes) > 0 {
		kind, _, hasKind := strings.Cut(thing, "/")
		j.Rank = 1
		add(8000, contested)
		add(4000, stale || r.hazard(j.Value) || j.awaited != nil && r.hazard(*j.awaited) ||
			slices.ContainsFunc(causes, func(c *claim) bool { return r.hazard(c.value) }))
		add(2000, hasKind && slices.Contains(j.Treaty.UrgentKinds, kind))
		add(1000, j.Rule == "opposing-rulings" || j.Rule == "reopened" || j.awaited != nil)
		if len(supporting) > 0 {
			j.Rank += 10 * (1 + slices.MaxFunc(supporting, func(a, b *claim) int { return a.class - b.class }).class)
		}
	}

	j.unsure = where(all, j.mayHaveCopy)
	j.mustEscalate = inDoubt || slices.ContainsFunc(causes, func(c *claim) bool { return !j.mayHaveCopy(c) })
	j.rankInDoubt = slices.ContainsFunc(j.unsure, func(c *claim) bool { return c.Revoked || c.lineage() == "first-hand" && j.disagrees(c) })
}
