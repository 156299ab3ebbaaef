package picture

import (
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/sameas"
)

// A LinkPreview finds the facts that a network's word on some pairs would open.
type LinkPreview struct {
	before, said, final *Members
	linking             bool
	opened              map[string][]answer.Difference // by id, from before to final
}

// Preview takes the members as they are, and as they would be with the word. The first to sign is not asked
// again, so for the pairs that it links, the preview supposes that others sign too.
func (all *Members) Preview(said *Members, linked [][2]string) *LinkPreview {
	p := &LinkPreview{before: all, said: said, final: said, linking: linked != nil, opened: map[string][]answer.Difference{}}
	if p.linking {
		p.final = said.signed(linked, all.signatories())
	}
	return p
}

// Opened is Group.Opened for each id that a pair leads to, since a word on the pair can change them all.
func (p *LinkPreview) Opened(pair [2]string) (opened []answer.Difference) {
	var ids []string
	for _, id := range slices.Concat(pair[:], p.before.Reach(pair[0], true), p.before.Reach(pair[1], true)) {
		if !slices.Contains(ids, id) {
			if _, known := p.opened[id]; !known {
				p.opened[id] = p.before.opened(p.final, id)
			}
			ids, opened = append(ids, id), append(opened, p.opened[id]...)
		}
	}
	if !p.linking || p.final.Missing(pair[:1], false) != nil {
		return opened
	}
	// With every signature the pair may be ambiguous, and with fewer be agreed. With fewer, ids that were a part and a whole may be neither.
	graph := sameas.NewGraph(pair[0], p.final.Node)
	if !graph.HasAmbiguous() && !p.before.Node(pair[0]).HasRelatives() {
		return opened
	}
	near := p.said.around(ids)
	for _, signers := range sameas.Cosigners(graph.IDs, p.said.Node, p.before.signatories()) {
		after := near.signed([][2]string{pair}, signers)
		for _, id := range ids {
			for _, d := range p.before.opened(after, id) {
				if !slices.Contains(opened, d) {
					opened = append(opened, d)
				}
			}
		}
	}
	return opened
}

func (all *Members) opened(after *Members, id string) []answer.Difference {
	// The far end of a chain that is too long has not been gathered, and is clear neither before nor after.
	if ids := []string{id}; all.Missing(ids, false) != nil || after.Missing(ids, false) != nil {
		return nil
	}
	return all.Group(id, false).Opened(after.Group(id, false))
}

// signatories returns the members of every treaty. A former member's word may still be on its way.
func (all *Members) signatories() (networks []string) {
	for _, t := range append(slices.Clip(all.policy.Earlier), all.policy.Treaty) {
		for _, m := range t.Members {
			networks = append(networks, m.Name)
		}
	}
	slices.Sort(networks)
	return slices.Compact(networks)
}

// signed returns the members as they would be if some networks linked those of some pairs that are of them.
func (all *Members) signed(pairs [][2]string, networks []string) *Members {
	then := all.again(all.policy, nil)
	for _, pair := range pairs {
		if a, b := then.Node(pair[0]), then.Node(pair[1]); a != nil && b != nil {
			a.Sign(networks, pair[1])
			b.Sign(networks, pair[0])
		}
	}
	return then
}

// around returns only the members that some ids lead to.
func (all *Members) around(ids []string) *Members {
	near := NewMembers(all.policy, all.now, len(ids))
	for _, id := range ids {
		for _, other := range all.Reach(id, true) {
			if m := all.byID[other]; m != nil {
				near.byID[other] = m
			}
		}
	}
	return near
}
