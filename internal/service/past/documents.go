package past

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// journalPartition has what concerns the whole network: its documents and its merges.
const journalPartition record.Partition = 0

const documentsFormat = "documents 1"

var documentsThing = checkpoints.ThingIn(journalPartition, "documents")

// A documentsEntry says which documents have come since the entry before, and what policy they all give.
type documentsEntry struct {
	_      struct{} `cbor:",toarray"`
	IDs    []shortID
	Policy string
	Rule   int
}

type shortID [8]byte

func shortIDOf(doc metadata.Document) shortID {
	id := doc.ID()
	return shortID(id[:])
}

var journalQuery = store.Query[string, []journalRecord]{
	Name: "past/journal",
	Run: func(_ context.Context, shards []store.Shard, thing string) (all []journalRecord, _ error) {
		records, err := shards[0].History(thing)
		slices.SortFunc(records, checkpoints.ByTime)
		for _, r := range records {
			all = append(all, journalRecord{Format: r.Attribute, Store: r.Teller.Source, Stamp: r.Stamp, Value: []byte(r.Value.Text)})
		}
		return all, err
	},
}

type journalRecord struct {
	_      struct{} `cbor:",toarray"`
	Format string
	Store  string
	Stamp  record.Stamp
	Value  []byte
}

// readJournal visits a thing's entries from the oldest on, each with a record that has its stamp and its store.
func readJournal[E any](ctx context.Context, s *store.Store, thing, format string, stale bool, visit func(E, *record.Record)) (answer.Freshness, error) {
	replies, fresh, err := journalQuery.Ask(ctx, s, []record.Partition{journalPartition}, stale, thing)
	for _, r := range slices.Concat(replies...) {
		var e E
		if err := wire.Unmarshal(r.Value, &e); err != nil || r.Format != format {
			return fresh, errors.Join(fmt.Errorf("an entry of the journal is not in the format %q", format), err)
		}
		visit(e, &record.Record{Stamp: r.Stamp, Teller: tellerOf(s.Identity.Network, r.Store)})
	}
	return fresh, err
}

// FirstEra returns the first era in which the network is known to have run a release that records its past.
func (s *Service) FirstEra(ctx context.Context) (record.Era, error) {
	var eras []record.Era
	_, err := readJournal(ctx, s.store, documentsThing, documentsFormat, false, func(_ documentsEntry, r *record.Record) { eras = append(eras, r.Stamp.Era) })
	if err != nil {
		return 0, err
	} else if len(eras) == 0 {
		now, err := s.now(ctx)
		return now.Era, err
	}
	return eras[min(1, len(eras)-1)], nil // the first entry may be dated back to before an upgrade; see resumed
}

// A registrar saves when documents come.
type registrar struct {
	saved  map[shortID]bool // nil until the journal has been read
	rule   int              // of its last entry
	policy string           // likewise
	at     Time             // likewise
	state  *metadata.State  // all of whose documents are saved
	// rejudging has when it last saved a revocation of each network's, or its part in a treaty.
	rejudging map[string]Time
	since     Time // when that was last the board's
}

