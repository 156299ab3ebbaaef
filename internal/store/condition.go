package store

import (
	"context"

	"example.org/entente/internal/cluster/condition"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/record"
)

// NewMonitor returns the monitor through which a store tells the others how it is.
func NewMonitor(s *Store) *condition.Monitor {
	return &condition.Monitor{
		Transport: s.Transport,
		Local:     func() condition.Report { return conditionOf(s) },
		Down:      func() []string { return s.Majorities.PeersDown(s.layout()) },
	}
}

func conditionOf(s *Store) condition.Report {
	l, stats, moved := s.layout(), s.Stats(), s.Process.Moved() != nil
	r := condition.Report{
		Map: l.ID(), LastRepair: s.Board.State().LastRepair(), Unready: map[record.Partition]replica.State{},
		Sound: !moved && !s.doubted(), Failing: stats.DiskFailing, Merging: s.Merging(),
		Records: map[record.Partition]int64{}, HeldBytes: stats.DiskBytes, Backlogs: map[string]condition.Backlog{}, Alarms: stats.Alarms,
	}
	r.FreeBytes, r.DiskBytes = s.Disk.Space()
	for _, p := range record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(s.name, p) }) {
		if r.Records[p] = int64(s.ledger.Frontier(p).Count()); moved {
			r.Unready[p] = replica.Moved
		} else if state := s.standing.State(l, p); state != replica.Ready {
			r.Unready[p] = state
		}
	}
	for partner, report := range s.Puller.Reports() {
		r.Backlogs[partner] = condition.Backlog{Records: stats.Backlog[partner], Urgent: stats.UrgentBacklog[partner], Linked: report.Linked(), Stall: report.Stall}
	}
	return r
}

// FormerImports stands in for Stats.Imports at a store that holds no partition, and so has no import point of its own.
// It asks for those of the partitions that the root's map gave it, or else of the first.
func FormerImports(ctx context.Context, s *Store) (map[string]Import, error) {
	parts := s.layout().Now.Root().Held(s.name)
	if len(parts) == 0 {
		parts = []record.Partition{0}
	}
	_, freshness, err := readyQuery.Ask(ctx, s, parts, true, struct{}{})
	return freshness.Imports, err
}
