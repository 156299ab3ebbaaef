package store

import (
	"cmp"

	"example.org/entente/internal/model/quota"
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
	defaults := quota.Defaults(s.governing.diskBytes.Load(), len(state.Others()))
	defaults.Statements = int64(share)
	_, defaults.Names = s.Budget.ForNames()
	return quota.Account{
		Origin: origin, Limits: state.Limits(origin).Or(defaults),
		Used: quota.Amount{
			Bytes: usage.Bytes, Sources: usage.Sessions, Eras: s.Keeper.Eras(origin), Statements: int64(provoked), Names: s.NameBytes(origin),
		},
	}
}

// accountOpen says why an origin's records must wait, whoever offers them.
func (s *Store) accountOpen(origin string) error {
	if origin == s.home {
		return nil
	}
	return cmp.Or(s.Account(origin).Check(), s.Budget.Room())
}

// measure brings the accounts up to date.
func (s *Store) measure() {
	usage := s.governing.meter.Measure()
	s.governing.usage.Store(&usage)
	if s.Capacity != nil {
		s.governing.diskBytes.Store(s.Capacity())
	}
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
