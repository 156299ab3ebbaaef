package verdict

import (
	"slices"

	"entente/internal/record"
	"entente/internal/treaty"
)

// A fact may hold a network's row in place of that network's claims. Any claims of that
// network which it holds as well came after the row was made, and are *beside* it.

// standIn takes the entries of rows past steps 1 to 3, which their origins have done.
func (j *Judge) standIn() {
	j.crowd = slices.DeleteFunc(j.crowd, func(i int32) bool { return j.claims[i].Marks != 0 })
	for _, i := range j.summarized {
		c, e, in := &j.claims[i], &j.entries[i], &j.inputs[i]
		e.doubt = when(c.Marks&didReadLater != 0, ReadsLater) | when(c.Marks&didArriveLater != 0, ArrivedLater)
		in.Flags, j.now.standings[i] = e.doubt, j.now.standings[i]|when(c.Marks&wasRevoked != 0, isRevoked)
		switch {
		case c.Marks.IsAnswer():
			in.Role = RoleCopy
		case c.Lineage == Ruling:
			e.replaced = c.Marks&wasReplaced != 0
		case c.Marks&wasReplaced != 0:
			in.Role = RoleReplaced
		}
	}
}

// incomplete reports whether the verdict must wait for more than the fact's rows say.
func (j *Judge) incomplete(v *Verdict) bool {
	origins, stale := make([]string, 0, 4), false
	for _, i := range j.summarized {
		c := &j.claims[i]
		if !slices.Contains(origins, c.Teller.Network) {
			origins = append(origins, c.Teller.Network)
		}
		stale = stale || j.now.standings[i]&isRevoked != 0 && c.Marks&wasRevoked == 0 && !c.Marks.IsAnswer()
	}
	mayHide := !v.Hazard && (len(j.rule.Hazards) > 0 || j.rule.HazardAt != nil)
	if stale && mayHide {
		return true
	}
	unknown, repeated := j.unknownNames(), j.now.reasons&ReasonRepeatedHazard != 0
	return slices.ContainsFunc(origins, func(origin string) bool {
		var q Question
		if len(unknown) > 0 || repeated {
			q, _ = j.unanswered(origin, unknown)
		}
		return len(q.Names) > 0 || len(q.Originals) > 0 && repeated || mayHide && j.mayFreeHazard(origin)
	})
}

func (j *Judge) isBeside(i int, origin string) bool {
	return j.claims[i].Marks == 0 && j.claims[i].Teller.Network == origin && j.inputs[i].Role.IsInput()
}

func (j *Judge) anyBeside(origin string) bool {
	for i := range j.claims {
		if j.isBeside(i, origin) {
			return true
		}
	}
	return false
}

// mayFreeHazard reports whether the claims beside a network's row might show a hazard, if they
// could replace its entries, or be replaced by what it has left out.
func (j *Judge) mayFreeHazard(origin string) bool {
	if !j.anyBeside(origin) {
		return false
	}
	byWitness, newest := map[uint32][]int32{}, record.Stamp{Earliest: record.NoEarliest}
	for _, i := range j.summarized {
		if c := &j.claims[i]; c.Teller.Network == origin && !c.Marks.IsAnswer() {
			byWitness[c.Teller.Witness] = append(byWitness[c.Teller.Witness], i)
			if c.Stamp.Era > newest.Era || c.Stamp.Era == newest.Era && c.Stamp.Earliest > newest.Earliest {
				newest = c.Stamp
			}
		}
	}
	// A warning in sight can be freed by a mere change of weights. One that the origin has
	// set aside is freed only if a credible report goes, and none takes its place.
	warned := slices.ContainsFunc(j.live, func(i int32) bool { return j.now.values[i].Sense == treaty.Hazard })
	for b := range j.claims {
		c := &j.claims[b]
		if !j.isBeside(b, origin) || c.Lineage == Bulletin || c.Lineage == Unreadable {
			continue
		}
		isNew := c.Stamp.Era == newest.Era && c.Stamp.Earliest != record.NoEarliest &&
			int64(c.Stamp.Earliest) >= int64(newest.Earliest)-int64(j.rule.Window/record.Tick)
		if c.Lineage == Ruling || warned && !isNew {
			return true
		}
		for _, e := range byWitness[c.Teller.Witness] {
			if j.claims[e].Lineage == c.Lineage && !j.succeeds(int32(b), e, warned) {
				return true
			}
		}
	}
	return false
}

// succeeds reports whether a claim beside a row leaves nothing undone that an entry of its witness does.
func (j *Judge) succeeds(beside, entry int32, warned bool) bool {
	b, e := &j.claims[beside], &j.claims[entry]
	if !warned && (j.entries[entry].kind != report || !j.now.notes[entry].credible) {
		return true
	}
	return j.entries[beside].kind == j.entries[entry].kind && j.inputs[beside].Class >= j.inputs[entry].Class &&
		j.entries[beside].era == j.entries[entry].era && j.entries[beside].earliest > j.entries[entry].latest &&
		(!warned && j.now.isCredible(j.inputs[beside].Class, b.confidence()) || b.Value == e.Value && b.confidence() >= e.confidence())
}
