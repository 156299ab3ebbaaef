package store

import (
	"cmp"

	"entente/internal/control/account"
	"entente/internal/platform/alarm"
	"entente/internal/record"
)

var (
	alarmAccountHalf = alarm.Declare("account_half_full", alarm.Ticket)
	alarmAccountFull = alarm.Declare("account_full", alarm.Page)
)

// Account returns what an origin has used of this store, as of a moment ago, and its limits.
func (s *Store) Account(origin string) account.Account {
	state, usage := s.Board.State(), (*s.governing.usage.Load())[origin]
	provoked, share := state.Provoked(origin)
	defaults := account.Defaults(s.governing.diskBytes.Load(), len(state.Others()))
	defaults.Statements = int64(share)
	_, defaults.Names = s.Budget.ForNames()
	return account.Account{
		Origin: origin, Limits: state.Limits(origin).Or(defaults),
		Used: account.Amount{
			Bytes: usage.Bytes, Sources: usage.Sessions, Eras: s.Keeper.Eras(origin), Statements: int64(provoked), Names: record.Footprint(origin, ""),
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
	watch := func(k alarm.Kind, describe func(account.Account) string) {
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
	watch(alarmAccountHalf, account.Account.Warning)
	watch(alarmAccountFull, func(a account.Account) string {
		if err := a.Check(); err != nil {
			return err.Error()
		}
		return ""
	})
}
