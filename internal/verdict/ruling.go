package verdict

import (
	"maps"
	"slices"

	"entente/internal/record"
	"entente/internal/treaty"
)

// applyRulings is step 9.
func (j *Judge) applyRulings(v *Verdict) {
	for _, i := range j.rulings {
		if t := j.claims[i].Teller; !j.terms.MayRule(j.kind, t.Network, t.Level) {
			j.inputs[i].Role = RoleUnauthorised
		}
	}
	if j.rulings = j.open(j.rulings); len(j.rulings) == 0 {
		return
	}
	mandate, counted := j.terms.Mandate(j.kind), j.byID(j.counted)
	j.overrule(mandate)
	for _, i := range j.rulings {
		if j.overtaken(i) && len(j.named(i, counted)) == 0 {
			j.inputs[i].Role = RoleSetAside
		}
	}
	if j.rulings = j.open(j.rulings); len(j.rulings) == 0 {
		return
	}

	ruled := j.claims[j.rulings[0]].Value
	if slices.ContainsFunc(j.rulings, func(i int32) bool { return j.claims[i].Value != ruled }) {
		j.giveRole(j.rulings, RoleRuling)
		v.Rule, v.Value = OpposingRulings, j.mostCautious(j.rulings, j.counted)
		return
	}

	contrary := counted
	maps.DeleteFunc(contrary, func(_ record.ID, i int32) bool { return agrees(j.rule, &j.claims[i].Value, &ruled) })
	var current []int32
	for _, i := range j.rulings {
		if len(j.named(i, contrary)) == len(contrary) {
			current = append(current, i)
		}
	}
	j.giveRole(j.rulings, RoleReopened)
	if j.suffice(mandate, current) {
		j.giveRole(current, RoleRuling)
		v.Rule, v.Value = Ruled, ruled
		return
	}
	j.giveRole(current, RolePending)
	if j.suffice(mandate, j.rulings) {
		v.Rule, v.Value = Reopened, j.mostCautious(j.rulings, j.counted)
	}
}

// overrule is step 9.2. Where all must rule together, no network can strike out
// another's ruling.
func (j *Judge) overrule(mandate *treaty.Mandate) {
	rulings := j.byID(j.rulings)
	for _, i := range j.rulings {
		for _, earlier := range j.named(i, rulings) {
			if !mandate.Together || j.notes[earlier].network == j.notes[i].network {
				j.inputs[earlier].Role = RoleOverruled
			}
		}
	}
	j.rulings = j.open(j.rulings)
}

func (j *Judge) suffice(mandate *treaty.Mandate, rulings []int32) bool {
	absent := func(network string) bool {
		return !slices.ContainsFunc(rulings, func(i int32) bool { return j.claims[i].Teller.Network == network })
	}
	return len(rulings) > 0 && (!mandate.Together || !slices.ContainsFunc(mandate.By, absent))
}

func (j *Judge) byID(list []int32) map[record.ID]int32 {
	ids := make(map[record.ID]int32, len(list))
	for _, i := range list {
		ids[j.idOf(int(i))] = i
	}
	return ids
}

// named returns those of some claims that a ruling names, each once.
func (j *Judge) named(ruling int32, among map[record.ID]int32) []int32 {
	var found []int32
	weighed, _ := record.Weighed(j.claims[ruling].Ref)
	for _, id := range weighed {
		if i, ok := among[id]; ok {
			found = append(found, i)
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func (j *Judge) giveRole(list []int32, role Role) {
	for _, i := range list {
		j.inputs[i].Role = role
	}
}
