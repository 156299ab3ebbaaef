// Package feeds remembers when each watched feed was last loaded, and raises an alarm for one that is late.
// A watcher that has died cannot say so. So each poll says when the next is due, and the stores keep the time.
package feeds

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/ordering"
	"example.org/entente/internal/service/registers"
	"example.org/entente/internal/store"
)

var alarmLate = alarm.Declare("feed_late", alarm.Page)

const (
	table     = "feeds"
	grace     = 10 * time.Second
	lookEvery = 3 * time.Second
	// mostOfASource bounds the feeds that one source may have watched.
	mostOfASource = 100
)

// A watch is the value of a register, whose key is its source and feed. Nobody can answer for another's.
type watch struct {
	apitypes.Feed
	Era   record.Era `json:"era"`
	DueMS int64      `json:"due_ms"`
}

// A Service is one store's way to its network's feeds. It is safe for concurrent use.
type Service struct {
	store *store.Store
	table *registers.Table
	seen  atomic.Pointer[registers.Contents] // nil unless this store raises the alarms
}

// New returns a store's Service.
func New(s *store.Store) *Service { return &Service{store: s, table: registers.New(s, table)} }

// Register adds the calls that other stores make.
func (s *Service) Register(home *http.ServeMux) { s.table.Register(home) }

func watches(c *registers.Contents) map[string]watch {
	all := map[string]watch{}
	for key, e := range c.Entries {
		var w watch
		if json.Unmarshal(e.Value, &w) == nil {
			all[key] = w
		}
	}
	return all
}

// change saves what edit makes of the watches. A nil value removes one.
func (s *Service) change(ctx context.Context, edit func(map[string]watch) (map[string][]byte, error)) error {
	change, err := ordering.Begin(ctx, s.store)
	if err != nil {
		return err
	}
	c, err := s.table.Read(ctx, false)
	if err != nil {
		return err
	}
	values, err := edit(watches(c))
	if err != nil {
		return err
	}
	entries, err := c.Set(ctx, change, values)
	if err != nil {
		return err
	}
	return s.table.Write(ctx, entries)
}

// Note takes a source's word on a poll. One that failed leaves the feed as due as it was.
func (s *Service) Note(ctx context.Context, source string, p apitypes.Poll) error {
	now, err := s.store.Keeper.Now(ctx)
	if err != nil {
		return err
	}
	return s.change(ctx, func(all map[string]watch) (map[string][]byte, error) {
		key := source + "\n" + p.Feed
		w, known := all[key]
		if maps.DeleteFunc(all, func(_ string, w watch) bool { return w.Source != source }); !known && len(all) >= mostOfASource {
			return nil, fmt.Errorf("%w: feed: one source may watch %d; forget some", rpc.ErrRefused, mostOfASource)
		}
		if !known || p.Problem == "" {
			w.Era, w.DueMS = now.Era, now.Latest+2000*p.Every+grace.Milliseconds()
		}
		if p.Problem == "" {
			w.Loaded = now.Era.Label(time.Duration(now.Latest) * time.Millisecond)
		} else {
			p.Published = w.Published
		}
		w.Poll, w.Source = p, source
		value, err := json.Marshal(w)
		return map[string][]byte{key: value}, err
	})
}

// Forget ends the watch on a feed, until its next poll. It reports whether there was one.
func (s *Service) Forget(ctx context.Context, feed string) (found bool, _ error) {
	err := s.change(ctx, func(all map[string]watch) (map[string][]byte, error) {
		removed := map[string][]byte{}
		for key, w := range all {
			if w.Poll.Feed == feed {
				removed[key], found = nil, true
			}
		}
		return removed, nil
	})
	return found, err
}

// List returns the feeds in order of name.
func (s *Service) List(ctx context.Context, stale bool) ([]apitypes.Feed, error) {
	c, err := s.table.Read(ctx, stale)
	if err != nil {
		return nil, err
	}
	return s.judge(c), nil
}

func (s *Service) judge(c *registers.Contents) []apitypes.Feed {
	all := []apitypes.Feed{}
	now, known := s.store.Keeper.ExactEstimate()
	spell := func(t time.Time) string { return t.UTC().Format("2 Jan 2006 15:04 MST") }
	for _, w := range watches(c) {
		reached, related := s.store.Keeper.Order().Floor(now.EraKey, now.MS, timeline.EraKey{Network: now.Network, Era: w.Era})
		switch due := known && (!related || reached > w.DueMS); {
		case due && w.Loaded.IsZero():
			w.Late = fmt.Sprintf("The feed %s has never been loaded.", w.Poll.Feed)
		case due:
			w.Late = fmt.Sprintf("The feed %s has not been loaded since %s, so its facts may be out of date.", w.Poll.Feed, spell(w.Loaded))
		case known && w.MaxAge > 0 && !w.Published.IsZero() && now.Label().Sub(w.Published) > time.Duration(w.MaxAge)*time.Second:
			w.Late = fmt.Sprintf("The feed %s still has its list of %s, so its facts may be out of date.", w.Poll.Feed, spell(w.Published))
		}
		all = append(all, w.Feed)
	}
	slices.SortFunc(all, func(a, b apitypes.Feed) int {
		return cmp.Or(cmp.Compare(a.Feed, b.Feed), cmp.Compare(a.Source, b.Source))
	})
	return all
}

// Run keeps the alarms while this store is the first that holds the feeds, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	s.store.Alarms.Watch(alarmLate, s.troubles)
	for p := record.PartitionOf(store.PrivatePrefix + table); host.Sleep(ctx, lookEvery); {
		if shard, leads := store.LedShard(s.store, p); !leads || shard.PrivateRecords() == 0 {
			s.seen.Store(nil)
		} else if c, err := s.table.Read(ctx, true); err == nil {
			s.seen.Store(c)
		}
	}
}

func (s *Service) troubles() map[string]string {
	c, late := s.seen.Load(), map[string]string{}
	if c == nil || len(c.Entries) == 0 {
		return nil
	}
	for _, f := range s.judge(c) {
		if f.Late != "" && f.Problem != "" {
			late[f.Feed] = fmt.Sprintf("%s Its last poll, by %s, failed: %s", f.Late, f.Source, f.Problem)
		} else if f.Late != "" {
			late[f.Feed] = fmt.Sprintf("%s Check its publisher, and that %s still watches it.", f.Late, f.Source)
		}
	}
	return late
}
