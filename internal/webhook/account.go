package webhook

import (
	"context"
	"fmt"
	"slices"

	"entente/internal/store"
)

const (
	toldAttribute = "told 1"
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
		for _, r := range records {
			if r.Attribute == toldAttribute && r.Seq >= ask.From {
				part.Changes, part.Sent = append(part.Changes, r.Value.Text...), r.Seq+1
			}
		}
		return part, err
	},
}

// catchUp reads what has been delivered since, by any store.
func (a *account) catchUp(ctx context.Context, s *store.Store) error {
	for {
		part, err := askAbout(ctx, s, pageQuery, a.page(), pageAsk{a.page(), a.sent})
		if err != nil || part.Sent == a.sent {
			return err
		}
		a.told.apply(part.Changes)
		a.sent = part.Sent
	}
}

// note records a delivered message. If only some chunks are saved, the cases of
// the others are news again.
func (a *account) note(ctx context.Context, s *Service, packed []byte) error {
	if err := s.save(ctx, a.page(), toldAttribute, a.sent, slices.Collect(slices.Chunk(packed, chunkSize))...); err != nil {
		return err
	}
	a.told.apply(packed)
	a.sent++
	return nil
}
