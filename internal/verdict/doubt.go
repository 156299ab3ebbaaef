package verdict

import (
	"cmp"
	"time"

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

// A sight is when some reports were most likely seen, at the latest. A sequence number is the order
// of telling, and one that is told with an age or a date may have been seen before a lower number.
type sight struct {
	era           record.Era
	earliest, sum int64 // in ticks; the sum of the two bounds is twice the middle
	placed        bool  // they have both bounds, and are of one era
}

// backdated is how far the middles of two stamps must be apart, in ticks. Two tokens never differ by as much.
const backdated = int64(5 * time.Second / record.Tick)

func sightOf(s record.Stamp) sight {
	return sight{s.Era, int64(s.Earliest), int64(s.Earliest) + int64(s.Latest), s.Earliest != record.NoEarliest && s.Latest != record.NoLatest && s.Earliest <= s.Latest}
}

func (s sight) isBeside(t sight) bool { return s.placed && t.placed && s.era == t.era }

func (s sight) orLater(t sight) sight {
	return sight{s.era, max(s.earliest, t.earliest), max(s.sum, t.sum), s.isBeside(t)}
}

func (s sight) follows(t sight) bool {
	return s.isBeside(t) && s.earliest > t.earliest && s.sum > t.sum+2*backdated
}

// narrowest returns the copy that times a doubted claim, so that a retry cannot undo a proof.
func (j *Judge) narrowest(i int32) int32 { return i + j.entries[i].toNarrowest }

// doubt lists those of a session's inputs, sorted by sequence number, that read or are stamped
// later than every higher number, or have no earliest and arrived after every higher number.
func (j *Judge) doubt(session []int32) {
	var run []int32
	newest, last := int64(record.NoReading), j.claims[j.narrowest(session[0])].Stamp
	seen := sightOf(last)
	for rest := session; len(rest) > 0; {
		highest := len(rest) == len(session)
		run, rest = j.cut(rest, sameSeq)
		higher, lastHigher, seenHigher := newest, last, seen
		for _, i := range run {
			reading, stamp := j.claims[i].Reading, j.claims[j.narrowest(i)].Stamp
			switch {
			case highest:
			case reading > higher && higher != record.NoReading, sightOf(stamp).follows(seenHigher):
				j.doubted = append(j.doubted, doubted{i, ReadsLater})
			case stamp.Earliest == record.NoEarliest && byArrival(stamp, lastHigher) > 0:
				j.doubted = append(j.doubted, doubted{i, ArrivedLater})
			}
			if newest, seen = max(newest, reading), seen.orLater(sightOf(stamp)); byArrival(stamp, last) > 0 {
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
