package verdict

import (
	"iter"
	"math"
	"slices"
)

// A claim is *ripe* if a claim of its network follows it by enough that it could lapse. A ripe claim is never skippable, nor is one
// that is tied to it or to a marker, whose place an older claim may take, or that shows what lapses. A condition holds only until more claims ripen.

// Weeks bound a network's claims, for a condition.
type Weeks struct {
	From  int32 // none may end earlier
	Until int32 // none may follow as of this week or later; 0 in any other Need
}

// lastWeeks returns the last week as of which a claim of each network follows.
func lastWeeks(claims []Claim) map[string]int32 {
	last := map[string]int32{}
	for i := range claims {
		if c := &claims[i]; c.mayLapse() {
			if week, seen := last[c.Teller.Network]; !seen || c.followingWeek() > week {
				last[c.Teller.Network] = c.followingWeek()
			}
		}
	}
	return last
}

func isRipe(c *Claim, last map[string]int32) bool {
	return c.mayLapse() && c.endWeek()+weeksApart <= last[c.Teller.Network]
}

// inDoubt reports of each of the claims that were decided last whether lapsing may need it, or change its role, before more ripen. It may return nil for none.
func (j *Judge) inDoubt(claims []Claim) []bool {
	if j.fates == nil {
		return nil
	}
	last, doubted, ties := lastWeeks(claims), make([]bool, len(claims)), map[Tie]bool{}
	for i := range claims {
		c := &claims[i]
		if doubted[i] = j.fates[i]&Needed != 0; j.fates[i]&isMarker != 0 || j.fates[i]&Lapsed == 0 && isRipe(c, last) {
			doubted[i] = true
			for _, tie := range TiesOf(c).Has {
				ties[tie] = tie != 0 && tie != retoldBy(c.Teller.Network)
			}
		}
	}
	for i := 0; i < len(claims) && len(ties) > 0; i++ {
		t := TiesOf(&claims[i])
		tied := func(tie Tie) bool { return ties[tie] }
		doubted[i] = doubted[i] || j.fates[i]&Lapsed == 0 && (slices.ContainsFunc(t.Has[:], tied) || slices.ContainsFunc(t.Needs[:], tied))
	}
	return doubted
}

// tightenWeeks adds to a condition that no more of the claims that were decided last ripen.
func (j *Judge) tightenWeeks(f SkipCondition, claims []Claim) SkipCondition {
	last := lastWeeks(claims)
	for i := range claims {
		c := &claims[i]
		if !c.mayLapse() || j.fates != nil && isRipe(c, last) {
			continue
		}
		network := c.Teller.Network
		at := slices.IndexFunc(f, func(n Need) bool { return n.Until != 0 && n.Era.Network == network })
		if at < 0 {
			at, f = len(f), append(f, Need{Weeks: Weeks{noWeek, math.MaxInt32}})
			f[at].Era.Network = network
		}
		// Where nothing could lapse, its followers were not kept at hand for an old claim that comes late.
		if f[at].Until = min(f[at].Until, max(c.endWeek()+weeksApart, 1)); j.fates == nil && last[network] != noWeek {
			f[at].From = max(f[at].From, last[network]-weeksApart+1)
		}
	}
	return f
}

// withinWeeks reports whether some claims keep within the weeks of some conditions.
func withinWeeks(claims []Claim, conditions iter.Seq[SkipCondition]) bool {
	var spread Spread
	for i := range claims {
		spread.Add(&claims[i])
	}
	for f := range conditions {
		for k := range f {
			need := &f[k]
			if need.Until == 0 || int64(need.From)*weekMS <= spread.first && spread.last < int64(need.Until)*weekMS {
				continue
			}
			for i := range claims {
				if c := &claims[i]; c.Teller.Network == need.Era.Network && c.mayLapse() && (c.endWeek() < need.From || c.followingWeek() >= need.Until) {
					return false
				}
			}
		}
	}
	return true
}
