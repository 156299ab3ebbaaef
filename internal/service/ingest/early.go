package ingest

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store"
)

// A report that is saved before the home-only one that it speaks of is shareable. While a link is down, an operator can still
// keep it from partners by restricting its kind. So a store saves a private note of each that may be such, and the notes raise an alarm.

var alarmSecretExposed = alarm.Declare("secret_exposed", alarm.Page)

const (
	earlyPrefix, earlyFormat = store.PrivatePrefix + "early/", "early 1"

	// earlyMargin is by how much a partner's import point must pass a note, for the partner to be taken to have its report. Their clocks may differ.
	earlyMargin = time.Hour
)

// An earlyNote says that a shareable report on a thing of some kind speaks of an original which may be home-only.
type earlyNote struct {
	_            struct{} `cbor:",toarray"`
	Kind         string
	Source, Boot string
	Seq          uint64
	Minute       int64 // since 1970
}

func (n earlyNote) original() homeonly.Citation {
	return homeonly.Citation{Source: n.Source, Boot: n.Boot, Seq: n.Seq}
}

// noteEarly takes saved rows. A shareable one that needed a review may cite a report that has yet to come.
// It fails no row, since each is saved whatever becomes of its note.
func (s *Service) noteEarly(ctx context.Context, saved rows) {
	const patience = time.Second
	var notes []record.Record
	for _, row := range saved {
		var originals []homeonly.Citation
		if row.Exposed {
			originals = append(originals, homeonly.Citation{Source: row.Teller.Source, Boot: row.Teller.Boot, Seq: row.Seq})
		} else if row.Err == nil && row.Review > 0 && !row.HomeOnly && row.Extra != nil && row.Extra.Cites != "" {
			originals = slices.DeleteFunc(homeonly.Citations(&row.Record, true), func(c homeonly.Citation) bool { return c.Source == "" })
		}
		for _, c := range originals {
			note := earlyNote{Kind: record.FoldKind(record.KindOf(row.Thing)), Source: c.Source, Boot: c.Boot, Seq: c.Seq, Minute: time.Now().Unix() / 60}
			notes = append(notes, record.Record{
				Thing: store.Beside(row.Thing, earlyPrefix), Attribute: earlyFormat, Value: record.TextValue(string(wire.MustMarshal(note))),
				Teller: row.Teller, ObservedAt: record.NoReading, HomeOnly: true,
			})
		}
	}
	if notes != nil {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		s.store.Save(ctx, notes)
	}
}

// An earlyBook has those of a partition's notes whose reports some partner may still lack.
type earlyBook struct {
	read  frontier.Frontier
	notes map[earlyNote]bool
}

// WatchExposures keeps up the alarm for shareable reports that give home-only ones away, until ctx ends.
func (s *Service) WatchExposures(ctx context.Context) {
	const every = 10 * time.Second
	var books [record.Partitions]earlyBook
	var raised map[string]bool
	for host.Sleep(ctx, every) {
		round, cancel := context.WithTimeout(ctx, every)
		kinds, err := s.exposedKinds(round, &books)
		if cancel(); err != nil {
			continue // what stands goes on standing
		}
		for kind := range raised {
			if !kinds[kind] {
				s.store.Alarms.Clear(alarmSecretExposed, kind)
			}
		}
		for kind := range kinds {
			s.store.Alarms.Raise(alarmSecretExposed, kind, "A shareable report on a thing of the kind %q repeats or cites a home-only one that came after it. "+
				"Any partner whose link is up has it. To keep it from one whose link is down, restrict that kind with 'entente share set' before the link returns.", kind)
		}
		raised = kinds
	}
}

// exposedKinds returns the kinds of the open notes whose originals are home-only, in the partitions that this store leads.
func (s *Service) exposedKinds(ctx context.Context, books *[record.Partitions]earlyBook) (map[string]bool, error) {
	const mostCited = 4096
	state := s.store.Board.State()
	partners := state.Partners()
	if len(partners) == 0 {
		return nil, nil
	}
	kindsOf := map[homeonly.Citation][]string{}
	for _, shard := range s.store.LedShards() {
		book := &books[shard.Partition]
		if err := book.catchUp(shard); err != nil {
			return nil, err
		} else if len(book.notes) == 0 {
			continue
		}
		imports := store.ImportsOf(s.store, shard.Partition)
		for note := range book.notes {
			lacking := slices.DeleteFunc(slices.Clone(partners), func(partner string) bool {
				point := imports[partner].AsOf
				return point != nil && point.After(time.Unix(60*note.Minute, 0).Add(earlyMargin))
			})
			if len(lacking) == 0 {
				delete(book.notes, note)
			} else if slices.ContainsFunc(lacking, func(partner string) bool { return !state.Sharing().Withholds(s.home, note.Kind, partner) }) {
				kindsOf[note.original()] = append(kindsOf[note.original()], note.Kind)
			}
		}
	}
	kinds := map[string]bool{}
	for cited := range slices.Chunk(slices.Collect(maps.Keys(kindsOf)), mostCited) {
		secrets, err := s.CitedAtHome(ctx, cited)
		if err != nil {
			return nil, err
		}
		for original := range secrets {
			for _, kind := range kindsOf[original] {
				kinds[kind] = true
			}
		}
	}
	return kinds, nil
}

func (b *earlyBook) catchUp(shard store.Shard) (err error) {
	b.read, err = shard.PrivateBeyond(b.read, earlyPrefix, func(run []record.Record) {
		for _, r := range run {
			var note earlyNote
			if strings.HasPrefix(r.Thing, earlyPrefix) && r.Attribute == earlyFormat && wire.Unmarshal([]byte(r.Value.Text), &note) == nil {
				if b.notes == nil {
					b.notes = map[earlyNote]bool{}
				}
				b.notes[note] = true
			}
		}
	})
	return err
}
