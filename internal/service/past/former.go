package past

import (
	"context"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/store"
)

// A merge brings documents as well as records: revocations, a treaty's last signature, a crossing that orders the reports of the cut.
// The picture without a merge is judged without those.

// A former is the policy of a When without the documents that its merges brought.
type former struct {
	*verdict.Policy
	// rejudged says that those may bear on any fact, and reordered that they relate the networks' times otherwise.
	rejudged, reordered bool
}

// formerOf takes the policy with them.
func (s *Service) formerOf(ctx context.Context, w When, whole *verdict.Policy) (former, error) {
	name := string(wire.MustMarshal(When{At: w.At, Policy: w.Policy, Without: w.Without, Stale: w.Stale}))
	c, kept := s.policies.find(name)
	if !kept && len(w.Without) > 0 {
		var err error
		if c, err = s.charterWithout(ctx, w); err != nil {
			return former{}, err
		}
		s.policies.add(name, c)
	}
	if c.Policy == nil || c.Policy.Version == whole.Version {
		return former{Policy: whole}, nil
	}
	return former{c.Policy, c.State.PolicyVersion(whole.Order) != whole.Version, c.Policy.Order.Digest() != whole.Order.Digest()}, nil
}

// charterWithout returns the zero Charter if the policy stood throughout the merges.
func (s *Service) charterWithout(ctx context.Context, w When) (Charter, error) {
	before, stood := map[string]register{}, true
	for _, since := range slices.SortedFunc(slices.Values(w.Without), func(a, b Since) int { return b.After.compare(a.After) }) {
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
	if w.At != endOfTime {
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

// thingsOfTheCut returns, in order, those of all that a partition has got from anywhere since a When's merges began.
func thingsOfTheCut(shard store.Shard, end frontier.Frontier, w When) ([]string, error) {
	first := slices.MinFunc(w.Without, func(a, b Since) int { return a.After.compare(b.After) })
	before, err := find(shard, first.After)
	if err != nil {
		return nil, err
	}
	return thingsAround(shard, frontier.Of(end.Minus(restsOn(before.Checkpoint))))
}

const rejudgedFormat = "rejudged 1"

// rejudgedThing has the merges that brought no record, and are listed for their documents.
var rejudgedThing = thingIn(journalPartition, "rejudged")

// noteDocuments sees to it that an ended merge of no records is listed, if its documents may have changed a fact.
func (k *keeper) noteDocuments(ctx context.Context, m *Merge) error {
	c, err := k.charterAt(ctx, m.Ended, false, new(answer.Known))
	if err != nil {
		return err
	}
	since := Since{m.Network, m.Began}
	w := When{At: m.Ended, Policy: c.Policy.Version, Without: []Since{since}}
	f, err := k.formerOf(ctx, w, c.Policy)
	if err != nil || !f.rejudged && (!f.reordered || !k.mayHaveChanged(ctx, w)) {
		return err
	}
	return k.save(ctx, k.entry(rejudgedThing, rejudgedFormat, uint64(m.Began.MS)>>1, wire.MustMarshal(since), m.Ended, m.Ended))
}

// mayHaveChanged compares the pictures of a merge that brought only crossings. Each restart gives one, and few change anything.
func (s *Service) mayHaveChanged(ctx context.Context, w When) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	changed, _, err := s.changedQuery().AskAt(ctx, s.store, s.FirstReplica, nil, false, w)
	return err != nil || slices.Contains(changed, true)
}

func (s *Service) changedQuery() store.Query[When, bool] {
	return store.Query[When, bool]{
		Name: "past/changed",
		Run: func(ctx context.Context, shards []store.Shard, w When) (bool, error) {
			for _, shard := range shards {
				end, err := find(shard, w.At)
				if err != nil {
					return false, err
				}
				if things, err := thingsOfTheCut(shard, restsOn(end.Checkpoint), w); err == nil && len(things) == 0 {
					continue
				}
				if changes, err := s.compare(ctx, shard, w); err != nil || len(changes) > 0 {
					return true, err
				}
			}
			return false, nil
		},
	}
}

// rejudged returns the merges that noteDocuments has noted.
func (s *Service) rejudged(ctx context.Context, stale bool) (map[Since]bool, error) {
	all := map[Since]bool{}
	_, err := readJournal(ctx, s.store, rejudgedThing, rejudgedFormat, stale, func(m Since, _ *record.Record) { all[m] = true })
	return all, err
}
