// Package logstore is one store's copy of its partitions' logs: what is on disk,
// what that adds up to, and how to cut any part of it out for a peer.
//
// Fresh home records go to a write-ahead shelf and stay in memory as a log's
// tail. Blocks go to the pack shelf and become a log's pieces. In the background
// tails are packed, and small pieces are joined into large ones. Nothing counts
// as held until it is durable. What it all adds up to is worked out when it is
// asked for (tally.go), or comes with the blocks from their importer (reduce.go).
package logstore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/segfile"
)

// A Picture is offered reports just before they are held, and gets the rest from Replay.
type Picture interface {
	Note(span frontier.Span, records []record.Record)
	AddRun(spans []frontier.Span, run []byte, tellers ...uint32)
	Drop(p record.Partition)
}

// Config is what a Ledger needs.
type Config struct {
	Home    string
	Life    frontier.Life
	Disk    host.Disk
	Signer  block.Signer
	Picture Picture // may be nil
	Workers int     // how many cores Flush may use

	// IndexBytes bounds the memory that spares Stamps from unpacking the same pieces again and again.
	IndexBytes int64

	// Afresh has Open read every pack, and take nothing from the manifest.
	Afresh bool

	// Busy waits for a core on which to unpack a large block.
	Busy func(frontier.Lane) (done func())

	// Lost is called when part of a partition turns out to be damaged or stays unreadable, and
	// again when that part has been struck from the frontier.
	Lost func(record.Partition, error)
}

// A Ledger is safe for concurrent use, except as its upkeep methods say.
type Ledger struct {
	Config
	wal, packs *segfile.Shelf
	partitions [record.Partitions]partition

	appenders grace // those between a write-ahead commit and the tail
	readers   grace // those who may know a place on the pack shelf

	tailRecords, tailBytes atomic.Int64
	unlisted, edits        atomic.Int64
	changed                host.Signal
	chronicles             chronicles
	indexes                stampIndexes
	faults                 faults

	lives     []Mark
	lifeSaved atomic.Bool

	saving                   chan struct{} // held while the state file is written; guards the rest
	notes                    func() []byte
	retiredWAL, retiredPacks []uint32
	closed                   bool
}

type partition struct {
	// Records are added by one caller at a time for home's logs, and one for
	// the others', so that a large import never holds up a write.
	homeTurn, importTurn chan struct{}
	countTurn            chan struct{}

	recollection atomic.Pointer[recollection]
	private      atomic.Int64          // records held in that lane; it changes under mu
	marks        atomic.Pointer[marks] // they change under mu
	outdated     atomic.Bool           // see dropOutdated

	mu         sync.Mutex
	logs       []*log // in the order of frontier.CompareLogs
	frontier   frontier.Growing
	shelved    uint64 // rises whenever its pieces or their fences change
	unjoined   unjoined
	reckonings map[string]*reckoning // by origin
	broken     bool                  // a piece has yet to be set aside
	mended     bool                  // it has been broken in this life
}

func (l *Ledger) turn(log frontier.Log) chan struct{} {
	if log.Origin == l.Home {
		return l.partitions[log.Partition].homeTurn
	}
	return l.partitions[log.Partition].importTurn
}

// Frontier returns what is held of a partition.
func (l *Ledger) Frontier(p record.Partition) frontier.Frontier { return l.View(p, nil) }

// View returns what is held of a partition's logs in a scope. It calls the scope with the partition locked.
func (l *Ledger) View(p record.Partition, scope frontier.Scope) frontier.Frontier {
	part := &l.partitions[p]
	part.mu.Lock()
	defer part.mu.Unlock()
	return part.frontier.View(scope)
}

// Origins returns the networks of which a partition holds any log.
func (l *Ledger) Origins(p record.Partition) []string {
	part := &l.partitions[p]
	part.mu.Lock()
	defer part.mu.Unlock()
	return part.frontier.Origins()
}

// Shown returns what is held of a partition, with all that the picture has been offered of it.
func (l *Ledger) Shown(p record.Partition) frontier.Frontier {
	for _, turn := range [...]chan struct{}{l.partitions[p].homeTurn, l.partitions[p].importTurn} {
		turn <- struct{}{}
		<-turn
	}
	return l.Frontier(p)
}

// Lacks returns the parts of spans that are not held.
func (l *Ledger) Lacks(spans ...frontier.Span) (out []frontier.Span) {
	for _, s := range spans {
		part := &l.partitions[s.Log.Partition]
		part.mu.Lock()
		held := part.peek(s.Log).Held
		part.mu.Unlock()
		out = append(out, held.Lacks(s.Range).Spans(s.Log)...)
	}
	return out
}

// Edits returns a number that rises whenever there may be more to join or collect.
func (l *Ledger) Edits() int64 { return l.edits.Load() }

// Failing reports whether the disk has hung, has just refused a write, or gives nothing back.
func (l *Ledger) Failing() bool {
	return l.wal.Failing() || l.packs.Failing() || l.faults.outage.Load()
}

// Stuck reports whether a write that is under way has taken longer than d.
func (l *Ledger) Stuck(d time.Duration) bool { return l.wal.Stuck(d) || l.packs.Stuck(d) }

// Changed returns a channel that is closed when more is next held.
func (l *Ledger) Changed() <-chan struct{} { return l.changed.Wait() }

// Drop forgets a partition. Its bytes are reclaimed by Collect.
func (l *Ledger) Drop(p record.Partition) {
	defer l.exclusive(p)()
	l.clear(p)
}

// exclusive takes both turns, in the same order as Still.
func (l *Ledger) exclusive(p record.Partition) (release func()) {
	part := &l.partitions[p]
	part.importTurn <- struct{}{}
	part.homeTurn <- struct{}{}
	return func() { <-part.homeTurn; <-part.importTurn }
}

// clear empties a partition and returns the logs that it had.
func (l *Ledger) clear(p record.Partition) []*log {
	part := &l.partitions[p]
	part.mu.Lock()
	logs := slices.Clone(part.logs)
	for _, log := range logs {
		l.weighTail(-1, log.tail...)
	}
	part.logs, part.frontier, part.reckonings = nil, frontier.Growing{}, map[string]*reckoning{}
	part.private.Store(0)
	part.marks.Store(nil)
	part.shelved++
	part.mu.Unlock()
	l.edits.Add(1)
	l.unlisted.Add(1)
	if l.Picture != nil {
		l.Picture.Drop(p)
	}
	return logs
}

// Close closes the files.
func (l *Ledger) Close() {
	l.saving <- struct{}{}
	defer func() { <-l.saving }()
	l.closed = true
	l.wal.Close()
	l.packs.Close()
}
