package webhook

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

const (
	// A message is recorded twice under its number: before it is sent, and once it is delivered.
	meantAttribute = "meant 1"
	toldAttribute  = "told 1"
	// Before that, the draft that gives it its id is recorded.
	draftAttribute = "draft 2"
	// bareDraftAttribute has a draft with no freshness. Its message's id was made in another way, so it is passed over.
	bareDraftAttribute = "draft 1"
	// A receipt is recorded after a delivery, and falls whenever they are seen.
	receiptAttribute = "receipt 1"
	fellAttribute    = "fell 1"
	// pageLength is how many messages one private thing records, so that checking
	// for another store's messages reads few, however many there have been.
	pageLength = 32
	chunkSize  = 4096 * changeSize
	// readBytes is about the most of the record that is read at once, beyond one message's.
	readBytes = 4 << 20
)

// An account is a store's copy of the record of one hook's delivered messages.
type account struct {
	hook   string // its id
	told   told
	sent   uint64  // how many
	drafts []draft // of the next message

	last   time.Time       // when the last was delivered, or else when this store learnt of it
	lastAt int64           // the same, as it was recorded
	heard  map[string]bool // the digests of losses after which one was delivered
}

func newAccount(h hook) account {
	return account{hook: h.id(), told: told{}, heard: map[string]bool{"": true, h.Losses: true}}
}

// A receipt says that a message was delivered.
type receipt struct {
	At     int64  // in Unix milliseconds, by its store's clock
	Losses string // the network's, when it was composed
}

// A draft is one version of a message that a sender was about to post.
type draft struct {
	Round  uint64   // how many other versions came before it
	Digest [16]byte // of its news
	Made   int64    // in Unix milliseconds, by its store's clock
	// Freshness and Earlier are the parts of a body that change while the news does not.
	Freshness answer.Freshness
	Earlier   map[answer.CaseID]answer.State `cbor:",omitempty"`
}

// draft returns the draft of a message with this news. It is the last one again if that
// had the same news, so that the receiver can drop a repeat. Otherwise it is a new one,
// even if an earlier had the same news: the receiver may have heard the opposite since.
func (a *account) draft(next draft) draft {
	for _, d := range a.drafts {
		if d.Digest == next.Digest {
			next.Round = max(next.Round, d.Round)
		} else {
			next.Round = max(next.Round, d.Round+1)
		}
	}
	return next
}

// first returns the earliest recorded draft of the same round and news, so that senders agree on a body.
func (a *account) first(own draft) draft {
	alike := slices.DeleteFunc(slices.Clone(a.drafts), func(d draft) bool { return d.Round != own.Round || d.Digest != own.Digest })
	return slices.MinFunc(append(alike, own), func(a, b draft) int { return cmp.Compare(a.Made, b.Made) })
}

func (a *account) page() string {
	return fmt.Sprintf("%swebhook/%s/%d", store.PrivatePrefix, a.hook, a.sent/pageLength)
}

type pageAsk struct {
	Thing string
	From  uint64
}

// An entry is packed changes.
type entry struct {
	Changes []byte
	Falls   bool
}

type pagePart struct {
	Entries  []entry // in order
	Receipts []receipt
	Sent     uint64
	Drafts   []draft // of the message after those
}

var pageQuery = store.Query[pageAsk, pagePart]{
	Name: "webhook/told",
	Run: func(_ context.Context, shards []store.Shard, ask pageAsk) (pagePart, error) {
		records, err := shards[0].Numbered(ask.Thing, ask.From, readBytes)
		part := pagePart{Sent: ask.From}
		slices.SortStableFunc(records, func(a, b record.Record) int { return cmp.Compare(a.Seq, b.Seq) }) // told stays last
		for _, r := range records {
			switch r.Attribute {
			case bareDraftAttribute:
			case draftAttribute:
				var d draft
				err = cmp.Or(err, wire.Unmarshal([]byte(r.Value.Text), &d))
				part.Drafts = append(part.Drafts, d)
			case receiptAttribute:
				var delivered receipt
				err = cmp.Or(err, wire.Unmarshal([]byte(r.Value.Text), &delivered))
				part.Receipts = append(part.Receipts, delivered)
			case toldAttribute:
				part.Entries, part.Sent, part.Drafts = append(part.Entries, entry{Changes: []byte(r.Value.Text)}), r.Seq+1, nil
			default:
				part.Entries = append(part.Entries, entry{[]byte(r.Value.Text), r.Attribute == fellAttribute})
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
		a.take(part)
		if a.drafts = part.Drafts; part.Sent == a.sent {
			return nil
		}
		a.sent = part.Sent
	}
}

func (a *account) take(part pagePart) {
	for _, e := range part.Entries {
		if e.Falls {
			a.told.lower(e.Changes)
		} else {
			a.told.apply(e.Changes)
		}
	}
	for _, r := range part.Receipts {
		a.heard[r.Losses] = true
	}
	// A receipt from a clock that is ahead holds a message up by one interval at most.
	if n := len(part.Receipts); n > 0 && part.Receipts[n-1].At != a.lastAt {
		a.lastAt = part.Receipts[n-1].At
		a.last = time.Now().Add(-max(0, time.Since(time.UnixMilli(a.lastAt))))
	}
}

// note records falls, or the next message as meant or as told, and catches up. So of two stores
// that do so at once, one sees the other. If only some chunks are saved, the cases of
// the others are news again.
func (a *account) note(ctx context.Context, s *Service, attribute string, packed []byte) error {
	chunks := slices.Collect(slices.Chunk(packed, chunkSize))
	if chunks == nil { // a message after a loss may have no changes, and still takes its number
		chunks = [][]byte{nil}
	}
	if err := s.save(ctx, a.page(), attribute, a.sent, chunks...); err != nil {
		return err
	}
	return a.catchUp(ctx, s.store)
}
