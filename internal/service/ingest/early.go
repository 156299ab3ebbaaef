package ingest

import (
	"context"
	"crypto/sha256"
	"fmt"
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

// A report that is saved before the one that it speaks of is shareable, and that one may yet prove home-only. So a private note is saved with it,
// under the original's name. The write of a home-only report looks for such notes, and recalls what they lead to (exposed.go).
//
// Either write may pass the other, or die before its look. So the first replica of each partition also asks after the originals of its notes,
// until every partner has had time to get their reports. What it finds it goes on trying to recall, since a try may come back with its replica.

var alarmSecretExposed = alarm.Declare("secret_exposed", alarm.Page)

const (
	earlyPrefix, earlyFormat = store.PrivatePrefix + "early/", "early 2"
	// kindOnlyFormat has a kind in place of the thing, so its report cannot be found. Stores no longer write it.
	kindOnlyFormat = "early 1"

	// earlyMargin is by how much a partner's import point must pass a note, for the partner to be taken to have its report. Their clocks may differ.
	earlyMargin = time.Hour

	// mostWatched bounds the notes that one store asks after. Any others are left to the writes.
	mostWatched = 1 << 16
)

// An earlyNote says that a shareable report on a thing speaks of an original which may be home-only.
type earlyNote struct {
	_            struct{} `cbor:",toarray"`
	Thing        string
	Source, Boot string
	Seq          uint64
	Minute       int64 // since 1970

	kindOnly bool
}

func newEarlyNote(thing string, original homeonly.Citation) earlyNote {
	return earlyNote{Thing: thing, Source: original.Source, Boot: original.Boot, Seq: original.Seq, Minute: time.Now().Unix() / 60}
}

func (n earlyNote) original() homeonly.Citation {
	return homeonly.Citation{Source: n.Source, Boot: n.Boot, Seq: n.Seq}
}

// notebookOf names the private thing that has the notes about an original.
func notebookOf(original homeonly.Citation) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %d", original.Source, original.Boot, original.Seq))
	return fmt.Sprintf("%s%x", earlyPrefix, digest[:8])
}

func (n earlyNote) record(by *record.Teller) record.Record {
	return record.Record{
		Thing: notebookOf(n.original()), Attribute: earlyFormat, Value: record.TextValue(string(wire.MustMarshal(n))),
		Teller: by, ObservedAt: record.NoReading, HomeOnly: true,
	}
}

func earlyNotesIn(run []record.Record) (notes []earlyNote) {
	for _, r := range run {
		var note earlyNote
		if !strings.HasPrefix(r.Thing, earlyPrefix) || r.Attribute != earlyFormat && r.Attribute != kindOnlyFormat || wire.Unmarshal([]byte(r.Value.Text), &note) != nil {
			continue
		}
		if r.Attribute == kindOnlyFormat {
			note.Thing, note.kindOnly = note.Thing+"/", true
		}
		notes = append(notes, note)
	}
	return notes
}

// earlyNotesOf returns the notes that go with a reviewed row.
func earlyNotesOf(row *Row) (notes []record.Record) {
	for _, c := range row.unseen {
		if c.Source != "" && !row.HomeOnly {
			notes = append(notes, newEarlyNote(row.Thing, c).record(row.Teller))
		}
	}
	return notes
}

// notebooks are some of each partition's, in order.
type notebooks map[record.Partition][]string

// Share keeps each store from being sent the names of all the others.
func (all notebooks) Share(parts []record.Partition) notebooks { return store.ShareOf(all, parts) }

var earlyQuery = store.Query[notebooks, []earlyNote]{
	Name: "early",
	Run: func(_ context.Context, shards []store.Shard, asked notebooks) (notes []earlyNote, _ error) {
		for _, shard := range shards {
			all, err := shard.Histories(asked[shard.Partition])
			if err != nil {
				return nil, err
			}
			for _, run := range all {
				notes = append(notes, earlyNotesIn(run)...)
			}
		}
		return notes, nil
	},
}

// notesAbout returns the notes about some originals. With an error it returns those that it has found.
func (s *Service) notesAbout(ctx context.Context, originals map[homeonly.Citation]bool) ([]earlyNote, error) {
	var names []string
	for original := range originals {
		names = append(names, notebookOf(original))
	}
	ask := notebooks(byPartition(names))
	found, err := earlyQuery.AskEach(ctx, s.store, slices.Sorted(maps.Keys(ask)), ask)
	return slices.DeleteFunc(slices.Concat(found...), func(n earlyNote) bool { return !originals[n.original()] }), err
}

// A lookout is what one store has yet to look into, of the partitions that it leads.
type lookout struct {
	*Service
	private [record.Partitions]frontier.Frontier // what has been read of that lane

	waiting map[earlyNote]bool // whose originals are not known to be home-only
	open    map[earlyNote]bool // whose originals are home-only, and whether each is known to be exposed
}

