package logstore

import (
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Sums say briefly what is held of a partition's home logs, for a writer that knows its own.
type Sums struct {
	// Shareable and HomeOnly are hashes of all the other lives' logs in those lanes. They are 0 if there are none.
	Shareable, HomeOnly uint64
	// OwnHomeOnly is the writer's own home-only log.
	OwnHomeOnly frontier.Entry
}

// Sums returns those of a partition, for the writer that has some life.
func (l *Ledger) Sums(p record.Partition, writer frontier.Life) (sums Sums) {
	part := &l.partitions[p]
	part.mu.Lock()
	defer part.mu.Unlock()
	for _, log := range part.logs {
		switch id := &log.Log; {
		case id.Lane == frontier.Home && id.Life == writer:
			sums.OwnHomeOnly = log.Entry
		case id.Lane == frontier.Home:
			sums.HomeOnly += log.Hash()
		case id.Lane.Shared() && id.Life != writer && id.Origin == l.Home:
			sums.Shareable += log.Hash()
		}
	}
	return sums
}

// PrivateRecords returns how many a partition holds in the private lane. It takes no lock, since nearly every report asks.
func (l *Ledger) PrivateRecords(p record.Partition) int { return int(l.partitions[p].private.Load()) }
