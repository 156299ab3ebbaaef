package past

import (
	"context"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/past/checkpoints"
)

// A merge brings documents as well as records: revocations, a treaty's last signature, a crossing that orders the reports of the cut.
// The picture without a merge is judged without those.

// A Former is the policy of a When without the documents that its merges brought.
type Former struct {
	*verdict.Policy
	// Rejudged says that those may bear on any fact, and Reordered that they relate the networks' times otherwise.
	Rejudged, Reordered bool
}

// FormerOf takes the policy with them.
func (s *Service) FormerOf(ctx context.Context, w When, whole *verdict.Policy) (Former, error) {
	name := string(wire.MustMarshal(When{At: w.At, Policy: w.Policy, Without: w.Without, Stale: w.Stale}))
	c, kept := s.policies.find(name)
	if !kept && len(w.Without) > 0 {
		var err error
		if c, err = s.charterWithout(ctx, w); err != nil {
			return Former{}, err
		}
		s.policies.add(name, c)
	}
	if c.Policy == nil || c.Policy.Version == whole.Version {
		return Former{Policy: whole}, nil
	}
	return Former{c.Policy, c.State.PolicyVersion(whole.Order) != whole.Version, c.Policy.Order.Digest() != whole.Order.Digest()}, nil
}

// charterWithout returns the zero Charter if the policy stood throughout the merges.
func (s *Service) charterWithout(ctx context.Context, w When) (Charter, error) {
	before, stood := map[string]register{}, true
	for _, since := range slices.SortedFunc(slices.Values(w.Without), func(a, b Since) int { return b.After.Compare(a.After) }) {
		g, err := s.registerAt(ctx, since.After, w.Stale)
		if err != nil {
			return Charter{}, err
		}
		before[since.Network], stood = g, stood && g.last.Policy == w.Policy
	}
	if stood {
		return Charter{}, nil
	}
	end := s.store.Board.State()
	documents := end.Documents()
	if w.At != checkpoints.EndOfTime {
		g, err := s.registerAt(ctx, w.At, w.Stale)
		if err == nil {
			documents, err = s.documentsOf(ctx, g.held, w.Stale)
		}
		if err != nil {
			return Charter{}, err
		}
		if slices.ContainsFunc(documents, func(doc metadata.Document) bool { return !end.Has(doc.ID()) }) {
			end = charterOf(end, documents).State
		}
	}
	brought := map[shortID]bool{}
	for _, h := range end.Held() {
		from := h.Anchor.Network
		if _, own := before[from]; from == end.Home() && (!own || !h.Governs()) {
			from = h.About
		}
		if g, merged := before[from]; merged && g.lacks(h) {
			brought[shortID(h.ID[:])] = true
		}
	}
	return charterOf(end, slices.DeleteFunc(documents, func(doc metadata.Document) bool { return brought[shortIDOf(doc)] })), nil
}

// lacks reports whether a document is taken to have come later. One that may have come before is, if it governs, so that what it
// changed is listed. Before the journal's first entry, that holds only of revocations: the rest are what the network began with.
func (g register) lacks(h metadata.Held) bool {
	id := shortID(h.ID[:])
	if g.maybe[id] && !g.held[id] {
		return h.Revokes() || h.Governs() && len(g.held) > 0
	}
	return !g.held[id]
}