// WatchExposures recalls what the writes have not, and keeps up the alarm for what cannot be recalled, until ctx ends.
func (s *Service) WatchExposures(ctx context.Context) {
	const every = 5 * time.Second
	l := &lookout{Service: s, waiting: map[earlyNote]bool{}, open: map[earlyNote]bool{}}
	var raised map[string]bool
	for rest := every; host.Sleep(ctx, rest); {
		began := time.Now()
		s.watchUnsure()
		// What fails is left for the next round.
		for _, step := range []func(context.Context) error{l.read, l.findOriginals, l.recallOpen} {
			limited, cancel := context.WithTimeout(ctx, 2*every)
			_ = step(limited)
			cancel()
		}
		rest = min(max(every, 4*time.Since(began)), 6*every)
		kinds := l.exposedKinds()
		for kind := range raised {
			if !kinds[kind] {
				s.store.Alarms.Clear(alarmSecretExposed, kind)
			}
		}
		for kind := range kinds {
			s.store.Alarms.Raise(alarmSecretExposed, kind, "A shareable report on a thing of the kind %q gives away a home-only one that came after it, and has not been recalled. "+
				"Any partner whose link is up has it. To keep it from one whose link is down, restrict that kind with 'entente share set' before the link returns.", kind)
		}
		raised = kinds
	}
}

// read takes in what is new.
func (l *lookout) read(context.Context) (err error) {
	for _, shard := range l.store.LedShards() {
		p := shard.Partition
		var notes []earlyNote
		if l.private[p], err = shard.PrivateBeyond(l.private[p], earlyPrefix, func(run []record.Record) { notes = append(notes, earlyNotesIn(run)...) }); err != nil {
			return err
		}
		if notes != nil {
			lacking := l.lackingIn(p)
			for _, note := range notes {
				if _, some := lacking(note); some && len(l.waiting)+len(l.open) < mostWatched {
					l.waiting[note] = true
				}
			}
		}
	}
	return nil
}

// lackingIn returns the test for the partners that may lack a note's report, by their import points in one partition.
// With no partner at all, one that joins would lack it.
func (l *lookout) lackingIn(p record.Partition) func(earlyNote) (_ []string, some bool) {
	partners, imports := l.store.Board.State().Partners(), store.ImportsOf(l.store, p)
	return func(note earlyNote) ([]string, bool) {
		lacking := slices.DeleteFunc(slices.Clone(partners), func(partner string) bool {
			point := imports[partner].AsOf
			return point != nil && point.After(time.Unix(60*note.Minute, 0).Add(earlyMargin))
		})
		return lacking, len(lacking) > 0 || len(partners) == 0
	}
}

// findOriginals asks after some of the notes that wait. A map gives others each time.
func (l *lookout) findOriginals(ctx context.Context) error {
	const mostAsked = 4096
	var notes []earlyNote
	var cited []homeonly.Citation
	for note := range l.waiting {
		if notes, cited = append(notes, note), append(cited, note.original()); len(notes) == mostAsked {
			break
		}
	}
	secret, _, err := l.findCited(ctx, cited)
	if err != nil {
		return err
	}
	lacking := map[record.Partition]func(earlyNote) ([]string, bool){}
	for _, note := range notes {
		p := record.PartitionOf(notebookOf(note.original()))
		if lacking[p] == nil {
			lacking[p] = l.lackingIn(p)
		}
		if _, some := lacking[p](note); secret[note.original()] || !some {
			delete(l.waiting, note)
		}
		if _, known := l.open[note]; !known && secret[note.original()] {
			l.open[note] = note.kindOnly
		}
	}
	return nil
}

// recallOpen closes a note once every partner has had time to get all that it could lead to.
func (l *lookout) recallOpen(ctx context.Context) error {
	const most = 1024 // a round; a map gives others each time
	var notes []earlyNote
	for note := range l.open {
		if notes = append(notes, note); len(notes) == most {
			break
		}
	}
	outcomes, err := l.recall(ctx, notes)
	for _, note := range notes {
		if found, known := outcomes[note.Thing]; known {
			l.open[note] = found.Exposed || note.kindOnly
			if _, some := l.lackingIn(record.PartitionOf(notebookOf(note.original())))(note); !some && !found.Pending {
				delete(l.open, note)
			}
		}
	}
	return err
}

// exposedKinds returns the kinds of the things that still give a secret away, and that some partner may yet get.
func (l *lookout) exposedKinds() map[string]bool {
	kinds, rules := map[string]bool{}, l.store.Board.State().Sharing()
	for note, exposed := range l.open {
		if kind := record.FoldKind(record.KindOf(note.Thing)); exposed && !kinds[kind] {
			lacking, _ := l.lackingIn(record.PartitionOf(notebookOf(note.original())))(note)
			if slices.ContainsFunc(lacking, func(partner string) bool { return !rules.Withholds(l.home, kind, partner) }) {
				kinds[kind] = true
			}
		}
	}
	return kinds
}
