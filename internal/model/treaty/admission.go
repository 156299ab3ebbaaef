package treaty

import (
	"slices"

	"example.org/entente/internal/model/tomlfile"
)

// An Admission is the terms on which a network may join with no new treaty.
type Admission struct {
	Registrars   []string // members
	Needs        int      // how many of them must sign; always more than half
	HighestClass int      // of any newcomer's level
	Dropped      []string // the names that it shuts out, for good
}

// A NamedLevel is a level that a newcomer asks for, with the name of its class.
type NamedLevel struct {
	Name  string `json:"name"`
	Class string `json:"class"`
}

func (t *Treaty) readAdmission(s tomlfile.Setting) {
	if !s.Present() {
		return
	} else if t.Format < 3 {
		s.Fail(needsFormat3)
	}
	s.Table("registrars", "needs", "highest_class", "dropped")
	a, seen := &Admission{HighestClass: t.readClass(s.Get("highest_class"))}, map[string]bool{}
	for _, entry := range s.Get("registrars").List(1, MaxMembers) {
		entry.Choice(t.MemberNames()...)
		a.Registrars = append(a.Registrars, entry.Unique(seen))
	}
	if a.Needs = s.Get("needs").Whole(len(a.Registrars)); 2*a.Needs <= len(a.Registrars) {
		s.Get("needs").Want("more than half of the registrars, or two groups of them could give one name to two networks")
	}
	for _, entry := range s.Get("dropped").List(0, tomlfile.Unlimited) {
		if a.Dropped = append(a.Dropped, entry.Unique(seen)); t.Member(entry.Text()) != nil {
			entry.Fail("is also a [[member]]")
		}
	}
	t.Admission = a
}

// MemberNames returns those of the members, in their order.
func (t *Treaty) MemberNames() (names []string) {
	for _, m := range t.Members {
		names = append(names, m.Name)
	}
	return names
}

// Newcomer returns the entry of a network that is admitted under a treaty that has an Admission.
// A level gets the class that it asks for, up to the highest. One that the treaty no longer has counts as the lowest.
func (t *Treaty) Newcomer(name, rootKey string, levels []NamedLevel) Member {
	m := Member{Name: name, RootKey: rootKey, Admitted: true}
	for _, l := range levels {
		class := slices.IndexFunc(t.Classes, func(c Class) bool { return c.Name == l.Class })
		m.Levels = append(m.Levels, Level{l.Name, min(max(class, 0), t.Admission.HighestClass)})
	}
	slices.SortStableFunc(m.Levels, func(a, b Level) int { return a.Class - b.Class })
	return m
}

// NamedLevels returns a member's levels as a newcomer would ask for them.
func (t *Treaty) NamedLevels(m *Member) (levels []NamedLevel) {
	for _, l := range m.Levels {
		levels = append(levels, NamedLevel{l.Name, t.Classes[l.Class].Name})
	}
	return levels
}

// With returns the treaty with some newcomers among its members. They are in no Mandate.
func (t *Treaty) With(newcomers []Member) *Treaty {
	if len(newcomers) == 0 {
		return t
	}
	with := *t
	with.Members = slices.Concat(t.Members, newcomers)
	return &with
}

// Keeping returns a draft with those whom another treaty has admitted, unless it names or drops them.
func (t *Treaty) Keeping(from *Treaty) *Treaty {
	if t.Admission == nil || from == nil {
		return t
	}
	var kept []Member
	for _, m := range from.Members {
		if m.Admitted && t.Member(m.Name) == nil && !slices.Contains(t.Admission.Dropped, m.Name) {
			kept = append(kept, t.Newcomer(m.Name, m.RootKey, from.NamedLevels(&m)))
		}
	}
	return t.With(kept)
}
