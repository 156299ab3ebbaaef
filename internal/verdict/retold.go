package verdict

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"entente/internal/record"
)

// doubtTakenBack lists the tellings by which a session took back a bulletin's warning, if it has told the warning
// again since. It reads superseded tellings too, but only the first and last of each value, which a store keeps.
func (j *Judge) doubtTakenBack(session []int32) {
	slices.SortStableFunc(session, func(x, y int32) int { return strings.Compare(j.claims[x].Ref, j.claims[y].Ref) })
	var named []int32
	for rest := session; len(rest) > 0; {
		named, rest = j.cut(rest, func(a, b *Claim) bool { return a.Ref == b.Ref })
		if len(named) > 2 && j.claims[named[0]].feed() == "" {
			j.doubtTakenBackOf(named)
		}
	}
}

// doubtTakenBackOf takes a session's tellings of one name, from the highest number down.
func (j *Judge) doubtTakenBackOf(named []int32) {
	firstWarning, lastWarning := uint64(math.MaxUint64), uint64(0)
	warners, last := map[*record.Teller]bool{}, map[record.Value]uint64{}
	for _, i := range named {
		c := &j.claims[i]
		if last[c.Value] = max(last[c.Value], c.Seq); j.rule.Sense(c.Value).Warns() {
			firstWarning, lastWarning = c.Seq, max(lastWarning, c.Seq)
			warners[c.Teller] = cmp.Or(warners[c.Teller], c.Seq == lastWarning)
		}
	}
	for _, i := range named {
		if c := &j.claims[i]; warners[c.Teller] && firstWarning < last[c.Value] && last[c.Value] < lastWarning && !j.rule.Sense(c.Value).Warns() {
			j.doubted = append(j.doubted, doubted{i, ArrivedLater})
		}
	}
}

// flagTakenBack is step 3.9, for the witness in hand. The warning may be an old one that was replayed, so these stay in sight.
func (j *Judge) flagTakenBack() {
	for _, d := range j.doubted {
		if in := &j.inputs[d.claim]; in.Role == undecided {
			in.Role, in.Flags, j.entries[d.claim].doubt = RoleReplaced, in.Flags|d.flag, d.flag
		}
	}
}