func (r *registrar) look(ctx context.Context, recorder *recorder) error {
	s := recorder.Service
	// A document is published on a majority of all the stores, which may include none of the journal's. Only a lease rules that out.
	until := slices.MinFunc([]Time{s.caughtUp(journalPartition), tickBefore(store.CurrentAsOf(s.store))}, Time.Compare)
	looked := slices.MaxFunc([]Time{r.since, until}, Time.Compare)
	if s.store.Board.State() == r.state {
		r.since = looked
		return nil
	}
	if err := s.store.Current(ctx); err != nil { // a read takes an entry to have all that was published long before its date
		return err
	}
	state := s.store.Board.State()
	if r.saved == nil {
		saved := map[shortID]bool{}
		if _, err := readJournal(ctx, s.store, documentsThing, documentsFormat, false, func(e documentsEntry, entry *record.Record) {
			r.rule, r.policy, r.at = e.Rule, e.Policy, checkpoints.TimeOf(entry)
			e.addTo(saved)
		}); err != nil {
			return err
		}
		r.saved, r.rejudging = saved, map[string]Time{}
	}
	if len(r.saved) == 0 {
		now, err := s.now(ctx)
		if err == nil {
			err = r.save(ctx, s, r.entryOf(s.opened.documents, timekeeper.OrderOf(s.opened.documents)), Time{}, s.resumed(now))
		}
		if err != nil {
			return err
		}
	}
	if r.state != nil {
		if err := s.keepVoided(ctx, r.state.Voided(state)); err != nil {
			return err
		}
	}
	// A picture whose documents say that a kind is no longer partial must have that kind's records.
	if (state.Sharing() != nil || state.IsAdmitted(state.Home())) && (r.state == nil || endsPartial(r.state, state)) {
		if _, err := recorder.record(ctx, nil); err != nil && r.state != nil {
			return err
		}
	}
	order := s.store.Keeper.Order()
	if s.store.Board.State() != state {
		order = timekeeper.OrderOf(state)
	}
	// The last entry may be that of a store which lacked some documents of the one before.
	if e := r.entryOf(state, order); len(e.IDs) > 0 || e.Rule != r.rule || e.Policy != r.policy {
		if err := r.add(ctx, s, state, e); err != nil {
			return err
		}
	}
	r.state, r.since = state, looked
	return nil
}

// endsPartial reports whether a kind of some member's was partial, and is no longer.
func endsPartial(was, is *metadata.State) bool {
	every := func(s *metadata.State) bool { return metadata.MarksOf(s)[sharing.EveryKind].Partial }
	return every(was) && !every(is) || slices.ContainsFunc(was.Others(), func(origin string) bool {
		return len(sorted.Minus(was.Sharing().Partial(origin, was.Home()), is.Sharing().Partial(origin, is.Home()))) > 0
	})
}

// add saves an entry as of now, with the time since which its documents came.
func (r *registrar) add(ctx context.Context, s *Service, state *metadata.State, e documentsEntry) error {
	now, err := s.now(ctx)
	if err != nil {
		return err
	}
	since := r.since
	if since.Era != now.Era {
		since = slices.MaxFunc([]Time{since, r.stoodUntil(ctx, s, state, e.IDs)}, Time.Compare)
	}
	// A stamp lies in one era, so it takes an empty entry to say that nothing had come by some time of an earlier one.
	if since.Era < now.Era && since.Compare(r.at) > 0 {
		if err := r.save(ctx, s, documentsEntry{Policy: r.policy, Rule: r.rule}, since, since); err != nil {
			return err
		}
	}
	for _, h := range state.Held() {
		if !r.saved[shortID(h.ID[:])] && (h.Revokes() || h.OfTreaty()) {
			r.rejudging[h.Anchor.Network] = now
			s.inbox.add(h.Anchor.Network, news{Came: true})
		}
	}
	return r.save(ctx, s, e, since, now)
}

func (r *registrar) entryOf(state *metadata.State, order *timeline.Order) documentsEntry {
	e := documentsEntry{Policy: state.PolicyVersion(order), Rule: verdict.RuleAt(state.ClusterVersion())}
	for _, h := range state.Held() {
		if id := shortID(h.ID[:]); !r.saved[id] {
			e.IDs = append(e.IDs, id)
		}
	}
	return e
}

func (r *registrar) save(ctx context.Context, s *Service, e documentsEntry, since, by Time) error {
	err := s.save(ctx, s.entry(documentsThing, documentsFormat, uint64(len(r.saved)), wire.MustMarshal(e), since, by))
	if err == nil {
		e.addTo(r.saved)
		r.rule, r.policy, r.at = e.Rule, e.Policy, by
	}
	return err
}

func (e documentsEntry) addTo(ids map[shortID]bool) {
	for _, id := range e.IDs {
		ids[id] = true
	}
}

func (s *Service) save(ctx context.Context, r record.Record) error {
	return errors.Join(s.store.Save(ctx, []record.Record{r})...)
}
