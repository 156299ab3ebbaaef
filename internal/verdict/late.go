package verdict

import (
	"math"

	"entente/internal/record"
)

// A retry that reached a store in a later era has a stamp that ends when it came, and its first copy
// may be superseded. Nothing then tells it from a report that came late. Neither may count as new.

// discountLate readies the witness in hand for step 3.6. A replaced report is outdone by a higher number
// of a lower era that is as sure, and is otherwise told by its narrowest copy that is not outdone.
func (j *Judge) discountLate() {
	var session []int32
	for rest := j.told; len(rest) > 0; {
		if session, rest = j.cut(rest, sameSession); len(j.eras.here) > 1 {
			j.outdoAcrossEras(session)
			j.dropLateAllClears(session)
		}
	}
	for k, i := range j.told {
		first := j.narrowest(i)
		if first != i && j.inputs[i].Role == RoleReplaced && j.entries[i].doubt == 0 && max(j.entries[i].lag, j.entries[first].lag) < outdone {
			j.inputs[first].Role, j.inputs[first].Flags, j.told[k] = RoleReplaced, j.inputs[i].Flags, first
			j.inputs[i].Role, j.inputs[i].Flags = RoleCopy, 0
		}
	}
}

// outdoAcrossEras takes a session's inputs, sorted by sequence number.
func (j *Judge) outdoAcrossEras(session []int32) {
	var lowest [101]record.Era // by confidence: the lowest era of a higher number that is as sure
	for c := range lowest {
		lowest[c] = math.MaxUint64
	}
	var run []int32
	for rest := session; len(rest) > 0; {
		run, rest = j.cut(rest, sameSeq)
		for _, i := range run {
			if x := &j.claims[i]; j.inputs[i].Role == RoleReplaced && lowest[x.confidence()] < x.Stamp.Era {
				j.entries[i].lag = max(j.entries[i].lag, outdone)
			}
		}
		for _, i := range run {
			y := &j.claims[i]
			for c := y.confidence(); c > 0 && lowest[c] > y.Stamp.Era; c-- {
				lowest[c] = y.Stamp.Era
			}
		}
	}
}

// dropLateAllClears takes for a copy an all-clear that arrived later, and says only what its session's highest number
// said in a lower era. Were it new, it could only question a more cautious value. Any other value stays in sight.
func (j *Judge) dropLateAllClears(session []int32) {
	highest, rest := j.cut(session, sameSeq)
	said := record.Era(math.MaxUint64) // the lowest era in which that number gave the all-clear
	for _, i := range highest {
		if y := &j.claims[i]; j.rule.AllClear(y.Value) {
			said = min(said, y.Stamp.Era)
		}
	}
	for _, i := range rest {
		if e, x := &j.entries[i], &j.claims[i]; e.doubt == ArrivedLater && e.lag >= outdone && said < x.Stamp.Era && j.rule.AllClear(x.Value) {
			j.inputs[i].Role, j.inputs[i].Flags, e.doubt = RoleCopy, 0, 0
		}
	}
}
