package store

import (
	"slices"
	"sync/atomic"
	"time"

	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A warning or withdrawal that a store keeps at home owes partners a notice or a twin, if its source's all-clear stands there.
// After a loss, only they may have that all-clear. So a partition with such a report gives a partner no import point
// until what that partner holds of home's logs has come back, and what is then owed has been saved.

// Debts says what a partition's kept reports call for. Each method says yes if it cannot tell.
type Debts interface {
	// MayOwe reports whether any would end an all-clear.
	MayOwe(Shard) bool
	// Owes reports whether something is still to be saved for one.
	Owes(Shard) bool
}

// ReckonWith has a store's import points wait for some debts.
func ReckonWith(s *Store, debts Debts) { s.reckoning.debts.Store(&debts) }

type reckoning struct {
	debts   atomic.Pointer[Debts]
	settled [record.Partitions]atomic.Int64 // the date of the last loss that leaves nothing owing, in Unix milliseconds
}

// LastLoss returns the date of a partition's latest declared loss, or the zero time.
func LastLoss(s *Store, p record.Partition) (date time.Time) {
	for _, l := range s.Board.State().Losses() {
		if slices.Contains(l.Partitions, p) && l.Date().After(date) {
			date = l.Date()
		}
	}
	return date
}

// creditors adds a partition to the list of each partner that may have no point of it yet. It comes after the barrier, and before the look at the logs.
func (s *Store) creditors(all map[string][]record.Partition, p record.Partition) map[string][]record.Partition {
	loss, debts, settled := LastLoss(s, p), s.reckoning.debts.Load(), &s.reckoning.settled[p]
	if loss.IsZero() || debts == nil || settled.Load() == loss.UnixMilli() || !(*debts).MayOwe(s.shard(p)) {
		return all
	}
	partners := s.Board.State().Partners()
	waiting := slices.DeleteFunc(slices.Clone(partners), func(partner string) bool { return s.hasReturned(partner, p, loss) })
	for _, partner := range waiting {
		s.catalog.Refresh(catalog.SharedOf(partner))
	}
	if len(waiting) < len(partners) && (*debts).Owes(s.shard(p)) {
		waiting = partners
	}
	if len(waiting) == 0 && len(partners) > 0 {
		settled.Store(loss.UnixMilli())
	} else if all == nil {
		all = map[string][]record.Partition{}
	}
	for _, partner := range waiting {
		all[partner] = append(all[partner], p)
	}
	return all
}

// hasReturned reports whether a partner has listed its holdings since a loss, and this store has all of home's that are among them.
// What is under a stolen key never comes back, and cannot be told from the rest.
func (s *Store) hasReturned(partner string, p record.Partition, loss time.Time) bool {
	theirs := s.catalog.Known(catalog.SharedOf(partner))
	if at := theirs.Head.Point().Label(); at == nil || !at.After(loss) {
		return false
	}
	return len(s.Board.State().StolenKeys(s.home)) > 0 || !slices.ContainsFunc(theirs.Spans, func(span frontier.Span) bool {
		return span.Log.Partition == p && s.isHome(span.Log) && isShared(span.Log) && len(s.ledger.Lacks(span)) > 0
	})
}
