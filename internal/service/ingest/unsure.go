package ingest

import (
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

// While a majority is unconfirmed, a store that is away may alone hold a home-only report. So a look that finds none has failed.
// The row is then to be sent again. Once that has lasted, a warning is held at home; see unchecked.go.

// unsureFor is longer than the stores take to confirm each other after a restart, in which no report should be given a twin.
const unsureFor = time.Minute

// watchUnsure follows for how long some of this store's partitions may have been unconfirmed. One loop calls it every few seconds.
func (s *Service) watchUnsure() {
	unsure := slices.ContainsFunc(record.AllPartitions(), func(p record.Partition) bool {
		return store.Holds(s.store, p) && store.MayBeUnconfirmed(s.store, p)
	})
	if !unsure || s.unsureSince.IsZero() {
		s.unsureSince = time.Now()
	}
	s.longUnsure.Store(time.Since(s.unsureSince) >= unsureFor)
}

var errUnconfirmed = fmt.Errorf("%w: the report may speak of a home-only one that cannot be found, since %s", rpc.ErrUnavailable, answer.UnconfirmedNote)

// mayLack reports whether a writer of a partition cannot tell by itself that it has no home-only report.
func (s *Service) mayLack(p record.Partition) bool {
	return s.store.Lost(p) != nil || store.MayBeUnconfirmed(s.store, p)
}

// unsure marks the tellings, and the withdrawals that take back nothing shareable. For what a row cites, see followCitations.
func (all *decisions) unsure(held replica, rows []*writes.Row, lasting bool) error {
	orphans, err := held.orphans(rows)
	for i, row := range rows {
		if !row.HomeOnly && !row.Flags.Has(writes.Vouched) && (orphans[i] || homeonly.Retells(&row.Record)) {
			all.of(i).Unsure = true
		}
		if lasting && homeonly.NeedsCheck(&row.Record) {
			all.of(i).MayHold = true
		}
	}
	return err
}

// holdUnsure holds or fails those of some rows that are still shareable.
func (s *Service) holdUnsure(unsaved, unsure rows) {
	for _, row := range unsure {
		switch {
		case row.Err != nil || row.HomeOnly:
		case s.mayHold(row):
			s.holdUnchecked(row)
		default:
			putOff(unsaved, []citing{{Row: row}}, errUnconfirmed)
		}
	}
}

func (s *Service) mayHold(row *Row) bool { return row.longUnsure && s.isPlainWarning(&row.Record) }

// isPlainWarning reports whether a record warns, and is neither a ruling nor a withdrawal.
func (s *Service) isPlainWarning(r *record.Record) bool {
	return s.warns(r) && !homeonly.Withdraws(r) && (r.Extra == nil || r.Extra.Ruling == "")
}
