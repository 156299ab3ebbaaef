package logstore

import (
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Summary returns that of a partition's View. It may not be changed.
func (l *Ledger) Summary(p record.Partition, scope frontier.Scope) frontier.Summary {
	part := &l.partitions[p]
	part.mu.Lock()
	defer part.mu.Unlock()
	return part.frontier.Summary(scope)
}

// Beyond returns spans of a partition's View that include all which the holder of a summary lacks.
func (l *Ledger) Beyond(p record.Partition, scope frontier.Scope, theirs frontier.Summary) []frontier.Span {
	part := &l.partitions[p]
	part.mu.Lock()
	defer part.mu.Unlock()
	return part.frontier.Beyond(scope, theirs)
}
