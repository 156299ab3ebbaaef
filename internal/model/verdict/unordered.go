package verdict

import (
	"cmp"
	"math"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A sequence number is the order of telling, in one run of a device's numbering. So it ends a report quietly only where all
// else bears it out. A device's clock and the order of arrival prove nothing, so they give no weight: they keep a report in sight.

// slackMS is more than two time tokens differ by, or than a request takes, when all is well.
const slackMS = 10_000

// reviewReplaced is step 3.4, for the witness in hand. It also readies the others for step 3.5.
func (j *Judge) reviewReplaced() {
	var proof *horizon
	for session := range j.runs(j.told, sameSession) {
		if len(session) == 1 {
			continue
		} else if proof == nil {
			proof = j.horizonOf(j.told)
		}
		j.flagUndercut(session)
		j.flagUnordered(session, proof)
		j.flagTwinnedWithdrawals(session)
	}
}

// flagUnordered takes a session's inputs, from the highest number down.
func (j *Judge) flagUnordered(session []int32, proof *horizon) {
	var next *Claim // the successor of those in hand
	var nextEra int32
	var higher mildest
	lowestEra := record.Era(math.MaxUint64)
	for run := range j.runs(session, sameSeq) {
		for k, i := range run {
			first := j.narrowest(i)
			switch x, e := &j.claims[first], &j.entries[first]; {
			case j.inputs[i].Role != RoleReplaced || j.entries[i].doubt != 0 || next == nil:
			case proof.lead(&j.eras, &e.span) == 0 && j.looksLater(x, next, e.era, nextEra, higher.lifts(x, j.rule)):
				j.keepInSight(i)
			case first != i && max(j.entries[i].lag, e.lag) < outdone:
				j.inputs[first].Role, j.inputs[first].Flags, run[k] = RoleReplaced, j.inputs[i].Flags, first
				j.inputs[i].Role, j.inputs[i].Flags = RoleCopy, 0
			}
			// One that came after a higher number's era had ended may be a retry, so it must gain no weight.
			if i = run[k]; j.inputs[i].Role == RoleReplaced && lowestEra < j.claims[i].Stamp.Era {
				j.entries[i].lag = max(j.entries[i].lag, outdone)
			}
		}
		for _, i := range run {
			if y := &j.claims[j.narrowest(i)]; next == nil || bySuccession(y, next) > 0 {
				next, nextEra = y, j.entries[j.narrowest(i)].era
			}
			higher.add(&j.claims[i], j.rule)
			lowestEra = min(lowestEra, j.claims[i].Stamp.Era)
		}
	}
}

// bySuccession puts last the higher number that can best show a report to be over: a plain one, and of those the last to end.
func bySuccession(a, b *Claim) int {
	return cmp.Or(count(b.backdated())-count(a.backdated()), cmp.Compare(a.Stamp.Era, b.Stamp.Era), cmp.Compare(a.Stamp.Latest, b.Stamp.Latest),
		cmp.Compare(a.Stamp.Start(), b.Stamp.Start()), cmp.Compare(a.Reading, b.Reading))
}

// looksLater reports whether x reads, starts or ends later than y, which has a higher number. The eras are their places.
// If x is graver than a higher number, no slack is given, and a backdated y shows nothing.
func (j *Judge) looksLater(x, y *Claim, xEra, yEra int32, graver bool) bool {
	slack := either(graver, 0, slackMS)
	read := x.Reading != record.NoReading && y.Reading != record.NoReading
	bounded := x.Stamp.Bounded() && y.Stamp.Bounded()
	switch ms := func(ticks int32) int64 { return int64(ticks) * tickMS }; {
	case read && x.Reading > y.Reading, x.Stamp.Era > y.Stamp.Era, graver && y.backdated():
		return true
	case bounded && !y.backdated() && j.eras.floor(xEra, ms(x.Stamp.Start()), yEra) > ms(y.Stamp.Start())+slack:
		return true
	case x.Stamp.Era < y.Stamp.Era && ms(y.Stamp.Latest) >= -slackMS:
		return false // y ends in an era that began after x had come
	default:
		end := j.eras.floor(yEra, ms(y.Stamp.Latest), xEra)
		// A steady clock's stamps end late by their requests' time on the way, which readings can tell from a restart.
		// Its stamps also start as far apart as its readings, which those of no other clock do.
		gap := y.Reading/1000 - x.Reading/1000
		steady := read && bounded && ms(y.Stamp.Earliest)-ms(x.Stamp.Earliest) > gap-2*tickMS
		overtaken := steady && ms(x.Stamp.Latest)+gap-slack <= end
		return ms(x.Stamp.Latest) > end && !overtaken
	}
}

// flagUndercut keeps in sight a graver report that a lower number has replaced.
// Its device has restarted its numbering, or has sent an old report under a newer token.
func (j *Judge) flagUndercut(session []int32) {
	var left mildest
	for _, i := range slices.Backward(session) {
		switch in, c := &j.inputs[i], &j.claims[i]; {
		case in.Role == undecided && in.Flags&Renumbered != 0:
			left.add(c, j.rule)
		case in.Role == RoleReplaced && c.Seq > left.seq && j.entries[i].lag == 0 && left.lifts(c, j.rule):
			j.keepInSight(i)
		}
	}
}

// flagTwinnedWithdrawals keeps in sight a withdrawal that is left beside a value with its number. It would contest nothing.
func (j *Judge) flagTwinnedWithdrawals(session []int32) {
	null := func(i int32) bool { return j.claims[i].Value.Kind == record.Withdrawn }
	valued := slices.ContainsFunc(session, func(i int32) bool { return j.inputs[i].Role == undecided && !null(i) })
	for _, i := range session {
		if valued && j.inputs[i].Role == undecided && null(i) {
			j.inputs[i].Role = RoleReplaced
			j.keepInSight(i)
		}
	}
}

func (j *Judge) keepInSight(i int32) {
	j.inputs[i].Flags, j.entries[i].doubt = j.inputs[i].Flags|ReadsLater, ReadsLater
}

// narrowest returns the copy that times a replaced report, so that a retry cannot undo a proof.
func (j *Judge) narrowest(i int32) int32 { return i + j.entries[i].toNarrowest }

// mildest is the least grave value of some claims, and the number of the last.
type mildest struct {
	begun bool
	null  bool // one of them is
	value treaty.Reading
	seq   uint64
}

func (m *mildest) add(c *Claim, rule *treaty.Rule) {
	if said := rule.Read(c.Value); !m.begun || m.value.Graver(&said) {
		m.value = said
	}
	m.begun, m.null, m.seq = true, m.null || c.Value.Kind == record.Withdrawn, c.Seq
}

// lifts reports whether a claim is graver than one of them, or is a restriction or limit that one withdraws.
func (m *mildest) lifts(c *Claim, rule *treaty.Rule) bool {
	return m.begun && new(rule.Read(c.Value)).Graver(&m.value) || m.null && rule.Lifts(record.Value{Kind: record.Withdrawn}, c.Value)
}
