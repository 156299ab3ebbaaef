package verdict

import (
	"cmp"
	"slices"
	"strings"
)

// Supersedes reports whether y makes x irrelevant to their fact under every
// policy, whatever else arrives (step 1). The relation is a strict partial
// order, so dropping superseded claims on arrival leaves the same set in every
// order of arrival, and Decide answers the same with them or without.
//
// A higher sequence number is not enough, since x may come from a device that has restarted its numbering,
// and y may tell of what was seen before x. See lagBehind.
//
// No ruling is superseded, since only a policy can tell whether it is one of hazard. Nor does any one
// claim supersede a telling that is no confirmation: that takes two, and Decide finds them.
func Supersedes(y, x *Claim) bool {
	if x.Lineage == Doubt {
		return y.Lineage == Doubt && outlasts(y, x)
	}
	if x.Lineage == Bulletin {
		return reconfirms(y, x)
	}
	if y.Teller.Session != x.Teller.Session || y.Lineage != x.Lineage || x.Lineage == Ruling || y.Ref != x.Ref {
		return false
	}
	return lagBehind(y, x) == superseded
}

// fewClaims is the size of session up to which trying every pair is the fastest way.
const fewClaims = 16

// dropSuperseded is step 1, for one session sorted by sequence number. It keeps their order.
func (j *Judge) dropSuperseded(session []int32) []int32 {
	lineage := j.claims[session[0]].Lineage
	switch {
	case lineage == Bulletin:
		return j.dropMiddleTellings(session)
	case len(session) > fewClaims:
		j.findLags(session)
	default:
		for k, x := range session {
			for _, y := range session[:k] {
				j.entries[x].lag = max(j.entries[x].lag, lagBehind(&j.claims[y], &j.claims[x]))
			}
		}
	}
	for _, i := range session {
		if j.entries[i].lag == superseded && lineage != Ruling {
			j.inputs[i].Role = RoleSuperseded
		}
	}
	return j.open(session)
}

// dropMiddleTellings leaves a session's first telling of each name and value, and its newest.
func (j *Judge) dropMiddleTellings(session []int32) []int32 {
	sameMessage := func(a, b *Claim) bool {
		return a.Teller == b.Teller && a.Ref == b.Ref && a.Value == b.Value && a.Stamp.Era == b.Stamp.Era
	}
	j.proofs = append(j.proofs[:0], session...)
	told := 0 // the confirmations go after those
	for k, i := range j.proofs {
		if !j.claims[i].Confirms() {
			j.proofs[k], j.proofs[told], told = j.proofs[told], i, told+1
		}
	}
	tellings, rest := j.proofs[:when(told > 2, told)], j.proofs[told:]
	j.group(tellings, j.hashName, func(x, y int32) int {
		a, b := &j.claims[x], &j.claims[y]
		if a.Ref != b.Ref {
			return strings.Compare(a.Ref, b.Ref)
		} else if !sameMessage(a, b) {
			return cmp.Or(cmp.Compare(a.Teller.Index, b.Teller.Index), byValueAndEra(a, b))
		}
		return cmp.Or(cmp.Compare(a.Stamp.Latest, b.Stamp.Latest), cmp.Compare(a.Seq, b.Seq))
	})
	slices.SortFunc(rest, func(x, y int32) int { return byConfirmation(&j.claims[x], &j.claims[y]) })
	for alike := range j.runs(tellings, sameMessage) {
		j.dropBetween(alike)
	}
	for kept, k := 0, 1; k < len(rest); k++ {
		if reconfirms(&j.claims[rest[kept]], &j.claims[rest[k]]) {
			j.inputs[rest[k]].Role = RoleSuperseded
		} else {
			kept = k
		}
	}
	return j.open(session)
}

// dropBetween takes a teller's tellings of one message and era, by latest bound and then number. A backdated one may end
// late only because it was sent again, so it stands for no plain one.
func (j *Judge) dropBetween(alike []int32) {
	var highest, highestPlain uint64 // the numbers of those that end later
	for _, i := range slices.Backward(alike) {
		c := &j.claims[i]
		if c.Seq < max(highestPlain, when(c.backdated(), highest)) {
			j.inputs[i].Role = RoleSuperseded
		}
		highest, highestPlain = max(highest, c.Seq), max(highestPlain, when(!c.backdated(), c.Seq))
	}
	lowest := j.claims[alike[0]].Seq
	for _, i := range alike {
		if seq := j.claims[i].Seq; seq <= lowest {
			j.inputs[i].Role, lowest = undecided, seq
		}
	}
}
