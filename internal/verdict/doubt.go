package verdict

import (
	"cmp"

	"entente/internal/record"
)

// A device's own clock and the order of arrival prove nothing, so they never give
// or take weight. They can only keep a replaced report in sight, and call a person to look.

type doubted struct {
	claim int32
	flag  Flags
}

func byArrival(a, b record.Stamp) int {
	return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.Latest, b.Latest))
}

// narrowest returns the copy that times a doubted claim, so that a retry cannot undo a proof.
func (j *Judge) narrowest(i int32) int32 { return i + j.entries[i].toNarrowest }

// doubt lists those of a session's inputs, sorted by sequence number, that read
// later than every higher number, or have no earliest and arrived after every higher number.
func (j *Judge) doubt(session []int32) {
	var run []int32
	newest, last := int64(record.NoReading), j.claims[j.narrowest(session[0])].Stamp
	for rest := session; len(rest) > 0; {
		highest := len(rest) == len(session)
		run, rest = j.cut(rest, sameSeq)
		higher, lastHigher := newest, last
		for _, i := range run {
			reading, stamp := j.claims[i].Reading, j.claims[j.narrowest(i)].Stamp
			switch {
			case highest:
			case reading > higher && higher != record.NoReading:
				j.doubted = append(j.doubted, doubted{i, ReadsLater})
			case stamp.Earliest == record.NoEarliest && byArrival(stamp, lastHigher) > 0:
				j.doubted = append(j.doubted, doubted{i, ArrivedLater})
			}
			if newest = max(newest, reading); byArrival(stamp, last) > 0 {
				last = stamp
			}
		}
	}
}

// flagDoubted is steps 3.4 and 3.5, for the witness in hand.
func (j *Judge) flagDoubted() {
	if len(j.doubted) == 0 {
		return
	}
	told := j.horizonOf(j.told)
	for _, d := range j.doubted {
		if in := &j.inputs[d.claim]; in.Role == RoleReplaced && told.lead(&j.eras, &j.entries[j.narrowest(d.claim)].span) == 0 {
			in.Flags, j.entries[d.claim].doubt = in.Flags|d.flag, d.flag
		}
	}
}
