package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/store"
)

// A list that a partner may lack is noted in the private lane, since the store that took it may fail with the link.
// Each note is a thing of its own, and a second record closes it. All lie in one partition, so that no other store has any to watch.
const (
	uncrossedPrefix = store.PrivatePrefix + "uncrossed/"
	openAttribute   = "open 1"
	closedAttribute = "closed 1"
)

// An Uncrossed is a list that was loaded in a partner's hearing, and is not known to have reached it.
type Uncrossed struct {
	metadata.Load
	Partner string
	Saved   watermark.Point // no earlier than its reports were
}

func (r *Reader) noteOf(list Uncrossed, attribute string) record.Record {
	text, _ := json.Marshal(list) // its times were read from JSON
	digest, me := sha256.Sum256(text), r.store.Identity
	note := record.Record{
		Thing: store.Beside(uncrossedPrefix, fmt.Sprintf("%s%x/", uncrossedPrefix, digest[:12])), Attribute: attribute, Value: record.TextValue(attribute),
		Teller: record.Intern(me.Network, me.Node, "uncrossed", "", ""), ObservedAt: record.NoReading, HomeOnly: true,
	}
	if attribute == openAttribute {
		note.Value = record.TextValue(string(text))
	}
	return note
}

// NoteUncrossed saves some lists on a majority.
func (r *Reader) NoteUncrossed(ctx context.Context, lists []Uncrossed) error {
	notes := make([]record.Record, len(lists))
	for i, list := range lists {
		notes[i] = r.noteOf(list, openAttribute)
	}
	return cmp.Or(r.store.Save(ctx, notes)...)
}

// CloseUncrossed saves that nothing is left to do about a list.
func (r *Reader) CloseUncrossed(ctx context.Context, list Uncrossed) error {
	return cmp.Or(r.store.Save(ctx, []record.Record{r.noteOf(list, closedAttribute)})...)
}

// IsClosed asks a majority whether that has been saved.
func (r *Reader) IsClosed(ctx context.Context, list Uncrossed) (bool, error) {
	thing := r.noteOf(list, closedAttribute).Thing
	replies, _, err := closedQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(thing)}, false, thing)
	return err == nil && replies[0], err
}

var closedQuery = store.Query[string, bool]{
	Name: "uncrossed",
	Run: func(_ context.Context, shards []store.Shard, thing string) (bool, error) {
		notes, err := shards[0].History(thing)
		return slices.ContainsFunc(notes, func(n record.Record) bool { return n.Attribute == closedAttribute }), err
	},
}

// An UncrossedBook is what one store has read of the notes. The zero value is ready.
type UncrossedBook struct {
	read   frontier.Frontier
	open   map[string]Uncrossed
	closed map[string]bool // before their notes were read
}

// Open returns the lists whose notes are open on a store's disk, and its place among their replicas. Other stores have none.
func (b *UncrossedBook) Open(s *store.Store) (lists []Uncrossed, place int, err error) {
	p, layout := record.PartitionOf(uncrossedPrefix), s.Board.State().Map(s.Identity.Network)
	if layout == nil {
		return nil, 0, nil
	}
	if place = slices.Index(layout.Replicas(p), s.Identity.Node); place < 0 || b.open == nil {
		*b = UncrossedBook{open: map[string]Uncrossed{}, closed: map[string]bool{}}
	}
	for shard := range s.Held() {
		if shard.Partition == p && place >= 0 {
			b.read, err = shard.PrivateBeyond(b.read, uncrossedPrefix, b.take)
		}
	}
	for _, list := range b.open {
		lists = append(lists, list)
	}
	return lists, place, err
}

func (b *UncrossedBook) take(run []record.Record) {
	for i := 0; i < len(run) && strings.HasPrefix(run[i].Thing, uncrossedPrefix); i++ {
		var list Uncrossed
		thing := strings.Clone(run[i].Thing)
		if run[i].Attribute == closedAttribute {
			b.closed[thing] = true
		} else if run[i].Attribute == openAttribute && json.Unmarshal([]byte(run[i].Value.Text), &list) == nil {
			b.open[thing] = list
		}
		if _, open := b.open[thing]; open && b.closed[thing] {
			delete(b.open, thing)
			delete(b.closed, thing)
		}
	}
}
