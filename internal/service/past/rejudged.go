package past

import (
	"context"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/checkpoints"
)

const rejudgedFormat = "rejudged 1"

// rejudgedThing has the merges that brought no record, and are listed for their documents.
var rejudgedThing = checkpoints.ThingIn(journalPartition, "rejudged")

// noteDocuments sees to it that an ended merge of no records is listed, if its documents may have changed a fact.
func (k *keeper) noteDocuments(ctx context.Context, m *Merge) error {
	c, err := k.charterAt(ctx, m.Ended, false, new(answer.Known))
	if err != nil {
		return err
	}
	since := Since{Network: m.Network, After: m.Began}
	w := When{At: m.Ended, Policy: c.Policy.Version, Without: []Since{since}}
	f, err := k.FormerOf(ctx, w, c.Policy)
	if err != nil || !f.Rejudged && (!f.Reordered || !k.MayHaveChanged(ctx, w)) {
		return err
	}
	return k.save(ctx, k.entry(rejudgedThing, rejudgedFormat, uint64(m.Began.MS)>>1, wire.MustMarshal(since), m.Ended, m.Ended))
}

// rejudged returns the merges that noteDocuments has noted.
func (s *Service) rejudged(ctx context.Context, stale bool) (map[Since]bool, error) {
	all := map[Since]bool{}
	_, err := readJournal(ctx, s.store, rejudgedThing, rejudgedFormat, stale, func(m Since, _ *record.Record) { all[m] = true })
	return all, err
}
