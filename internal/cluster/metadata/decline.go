package metadata

import (
	"fmt"
	"slices"

	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/trust"
)

type decline struct{ sharing.Decline }

func (d *decline) check() error { return d.Check() }

// NewDecline returns the document by which home declines an optional kind, or takes it up again.
func NewDecline(s *State, root *trust.Root, kind string, declined bool) (Document, error) {
	optional := s.sharing.Optional()
	i := sharing.Among(optional, kind+"/")
	if i < 0 {
		return nil, fmt.Errorf("%.64q is not among the kinds that the treaty in force lists as optional, which are %q", kind, optional)
	}
	return root.Document(kindDecline, s.sharing.NextDecline(s.Home(), optional[i], declined)), nil
}

// optionalKinds returns what the treaties of the history say of them.
func (s *treaties) optionalKinds() (o sharing.Optional) {
	lineage := s.lineage(s.inForce)
	o.Until = map[string]int{}
	o.Elsewhere = slices.ContainsFunc(s.history, func(d *Draft) bool { return !slices.Contains(lineage, d) && len(d.Treaty.OptionalKinds) > 0 })
	for _, d := range lineage {
		if d == s.inForce {
			o.Now = slices.Sorted(slices.Values(d.Treaty.OptionalKinds))
		}
		for _, kind := range d.Treaty.OptionalKinds {
			if !slices.Contains(o.Now, kind) {
				o.Until[kind] = max(o.Until[kind], d.Treaty.Version)
			}
		}
	}
	return o
}

func declinesOf(s *State) map[string][]*sharing.Decline {
	byNetwork := map[string][]*sharing.Decline{}
	for _, e := range s.byKind[kindDecline] {
		if s.counts(e) {
			byNetwork[e.Anchor.Network] = append(byNetwork[e.Anchor.Network], &e.body.(*decline).Decline)
		}
	}
	return byNetwork
}
