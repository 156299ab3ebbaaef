package verdict

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A claim is *beside* a row if its network made it after the row. Only that network can say what the
// claim replaces, or whether it is a copy. So until a patch has said, the verdict is exactly that on
// the rows, unless the claims beside them make it graver. That one may be wrong, and is queued.

// besideRows is a Judge's scratch space for such claims.
type besideRows struct {
	beside      []int32
	others      []int32 // all the rest
	otherClaims []Claim
	judge       *Judge // for them alone
}

// weighBeside takes the verdict on all the claims, and returns the one to show.
func (j *Judge) weighBeside(thing string, all Verdict) Verdict {
	b := &j.besideRows
	b.beside, b.others = b.beside[:0], b.others[:0]
	for i := range j.claims {
		if c := &j.claims[i]; c.Marks == 0 && slices.Contains(j.rows, rowUnder{c.Teller.Network, c.Place()}) {
			b.beside = append(b.beside, int32(i))
		} else {
			b.others = append(b.others, int32(i))
		}
	}
	if len(b.beside) == 0 {
		return all
	}
	v := j.decideOthers(thing)
	if j.rule.Graded() && j.now.graverThan(&b.judge.now) {
		j.now.conclude(&all, true)
		j.markCopies()
		return all
	}
	if shown := &b.judge.now.shown; !v.Hazard && j.rule.Graded() && j.mayFreeRisk(shown) || j.overdueAgainst(shown) {
		b.judge.now.conclude(&v, true)
	}
	for k, i := range b.others {
		j.inputs[i] = v.Inputs[k]
	}
	for _, i := range b.beside {
		if j.inputs[i].Role.IsInput() {
			j.inputs[i] = Input{Role: RoleAwaiting, Class: j.inputs[i].Class}
		}
	}
	j.markCopies()
	v.Inputs = j.inputs
	return v
}

// markCopies takes out of the inputs each claim beside a row that is listed as an entry too, unless it has been given the weight.
func (j *Judge) markCopies() {
	var ids []record.ID
	for _, i := range j.summarized {
		if id := j.idOf(int(i)); id != (record.ID{}) {
			ids = append(ids, id)
		}
	}
	named := setOf(ids)
	for _, i := range j.beside {
		if in := &j.inputs[i]; len(named) > 0 && in.Role.IsInput() && in.Weight == 0 && named[j.idOf(int(i))] {
			in.Role, in.Flags = RoleCopy, 0
		}
	}
}

func (j *Judge) decideOthers(thing string) Verdict {
	b := &j.besideRows
	if b.otherClaims = b.otherClaims[:0]; b.judge == nil {
		b.judge = new(Judge)
	}
	for _, i := range b.others {
		b.otherClaims = append(b.otherClaims, j.claims[i])
	}
	b.judge.Plans = j.Plans
	return b.judge.Decide(j.policy, thing, j.attribute, b.otherClaims, func(k int) record.ID { return j.idOf(int(b.others[k])) })
}

// graverThan reports whether an evaluation shows a danger or a restriction that another does not.
func (h *evaluation) graverThan(other *evaluation) bool {
	now, was := &h.shown, &other.shown
	if h.danger && !other.danger && was.Sense != treaty.Hazard {
		return true
	}
	return now.Compare(was) < 0 && !h.rule.Agrees(now, was) && (now.Sense.Warns() || was.Sense == treaty.Clear)
}

// overdueAgainst reports whether a row's patch is overdue, and a claim beside it does not agree with the value shown.
func (j *Judge) overdueAgainst(shown *treaty.Reading) bool {
	return slices.ContainsFunc(j.summarized, func(i int32) bool { return Overdue.is(&j.claims[i]) }) && slices.ContainsFunc(j.beside, func(i int32) bool {
		return j.inputs[i].Role.IsInput() && !j.rule.Agrees(new(j.rule.Read(j.claims[i].Value)), shown)
	})
}

