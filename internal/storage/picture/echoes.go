package picture

import (
	"slices"

	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// An id shows its relatives' hazards under its own name, so a system that writes back what it reads repeats them there.
// Such a repeat is no claim on the id. Otherwise it would be hearsay, which the end of its original never reaches.

// An echoSieve takes those repeats out of the claims of one id and its relatives.
type echoSieve struct {
	policy *verdict.Policy
	member func(id string) *Member // or nil
	node   func(id string) *sameas.Node
	sifted map[run.Key][]run.Claim
	unsure map[run.Key]bool // a repeat is left, whose original may be in a relative's summary
}

// claimsUnder returns those on an attribute under one of the kin.
func (g *Group) claimsUnder(place int, attribute string) []run.Claim {
	m := g.kin[place]
	if m.node.Retells {
		if g.relatives(); g.family.echoes != nil {
			return g.family.echoes.sift(m, attribute)
		}
	}
	return m.Facts.on(attribute)
}

// mayHaveEchoes reports whether a summary keeps the sieve from telling that of a repeat under the id.
func (g *Group) mayHaveEchoes(attribute string) bool {
	for place := range g.joint.All {
		if g.claimsUnder(place, attribute); g.family.echoes != nil && g.family.echoes.unsure[run.Key{Thing: g.kinIDs[place], Attribute: attribute, Fact: true}] {
			return true
		}
	}
	return false
}

func (s *echoSieve) sift(m *Member, attribute string) []run.Claim {
	key := run.Key{Thing: m.Thing, Attribute: attribute, Fact: true}
	claims, known := s.sifted[key]
	if !known {
		claims = s.withoutEchoes(key, m.Facts.on(attribute))
		s.sifted[key] = claims
	}
	return claims
}

func (s *echoSieve) withoutEchoes(key run.Key, claims []run.Claim) (kept []run.Claim) {
	strays, spent := straysAmong(s.policy, key, claims, nil, false)
	if strays == nil {
		return claims
	}
	left, own, summarised := slices.Clone(strays), sameas.Reach(key.Thing, false, s.node), false
	wholes := s.wholesThatEndRepeats(key, own)
	for _, id := range sameas.Related(key.Thing, s.node) {
		other := s.member(id)
		if slices.Contains(own, id) || other == nil || len(left) == 0 || other.Facts.on(key.Attribute) == nil {
			continue
		}
		summarised = summarised || slices.ContainsFunc(other.Facts.on(key.Attribute), func(c run.Claim) bool { return c.Marks != 0 })
		var repeats []run.Claim
		for _, i := range left {
			repeats = append(repeats, claims[i])
		}
		still, _ := straysAmong(s.policy, key, repeats, other.Facts.on(key.Attribute), slices.Contains(wholes, id))
		for k, at := range still {
			still[k] = left[at]
		}
		left = still
	}
	if s.unsure[key] = summarised && len(left) > 0; len(left) == len(strays) {
		return claims
	}
	// The repeats that are no inputs go too. A store may have dropped them, and what had ended them may be an echo.
	gone := make([]bool, len(claims))
	for _, i := range slices.Concat(strays, spent) {
		gone[i] = !slices.Contains(left, i)
	}
	for i, c := range claims {
		if !gone[i] {
			kept = append(kept, c)
		}
	}
	return kept
}

// wholesThatEndRepeats returns the relatives under which a witness's later report stands for an original that it may have replaced.
// That original may as well be of this id, and yet to come. So the report must be of all of it, and must uncover no all-clear here.
func (s *echoSieve) wholesThatEndRepeats(key run.Key, own []string) []string {
	for _, id := range own {
		if m := s.member(id); m != nil && slices.ContainsFunc(m.Facts.on(key.Attribute), func(c run.Claim) bool { return c.Lineage != verdict.Repeat }) {
			return nil
		}
	}
	return sameas.Wholes(key.Thing, s.node)
}

// straysAmong is verdict.Judge.Strays for one id's claims, beside those of another.
func straysAmong(policy *verdict.Policy, key run.Key, claims, beside []run.Claim, anyLater bool) (strays, spent []int) {
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	b.clear(key, []string{key.Thing, key.Thing})
	b.addUnder(0, claims...)
	b.addUnder(1, beside...)
	return b.judge.Strays(policy, key.Thing, key.Attribute, b.lay(), b.idOf, anyLater)
}

// retells gives a member's Node.Retells. It looks closely only at one that has relatives itself.
func (m *Member) retells(policy *verdict.Policy) bool {
	return slices.ContainsFunc(m.Facts, func(e run.Entry) bool {
		warns := slices.ContainsFunc(e.Claims, func(c run.Claim) bool {
			return c.Lineage == verdict.Repeat && warnsOrLimits(policy.Rule(m.Thing, e.Key.Attribute), c.Value)
		})
		if !warns || !m.node.HasRelatives() {
			return warns
		}
		strays, _ := straysAmong(policy, run.Key{Thing: m.Thing, Attribute: e.Key.Attribute, Fact: true}, e.Claims, nil, false)
		return strays != nil
	})
}
