package webhook

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"entente/internal/record"
	"entente/internal/store"
)

const (
	// A message is recorded twice under its number: before it is sent, and once it is delivered.
	meantAttribute = "meant 1"
	toldAttribute  = "told 1"
	// pageLength is how many messages one private thing records, so that checking
	// for another store's messages reads few, however many there have been.
	pageLength = 32
	chunkSize  = 4096 * changeSize
)

// An account is a store's copy of the record of one hook's delivered messages.
type account struct {
	hook string // its id
	told told
	sent uint64 // how many
}

func (a *account) page() string {
	return fmt.Sprintf("%swebhook/%s/%d", store.PrivatePrefix, a.hook, a.sent/pageLength)
}

type pageAsk struct {
	Thing string
	From  uint64
}

type pagePart struct {
	Changes []byte // packed, in order
	Sent    uint64
}

var pageQuery = store.Query[pageAsk, pagePart]{
	Name: "webhook/told",
	Run: func(_ context.Context, shards []store.Shard, ask pageAsk) (pagePart, error) {
		records, err := shards[0].History(ask.Thing)
		part := pagePart{Sent: ask.From}
		slices.SortStableFunc(records, func(a, b record.Record) int { return cmp.Compare(a.Seq, b.Seq) }) // meant stays before told
		for _, r := range records {
			if r.Seq >= ask.From {
				if part.Changes = append(part.Changes, r.Value.Text...); r.Attribute == toldAttribute {
					part.Sent = r.Seq + 1
				}
			}
		}
		return part, err
	},
}

// catchUp reads what any store has delivered since, or may have.
func (a *account) catchUp(ctx context.Context, s *store.Store) error {
	for {
		part, err := askAbout(ctx, s, pageQuery, a.page(), pageAsk{a.page(), a.sent})
		if a.told.apply(part.Changes); err != nil || part.Sent == a.sent {
			return err
		}
		a.sent = part.Sent
	}
}

// note records the next message as meant or as told, and catches up. So of two stores
// that do so at once, one sees the other. If only some chunks are saved, the cases of
// the others are news again.
func (a *account) note(ctx context.Context, s *Service, attribute string, packed []byte) error {
	if err := s.save(ctx, a.page(), attribute, a.sent, slices.Collect(slices.Chunk(packed, chunkSize))...); err != nil {
		return err
	}
	return a.catchUp(ctx, s.store)
}
