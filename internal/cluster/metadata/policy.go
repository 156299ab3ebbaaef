package metadata

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// PolicyVersion digests all that a verdict depends on besides observations: the rule, the treaty, the admissions,
// the revocations, the crossings, who is overdrawn or was forged, the feeds that were loaded apart, and the sharing rules.
// Nothing in it says whose State it is.
func (s *State) PolicyVersion(order *timeline.Order) string {
	return s.PolicyVersionOf(verdict.RuleAt(s.ClusterVersion()), order)
}

// PolicyVersionOf is PolicyVersion for any version of the rule, such as the one
// that an old evidence bundle was judged under.
func (s *State) PolicyVersionOf(rule int, order *timeline.Order) string {
	crossings := order.Digest()
	parts := []any{"entente policy " + strconv.Itoa(rule), s.TreatyDigest(), s.digest[:], crossings[:]}
	overdrawn := s.Overdrawn()
	if rule < 5 { // a fork counted for nothing
		overdrawn = slices.DeleteFunc(overdrawn, func(network string) bool { return !s.OverBudget(network) })
	}
	if len(overdrawn) > 0 {
		parts = append(parts, overdrawn)
	}
	if forged := TheftsOf(s).Forged(); rule >= 7 && len(forged) > 0 {
		parts = append(parts, forged)
	}
	// The digest stands for its ancestors too, but a network that has just joined may lack some, or have had treaties of its own.
	ancestors, besides := 0, []any{}
	for _, d := range s.history {
		if d.Status == Superseded {
			ancestors++
		} else if d != s.inForce {
			besides = append(besides, d.Digest)
		}
	}
	if rule > 1 && s.inForce != nil && ancestors < s.Treaty().Version-1 {
		parts = append(parts, ancestors)
	}
	if rule > 2 {
		if parts = append(parts, besides...); len(s.overlaps) > 0 {
			parts = append(parts, s.overlaps)
		}
	}
	if s.sharing != nil {
		parts = append(parts, s.sharing.Digest())
	}
	if admissions := s.admissionsDigested(); len(admissions) > 0 {
		parts = append(parts, admissions, AdmissionsOf(s).allBehind())
	}
	sum := sha256.Sum256(wire.MustMarshal(parts))
	return hex.EncodeToString(sum[:16])
}

// earlier returns the treaties that were in force before, and those of them that are no ancestors of the present one.
// The first that has admitted anybody is also there as it was signed, since it was in force before they joined.
func (s *State) earlier() (all, own []*treaty.Treaty) {
	admits := false
	for _, d := range s.history {
		if !admits && len(d.admitted) > 0 && (d == s.inForce || d.Status == Superseded) {
			all, admits = append(all, d.text.treaty), true
		}
		if d == s.inForce {
			continue
		}
		if all = append(all, d.Treaty); d.Status != Superseded {
			own = append(own, d.Treaty)
		}
	}
	return all, own
}

// Policy returns the policy for verdicts. Compare PolicyVersion, Revoked and Overlaps first,
// to keep the old one when nothing has changed.
func (s *State) Policy(order *timeline.Order) *verdict.Policy {
	earlier, own := s.earlier()
	partial := map[string][]string{}
	for _, origin := range s.others {
		if kinds := s.sharing.PartialShown(origin, s.Home()); len(kinds) > 0 {
			partial[origin] = kinds
		}
	}
	return verdict.NewPolicy(verdict.Basis{
		Treaty: s.Treaty(), Earlier: earlier, Own: own, Revoked: s.Revoked(), Withheld: s.withheld, Overdrawn: s.Overdrawn(), Forged: TheftsOf(s).Forged(),
		RuleVersion: verdict.RuleAt(s.ClusterVersion()), Overlaps: s.Overlaps(), Kept: s.kept, Sharing: MarksOf(s), Partial: partial, Order: order, Version: s.PolicyVersion(order),
	})
}
