package watch

import (
	"context"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/storage/logstore"
)

// An Exporter serves watches from one store's logs.
type Exporter struct {
	Name     string // of the store
	Identity block.Signer
	Logs     *logstore.Ledger
	Replica  Replica
	Press    *Press
}

// A Replica is what a store knows of its own network.
type Replica interface {
	// MayServe says why a watcher is to get nothing more, if it is not. Once it has
	// passed, the store has every governing document that was published before the call.
	MayServe(watcher string) error
	// Withholds returns the test for origins whose logs a watcher may not have.
	Withholds(watcher string) func(origin string) bool
	Sharing() *sharing.Rules
	// Copied returns the spans of a partition's home logs whose copies lie within a frontier.
	Copied(p record.Partition, held frontier.Frontier) frontier.Frontier
	// Governance returns the digest of the documents that a watcher must take before the next bulletin.
	Governance(watcher string) uint64
	// Floor returns a time that the network has reached, with no call. ConfirmTime brings that up to date if it can.
	Floor() (watermark.Point, bool)
	ConfirmTime(ctx context.Context)
	// SplitRecent divides spans into the rest and what was written at home in the last few seconds.
	SplitRecent(spans []frontier.Span) (rest, recent []frontier.Span)
	Stores() int
	// Partners returns how many other networks are in the treaty.
	Partners() int
	Round() Round
}

// A Round is the making of one bulletin, under one map.
type Round interface {
	Ready(p record.Partition) bool
	// Confirm catches up with a majority of as many partitions as have one, and returns the others.
	// It also returns those whose majority may have forgotten something that was saved.
	Confirm(ctx context.Context, parts []record.Partition) (except, unconfirmed []record.Partition, ok bool)
	// Creditors returns, by watcher, the partitions that give it no point, since a report that it is owed may have yet to be saved.
	Creditors(parts []record.Partition) map[string][]record.Partition
	// Offerable returns each partition's shared logs without what no majority confirms, and the partitions in which there was any such.
	Offerable(ctx context.Context, parts []record.Partition) (offers map[record.Partition]frontier.Frontier, unsaved []record.Partition)
	// Intact fails if the store has lost data since the round began.
	Intact() error
}
