// Package assignments records who has taken an entry of the queue, and which entries are put off.
//
// Each person has a register of their own for each fact. To take an entry, a store looks for a rival, writes, and looks again.
// Of two who race, at least one then sees the other and gives way, so two are never both told that an entry is theirs.
// An assignment holds only while the network's time is provably before its end: in doubt, an entry is back in the queue.
package assignments

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/ordering"
	"example.org/entente/internal/service/registers"
	"example.org/entente/internal/store"
)

const (
	maxEntries = 1000   // of one request
	maxHeld    = 20_000 // in a network
	maxNote    = 200
	maxSeconds = 7 * 24 * 3600
)

// A Fact stands for a thing and an attribute. It is stored, so FactOf must not change.
type Fact uint64

// FactOf returns what stands for a key.
func FactOf(thing, attribute string) Fact {
	return Fact(xxh3.HashStringSeed(attribute, xxh3.HashString(thing)))
}

// An Assignment is one person's word on one entry.
type Assignment struct {
	_      struct{} `cbor:",toarray"`
	Fact   Fact
	By     string
	PutOff bool
	Mark   uint64 // of the entry, which is hidden for as long as it has this
	Note   string
	Era    record.Era
	Until  int64 // in milliseconds of that era
}

func (a *Assignment) key() string { return a.Fact.key() + a.By }

// key is that of a register which never has a value. Its version is that of the fact's last release.
func (f Fact) key() string { return fmt.Sprintf("%016x", uint64(f)) }

// Shown returns the assignment as the API gives it.
func (a *Assignment) Shown() *answer.Assignment {
	return &answer.Assignment{By: a.By, Note: a.Note, Until: a.Era.Label(time.Duration(a.Until) * time.Millisecond)}
}

// A Service is one store's way to its network's assignments. It is safe for concurrent use.
type Service struct {
	store *store.Store
	table *registers.Table
	last  atomic.Pointer[decoded]
}

type decoded struct {
	*registers.Contents
	all []*Assignment // those that take an entry first, and then by key
}

// A board is the assignments at one time.
type board struct {
	*registers.Contents
	live   map[Fact][]*Assignment
	lapsed []*Assignment
}

// New returns a store's Service.
func New(s *store.Store) *Service { return &Service{store: s, table: registers.New(s, "assignments")} }

// Register adds the calls that other stores make.
func (s *Service) Register(home *http.ServeMux) { s.table.Register(home) }

func (s *Service) read(ctx context.Context, stale bool) (*decoded, error) {
	contents, err := s.table.Read(ctx, stale)
	if last := s.last.Load(); err != nil || last != nil && last.Contents == contents {
		return last, err
	}
	var taken, putOff []*Assignment
	for _, key := range slices.Sorted(maps.Keys(contents.Entries)) {
		a := new(Assignment)
		if err := wire.Unmarshal(contents.Entries[key].Value, a); err != nil {
			return nil, fmt.Errorf("read assignment: %w", err)
		} else if a.PutOff {
			putOff = append(putOff, a)
		} else {
			taken = append(taken, a)
		}
	}
	d := &decoded{contents, append(taken, putOff...)}
	s.last.Store(d)
	return d, nil
}

func (s *Service) at(d *decoded, now timeline.Reading) board {
	b, order := board{Contents: d.Contents, live: make(map[Fact][]*Assignment, len(d.all))}, s.store.Keeper.Order()
	era := func(e record.Era) timeline.EraKey { return timeline.EraKey{Network: s.store.Identity.Network, Era: e} }
	sinceLoss := ordering.SinceLoss(s.store.Board.State()) // what ended an earlier one may be lost
	for _, a := range d.all {
		if end, related := order.Floor(era(a.Era), a.Until, era(now.Era)); related && now.Latest < end && d.Last(a.key()) >= sinceLoss {
			b.live[a.Fact] = append(b.live[a.Fact], a)
		} else {
			b.lapsed = append(b.lapsed, a)
		}
	}
	return b
}

// Live returns the assignments of each fact that has any. The first counts. A stale read that cannot tell the time gets none.
func (s *Service) Live(ctx context.Context, stale bool) (map[Fact][]*Assignment, error) {
	d, err := s.read(ctx, stale)
	if err != nil || len(d.all) == 0 {
		return nil, err
	}
	if stale {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, 500*time.Millisecond)
		defer cancel()
	}
	now, err := s.store.Keeper.Now(ctx)
	if err == nil {
		return s.at(d, now).live, nil
	} else if stale {
		err = nil
	}
	return nil, err
}

