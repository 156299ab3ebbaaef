package picture

import (
	"slices"
	"strings"

	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A group's claims are all in memory together, and each of its ids may have MostLoad from one source. So an id with over heavyLoad
// is judged alone, as the others of its group are. They see it abridged, whether or not it was fetched whole, so every read agrees.
const heavyLoad = 1 << 20

// relativeLoad stands for heavyLoad in an id that is said to be a part or a whole, since it is judged beside hundreds of others.
// It does not if the id is also said to be the same as another, which would then lose the hazards of its parts.
const relativeLoad = heavyLoad / 16

// loadOf returns the load of one fact's claims. It is the same on every replica, and leaves out rulings, which name all that they weighed.
func loadOf(claims []run.Claim) int {
	e := run.Entry{Claims: claims}
	if e.Load() == 0 {
		return 0
	}
	e.Claims = slices.DeleteFunc(run.PruneClaims(slices.Clone(claims)), func(c run.Claim) bool { return c.Lineage == verdict.Ruling })
	return e.Load()
}

// abridged returns claims that keep no long text alive. They say the same of danger, since no word of a treaty is long.
func abridged(claims []run.Claim) []run.Claim {
	const kept = 256
	claims = slices.Clone(claims)
	for i := range claims {
		c := &claims[i]
		if c.Value.Text = strings.Clone(c.Value.Text[:min(len(c.Value.Text), kept)]); c.Extra != nil && c.Lineage != verdict.Ruling && c.Marks == 0 {
			c.Extra = &run.Extra{Digest: c.Extra.WholeDigest(), Bulletin: strings.Clone(c.Extra.Bulletin), Repeats: strings.Clone(c.Extra.Repeats)}
		}
		c.Ref = strings.Clone(c.Ref)
	}
	return claims
}

// Heavy reports whether the member is too large to be judged with others.
func (m *Member) Heavy() bool {
	return m.Load > heavyLoad || m.Load > relativeLoad && (m.Abridged || m.node.Heavy || (m.isCalled("part") || m.isCalled("whole")) && !m.isCalled("same"))
}

// isCalled reports whether a standing statement on one of the member's links has a word, whatever the policy makes of it.
func (m *Member) isCalled(word string) bool {
	return slices.ContainsFunc(m.Links, func(link run.Entry) bool {
		return slices.ContainsFunc(run.PruneClaims(slices.Clone(link.Claims)), func(c run.Claim) bool { return strings.HasPrefix(c.Value.Text, word) })
	})
}

// abridge gives a heavy member new Facts.
func (m *Member) abridge() {
	if !m.Heavy() || m.Abridged {
		return
	}
	m.Facts, m.Abridged = slices.Clone(m.Facts), true
	for i := range m.Facts {
		e := &m.Facts[i]
		e.Key.Attribute, e.Claims = strings.Clone(e.Key.Attribute), abridged(run.PruneClaims(slices.Clone(e.Claims)))
	}
}

// seenByOthers returns the member as the groups of other ids have it.
func (m *Member) seenByOthers() *Member {
	if !m.Heavy() || m.Abridged {
		return m
	}
	seen := new(*m)
	if seen.abridge(); m.shared == m {
		seen.shared = seen
	}
	return seen
}
