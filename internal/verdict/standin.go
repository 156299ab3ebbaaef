package verdict

import (
	"cmp"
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

// mayFreeHazard reports whether the claims beside a network's row might show a hazard, if they
// could replace its entries, or be replaced by what it has left out.
func (j *Judge) mayFreeHazard(origin string) bool {
	var beside []int32
	for i := range j.claims {
		if c := &j.claims[i]; c.Marks == 0 && c.Teller.Network == origin && j.inputs[i].Role.IsInput() {
			beside = append(beside, int32(i))
		}
	}
	if len(beside) == 0 {
		return false
	}
	// A hazard in sight can be freed by a mere change of weights. One that the origin has
	// set aside is freed only if a credible report goes, and none takes its place.
	isHazard := func(i int32) bool { return j.rule.Sense(j.claims[i].Value) == treaty.Hazard }
	inSight := slices.ContainsFunc(j.live, isHazard) || slices.ContainsFunc(j.summarized, isHazard) || slices.ContainsFunc(beside, isHazard)
	row := j.indexOf(origin)
	return slices.ContainsFunc(beside, func(b int32) bool {
		switch c := &j.claims[b]; {
		case c.Lineage == Unreadable:
			return false
		case c.Lineage == Bulletin:
			return inSight && row.told[c.Ref] // it may be a copy, which another stamp times
		case c.Lineage == Ruling || inSight && !j.afterCold(c.Stamp, row.newest):
			return true
		default:
			const mostCompared = 256 // so that no row makes this quadratic
			own := row.byWitness[c.Teller.Witness]
			return len(own) > mostCompared || slices.ContainsFunc(own, func(e int32) bool {
				return j.claims[e].Lineage == c.Lineage && !j.succeeds(b, e, inSight)
			})
		}
	})
}

type rowIndex struct {
	byWitness map[uint32][]int32
	told      map[string]bool // the names of its bulletins
	newest    record.Stamp    // the one that begins last, in its highest era
}

func (j *Judge) indexOf(origin string) rowIndex {
	row := rowIndex{map[uint32][]int32{}, map[string]bool{}, record.Stamp{Earliest: record.NoEarliest}}
	for _, i := range j.summarized {
		c := &j.claims[i]
		if c.Teller.Network != origin || c.Marks.IsAnswer() {
			continue
		}
		if row.byWitness[c.Teller.Witness] = append(row.byWitness[c.Teller.Witness], i); c.Lineage == Bulletin {
			row.told[c.Ref] = true
		}
		if cmp.Or(cmp.Compare(c.Stamp.Era, row.newest.Era), cmp.Compare(c.Stamp.Earliest, row.newest.Earliest)) > 0 {
			row.newest = c.Stamp
		}
	}
	return row
}

// afterCold reports whether a stamp is later than any that a row's newest can have made cold.
func (j *Judge) afterCold(s, newest record.Stamp) bool {
	return s.Era == newest.Era && s.Earliest != record.NoEarliest && int64(s.Earliest) >= int64(newest.Earliest)-int64(j.rule.Window/record.Tick)
}

// succeeds reports whether a claim beside a row does all that an entry of its witness does to keep a hazard down.
func (j *Judge) succeeds(beside, entry int32, inSight bool) bool {
	b, e := &j.entries[beside], &j.entries[entry]
	if b.era != e.era || b.earliest <= e.latest {
		return false
	}
	if !inSight && (e.kind != report || !j.now.notes[entry].credible) {
		return true
	}
	class, restates := j.inputs[beside].Class, j.claims[beside].Value == j.claims[entry].Value && b.confidence >= e.confidence
	return b.kind == e.kind && class >= j.inputs[entry].Class && (restates || !inSight && j.now.isCredible(class, b.confidence))
}