// mayFreeRisk reports whether the claims beside the rows might show a risk, if they could replace their entries,
// or be replaced by what they have left out. A risk is a hazard, or any value more cautious than the one shown.
func (j *Judge) mayFreeRisk(shown *treaty.Reading) bool {
	beside := slices.DeleteFunc(slices.Clone(j.beside), func(i int32) bool { return !j.inputs[i].Role.IsInput() })
	// A risk in sight can be freed by a mere change of weights. One that the origin has
	// set aside is freed only if a credible report goes, and none takes its place.
	risky := func(i int32) bool {
		said := j.rule.Read(j.claims[i].Value)
		return said.Sense == treaty.Hazard || said.Value.Kind != record.Withdrawn && said.Compare(shown) < 0 && !j.rule.Agrees(&said, shown)
	}
	inSight := slices.ContainsFunc(j.live, risky) || slices.ContainsFunc(j.summarized, risky) || slices.ContainsFunc(beside, risky)
	if inSight && len(beside) > 1 {
		return true // some may be retries, and the fact has been judged only with all of them and with none
	}
	return slices.ContainsFunc(j.rows, func(row rowUnder) bool { return j.mayUpset(row.network, beside, inSight) })
}

func (j *Judge) mayUpset(origin string, beside []int32, inSight bool) bool {
	row := j.indexOf(origin)
	return slices.ContainsFunc(beside, func(b int32) bool {
		switch c := &j.claims[b]; {
		case c.Lineage == Unreadable || c.Lineage == Doubt || c.Teller.Network != origin:
			return false
		case c.Lineage == Bulletin:
			return inSight && row.told[c.Ref] // it may be a copy, which another stamp times
		case j.isOwnListing(b) && row.reporting[c.Teller.Authority]:
			return true // a row does not say which of its entries are of that feed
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
	reporting map[string]bool // the authorities of its first-hand entries
	newest    record.Stamp    // the one that begins last, in its highest era
}

func (j *Judge) indexOf(origin string) rowIndex {
	row := rowIndex{map[uint32][]int32{}, map[string]bool{}, map[string]bool{}, record.Stamp{Earliest: record.NoEarliest}}
	for _, i := range j.summarized {
		c := &j.claims[i]
		if c.Teller.Network != origin || !c.Marks.IsClaim() {
			continue
		}
		if row.byWitness[c.Teller.Witness] = append(row.byWitness[c.Teller.Witness], i); c.Lineage == Bulletin {
			row.told[c.Ref] = true
		} else if c.Lineage == FirstHand {
			row.reporting[c.Teller.Authority] = true
		}
		if cmp.Or(cmp.Compare(c.Stamp.Era, row.newest.Era), cmp.Compare(c.Stamp.Earliest, row.newest.Earliest)) > 0 {
			row.newest = c.Stamp
		}
	}
	return row
}

// afterCold reports whether a stamp is later than any that a row's newest can have made cold.
func (j *Judge) afterCold(s, newest record.Stamp) bool {
	return s.Era == newest.Era && s.Bounded() && int64(s.Earliest) >= int64(newest.Earliest)-int64(j.rule.Window/record.Tick)
}

// succeeds reports whether a claim beside a row does all that an entry of its witness does to keep a risk down.
func (j *Judge) succeeds(beside, entry int32, inSight bool) bool {
	b, e := &j.entries[beside], &j.entries[entry]
	if b.era != e.era || b.earliest <= e.latest {
		return false
	}
	if !inSight && (e.kind != report || !j.now.notes[entry].credible) {
		return true
	}
	class, restates := j.inputs[beside].Class, j.claims[beside].Value == j.claims[entry].Value && b.confidence >= e.confidence
	answers := !j.now.takesAnyValue() || j.now.hasListedValue(beside) || !j.now.hasListedValue(entry)
	return b.kind == e.kind && class >= j.inputs[entry].Class && (restates || !inSight && j.now.isCredible(class, b.confidence) && answers)
}
