package metadata

import (
	"errors"
	"slices"

	"example.org/entente/internal/platform/trust"
)

// A rotation may have been signed in a folder that was behind, so some of what it leaves out lasts. No store could tell those
// documents from ones that the replaced key signed later, and slipped in at a store that had missed the rotation. A store that
// has seen a majority take the rotation can. So it lists them, and from then on no others count.

// A rotationEnd is a store's word that a majority of the stores held a rotation.
type rotationEnd struct {
	Rotation trust.DocumentID `json:"rotation"`
	// Keeps names what they held of the replaced root, and the rotation had left out.
	Keeps []trust.DocumentID `json:"keeps,omitempty"`
}

func (*rotationEnd) check() error { return nil }

// OpenRotations returns those of docs that are rotations of home's root, are held, and have no end.
func (s *State) OpenRotations(docs []Document) []Document {
	p := s.parties[s.home]
	return slices.DeleteFunc(s.Rotations(), func(rotation Document) bool {
		return p.ended[s.held[rotation.ID()].signer] != nil || !slices.ContainsFunc(docs, func(doc Document) bool { return slices.Equal(doc, rotation) })
	})
}

// EndRotations returns the end of each of OpenRotations. A majority must have taken those before s took a majority's documents.
func (s *State) EndRotations(id *trust.Identity, docs []Document) (ends []Document) {
	for _, rotation := range s.OpenRotations(docs) {
		keeps := leftOutBy(s, s.held[rotation.ID()])
		ends = append(ends, id.Document(kindRotationEnd, rotationEnd{rotation.ID(), keeps}))
		for _, kept := range keeps {
			if s.held[kept].Shared {
				ends = append(ends, NewStatement(id, Kept, kept[:], true))
			}
		}
	}
	return ends
}

// Kept is the kind of the statement whose body is the ID of a shared document that the end of a rotation keeps.
// The end stays at home. By this word the document still passes a door that heard of the rotation first: a partner's, or that of a rebuilt site.
const Kept = "kept"

// isKept reports whether a store of the document's own network has said so of it.
func isKept(s *State, e *entry) bool {
	return s.counts(e) && slices.ContainsFunc(s.Statements(Kept), func(st Statement) bool {
		return st.Network == e.Anchor.Network && slices.Equal(st.Body, e.ID[:])
	})
}

func leftOutBy(s *State, rotation *entry) []trust.DocumentID {
	return slices.DeleteFunc(signedBy(s, rotation.signer), func(id trust.DocumentID) bool { return !s.parties[s.home].disowns(s.held[id]) })
}

// noteEnds takes those that are held.
func (p *party) noteEnds(ends []*entry) {
	for _, e := range ends {
		end := e.body.(*rotationEnd)
		for _, r := range p.rotations {
			if r.ID == end.Rotation {
				p.ended[r.signer] = append(append(p.ended[r.signer], r.ID), end.Keeps...)
			}
		}
	}
}

// cameLate reports whether a disowned document was unknown to the majority that took its root's rotation. That voids no
// treaty, which binds once a partner has it, and no credential, whose key can do nothing, but whose seals must verify.
func (p *party) cameLate(e *entry) bool {
	kept, ended := p.ended[e.signer]
	return ended && !slices.Contains(kept, e.ID) && !e.OfTreaty() && e.Kind != trust.KindCredential
}

// errElsewhere leaves a document out without a word. A folder or backup may hold the end that a test copy gave a rotation, which says nothing of these stores.
var errElsewhere = errors.New("other stores took that rotation")

// agreesWith reports whether an end is one that a store could sign here.
func agreesWith(s *State, end *rotationEnd) bool {
	rotation := s.held[end.Rotation]
	return rotation != nil && !slices.ContainsFunc(leftOutBy(s, rotation), func(id trust.DocumentID) bool { return !slices.Contains(end.Keeps, id) })
}

// outvoted finds, among some of home's entries, a rotation that a majority has taken, and the rival of it that s holds instead.
// Only a store that s trusts can say so: the thief of a former root can certify stores of its own.
func (s *State) outvoted(entries []*entry) (held, taken *entry) {
	p := s.parties[s.home]
	for _, e := range entries {
		end, is := e.body.(*rotationEnd)
		if !is || s.Has(end.Rotation) || s.unvouched(e) || p.judge(e) != nil {
			continue
		}
		i := slices.IndexFunc(entries, func(r *entry) bool { return r.ID == end.Rotation && r.Kind == trust.KindRotation })
		for _, r := range p.rotations {
			if i >= 0 && r.signer == entries[i].signer && p.ended[r.signer] == nil {
				return r, entries[i]
			}
		}
	}
	return nil, nil
}
