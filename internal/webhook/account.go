package webhook

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"entente/internal/record"
	"entente/internal/store"
	"entente/internal/wire"
)

const (
	// A message is recorded twice under its number: before it is sent, and once it is delivered.
	meantAttribute = "meant 1"
	toldAttribute  = "told 1"
	// Before that, the draft that gives it its id is recorded.
	draftAttribute = "draft 1"
	// pageLength is how many messages one private thing records, so that checking
	// for another store's messages reads few, however many there have been.
	pageLength = 32
	chunkSize  = 4096 * changeSize
)

// An account is a store's copy of the record of one hook's delivered messages.
type account struct {
	hook   string // its id
	told   told
	sent   uint64  // how many
	drafts []draft // of the next message
}

// A draft is one version of a message that a sender was about to post.
type draft struct {
	_      struct{} `cbor:",toarray"`
	Round  uint64   // how many other versions came before it
	Digest [16]byte // of its news
}

// draft returns the draft of a message with this news. It is the last one again if that
// had the same news, so that the receiver can drop a repeat. Otherwise it is a new one,
// even if an earlier had the same news: the receiver may have heard the opposite since.
func (a *account) draft(digest [16]byte) draft {
	next := draft{Digest: digest}
	for _, d := range a.drafts {
		if d.Digest == digest {
			next.Round = max(next.Round, d.Round)
		} else {
			next.Round = max(next.Round, d.Round+1)
		}
	}
	return next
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
	Drafts  []draft // of the message after those
}

var pageQuery = store.Query[pageAsk, pagePart]{
	Name: "webhook/told",
	Run: func(_ context.Context, shards []store.Shard, ask pageAsk) (pagePart, error) {
		records, err := shards[0].History(ask.Thing)
		part := pagePart{Sent: ask.From}
		slices.SortStableFunc(records, func(a, b record.Record) int { return cmp.Compare(a.Seq, b.Seq) }) // told stays last
		for _, r := range records {
			switch {
			case r.Seq < ask.From:
			case r.Attribute == draftAttribute:
				var d draft
				err = cmp.Or(err, wire.Unmarshal([]byte(r.Value.Text), &d))
				part.Drafts = append(part.Drafts, d)
			case r.Attribute == toldAttribute:
				part.Changes, part.Sent, part.Drafts = append(part.Changes, r.Value.Text...), r.Seq+1, nil
			default:
				part.Changes = append(part.Changes, r.Value.Text...)
			}
		}
		return part, err
	},
}

// catchUp reads what any store has delivered since, or may have.
func (a *account) catchUp(ctx context.Context, s *store.Store) error {
	for {
		part, err := askAbout(ctx, s, pageQuery, a.page(), pageAsk{a.page(), a.sent})
		if err != nil {
			return err
		}
		a.told.apply(part.Changes)
		if a.drafts = part.Drafts; part.Sent == a.sent {
			return nil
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
