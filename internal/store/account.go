package store

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/alarm"
)

var (
	alarmAccountHalf = alarm.Declare("account_half_full", alarm.Ticket)
	alarmAccountFull = alarm.Declare("account_full", alarm.Page)
)

// Account returns what an origin has used of this store, as of a moment ago, and its limits.
func (s *Store) Account(origin string) quota.Account {
	state, usage := s.Board.State(), (*s.governing.usage.Load())[origin]
	provoked, share := state.Provoked(origin)
	_, names := s.Budget.ForNames()
	return quota.Account{
		Origin: origin, Limits: s.governing.limits(state, origin).Or(quota.Amount{Statements: int64(share), Names: names}),
		Used: quota.Amount{
			Bytes: usage.Bytes, Sources: usage.Sessions, Eras: s.Keeper.Eras(origin), Statements: int64(provoked), Names: s.NameBytes(origin),
		},
	}
}

// accountOpen says why an origin's records must wait, whoever offers them. Its warnings may pass if the error wraps quota.ErrFull.
// If it wraps rpc.ErrOverloaded, only memory is short, and what has been fetched may still be stored.
func (s *Store) accountOpen(origin string) error {
	if origin == s.home {
		return nil
	}
	err := s.Account(origin).Check()
	// What one replica imports, the others copy.
	for peer, v := range s.governing.filled.Range {
		if word := v.(filledWord); time.Since(word.at) < filledLasts && slices.Contains(word.origins, origin) {
			err = cmp.Or(err, fmt.Errorf("imports from %s wait, as %w at %s", origin, quota.ErrFull, peer))
		}
	}
	if err != nil && s.governing.diskShort.Load() {
		err = fmt.Errorf("%s; nor has %s room on its disk for warnings", err.Error(), s.name)
	}
	return cmp.Or(err, s.Budget.Room())
}

// A filledWord is what a peer has said of the origins that have filled their share of its disk.
type filledWord struct {
	origins []string
	at      time.Time
}

const filledLasts = 30 * time.Second

func (g *governing) hearFilled(peer string, origins []string) {
	if len(origins) == 0 {
		g.filled.Delete(peer)
	} else {
		g.filled.Store(peer, filledWord{origins, time.Now()})
	}
}

// filledAt returns the origins that have filled their share of a store's disk.
func filledAt(s *Store) []string {
	state, usage := s.Board.State(), *s.governing.usage.Load()
	return slices.DeleteFunc(slices.Clone(state.Others()), func(origin string) bool {
		return usage[origin].Bytes < s.governing.limits(state, origin).Bytes
	})
}

// limits returns those that an operator can set.
func (g *governing) limits(state *metadata.State, origin string) quota.Amount {
	usage, others := *g.usage.Load(), make([]int64, 0, treaty.MaxMembers)
	for _, other := range state.Others() {
		if other != origin {
			others = append(others, usage[other].Bytes)
		}
	}
	return state.Limits(origin).Or(quota.Defaults(g.diskBytes.Load(), others...))
}

// measure brings the accounts up to date.
func (s *Store) measure() {
	usage := s.governing.meter.Measure()
	// The picture's files mix all origins, so each is charged for them by its share of the logs.
	logs, picture := s.ledger.DiskBytes(), s.picture.DiskBytes()
	for origin, u := range usage {
		u.Bytes += int64(float64(picture) * float64(u.Bytes) / float64(max(logs, u.Bytes, 1)))
		usage[origin] = u
	}
	s.governing.usage.Store(&usage)
	free, size := s.Disk.Space()
	s.governing.diskShort.Store(free < size/20) // the last is kept for home's own reports
	s.governing.diskBytes.Store(size)
}

func (s *Store) watchAccounts() {
	watch := func(k alarm.Kind, describe func(quota.Account) string) {
		s.Alarms.Watch(k, func() map[string]string {
			troubles := map[string]string{}
			for _, origin := range s.Board.State().Others() {
				if trouble := describe(s.Account(origin)); trouble != "" {
					troubles[origin] = "At " + s.name + ", " + trouble + "."
				}
			}
			return troubles
		})
	}
	watch(alarmAccountHalf, quota.Account.Warning)
	watch(alarmAccountFull, func(a quota.Account) string {
		if err := a.Check(); err != nil {
			return err.Error()
		}
		return ""
	})
}
