package picture

import (
	"encoding/json"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Betrayed reports whether a shareable claim on its fact has already told what a home-only report says: its network's repeat of it, or an earlier try.
func (p *Partition) Betrayed(r *record.Record) bool {
	t := r.Teller
	names := func(ref record.Reference) bool {
		return ref.Network == t.Network && ref.Source == t.Source && ref.Boot == t.Boot && ref.Seq == r.Seq || ref.ID != record.ID{} && ref.ID == r.ID()
	}
	tells := func(c run.Claim) bool {
		return !c.HomeOnly && c.Teller.Network == t.Network && (c.Teller.Session == t.Session && c.Seq == r.Seq && c.Value == r.Value ||
			c.Lineage == verdict.Repeat && slices.ContainsFunc(record.References(json.RawMessage(c.Ref)), names))
	}
	for _, claims := range p.sessionsOf(answer.Key{Thing: r.Thing, Attribute: r.Attribute}, nil).claims {
		if slices.ContainsFunc(claims, tells) {
			return true
		}
	}
	return false
}