// rival returns another who has taken a fact, or "".
func (b board) rival(fact Fact, of string) string {
	for _, a := range b.live[fact] {
		if !a.PutOff && a.By != of {
			return a.By
		}
	}
	return ""
}

// Assign carries out a person's request.
func (s *Service) Assign(ctx context.Context, by string, req apitypes.Assign) (out apitypes.Assigned, _ error) {
	wanted, err := check(by, req)
	if err != nil {
		return out, err
	}
	change, err := ordering.Begin(ctx, s.store)
	if err != nil {
		return out, err
	}
	now, err := s.store.Keeper.Now(ctx)
	if err != nil {
		return out, err
	}
	d, err := s.read(ctx, false)
	if err != nil {
		return out, err
	}
	b, changes := s.at(d, now), map[string][]byte{}
	var released ordering.Version
	out.TakenBy = make([]string, len(wanted))
	for i, a := range wanted {
		if rival := b.rival(a.Fact, by); rival != "" && !req.Force {
			out.TakenBy[i] = rival
			continue
		}
		for _, old := range b.live[a.Fact] {
			changes[old.key()] = nil
		}
		released = max(released, b.Last(a.Fact.key()))
		if a.Era, a.Until = now.Era, now.Latest+1000*cmp.Or(req.Seconds, 3600); req.Action != apitypes.ActionRelease {
			changes[a.key()], b.live[a.Fact] = wire.MustMarshal(a), nil
		} else {
			changes[a.key()], changes[a.Fact.key()] = nil, nil
		}
	}
	if len(b.live) > maxHeld && req.Action != apitypes.ActionRelease {
		return out, fmt.Errorf("%w: entries: a network may have %d taken or put off at once", rpc.ErrRefused, maxHeld)
	}
	entries, err := b.Set(ctx, change, changes)
	if err = cmp.Or(change.MayReplace(ctx, released), err); err != nil {
		return out, err
	}
	for _, a := range b.lapsed {
		if _, changed := changes[a.key()]; !changed && a.Era <= now.Era { // or else it is this request that is late
			entries = append(entries, b.Expire(a.key()))
		}
	}
	if err := s.table.Write(ctx, entries); err != nil || req.Action != apitypes.ActionTake {
		return out, err
	}
	return out, s.giveWay(ctx, now, wanted, out.TakenBy)
}

// giveWay takes back each of some new assignments that has a rival, and names that.
func (s *Service) giveWay(ctx context.Context, now timeline.Reading, made []*Assignment, takenBy []string) error {
	d, err := s.read(ctx, false)
	if err != nil {
		return err
	}
	b, lost := s.at(d, now), []registers.Entry{}
	for i, a := range made {
		if rival := b.rival(a.Fact, a.By); rival != "" && takenBy[i] == "" {
			takenBy[i], lost = rival, append(lost, b.Expire(a.key()))
		}
	}
	return s.table.Write(ctx, lost)
}

func check(by string, req apitypes.Assign) (wanted []*Assignment, _ error) {
	refuse := func(format string, args ...any) ([]*Assignment, error) {
		return nil, fmt.Errorf("%w: %s", rpc.ErrRefused, fmt.Sprintf(format, args...))
	}
	switch actions := []string{apitypes.ActionTake, apitypes.ActionPutOff, apitypes.ActionRelease}; {
	case !slices.Contains(actions, req.Action):
		return refuse("action: %.40q is not one of %v", req.Action, actions)
	case len(req.Entries) == 0 || len(req.Entries) > maxEntries:
		return refuse("entries: give from 1 to %d", maxEntries)
	case req.Seconds < 0 || req.Seconds > maxSeconds:
		return refuse("for_seconds: must be from 1 to %d, which is a week", maxSeconds)
	case len(req.Note) > maxNote:
		return refuse("note: may have %d bytes", maxNote)
	}
	for i, e := range req.Entries {
		a := &Assignment{Fact: FactOf(e.Thing, e.Attribute), By: by, PutOff: req.Action == apitypes.ActionPutOff, Note: req.Note}
		var err error
		if a.Mark, err = strconv.ParseUint(e.Mark, 16, 64); err != nil && a.PutOff {
			return refuse("entries[%d].mark: must be the one that /v1/queue gave", i)
		} else if e.Thing == "" || e.Attribute == "" {
			return refuse("entries[%d]: needs a thing and an attribute", i)
		}
		wanted = append(wanted, a)
	}
	return wanted, nil
}
