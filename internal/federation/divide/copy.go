// Package divide applies a network's sharing rules to its logs. internal/model/sharing/README.md states the rules.
//
// A [Copier] writes again, into divided logs, what some member lacks of logs that it may not have (copy.go).
// For the last reports of a leaver, it copies only what had been saved by then (substitute.go).
// A [Worker] has that done in the background, and signs the statements that the rules leave to the stores (worker.go).
//
// Invariants:
//
//   - A copy has the id and stamp of its original, so it changes no verdict or count, however often it is made.
//   - A span counts as copied only after its copies are saved, and only at a replica that holds them.
package divide

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/writer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

const attribute = "copied 1"

// notebooks names, for each partition, the private thing whose records are its sharing.Copy notes.
var notebooks = sync.OnceValue(func() *[record.Partitions]string {
	names := new([record.Partitions]string)
	for n, found := 0, 0; found < len(names); n++ {
		name := block.PrivatePrefix + "copies/" + strconv.Itoa(n)
		if p := record.PartitionOf(name); names[p] == "" {
			names[p], found = name, found+1
		}
	}
	return names
})

// A Copier makes and finds the copies in one store's partitions. It is safe for concurrent use.
type Copier struct {
	Ledger *logstore.Ledger
	Writer *writer.Writer
	State  func() *metadata.State

	busy  [record.Partitions]atomic.Bool
	notes [record.Partitions]atomic.Pointer[notes]
}

type notes struct {
	private frontier.Frontier // as it was when they were read
	copies  []sharing.Copy
}

// Copied returns the spans of a partition's home logs whose copies lie within a frontier. Notes that cannot be read count for nothing.
func (c *Copier) Copied(p record.Partition, held frontier.Frontier) frontier.Frontier {
	copies, _ := c.copies(p)
	return sharing.Copied(copies, held)
}

func (c *Copier) copies(p record.Partition) ([]sharing.Copy, error) {
	private := c.Ledger.View(p, func(log frontier.Log) bool { return log.Lane == frontier.Private })
	known := c.notes[p].Load()
	if known == nil || !known.private.Is(private) {
		records, err := c.Ledger.History(notebooks()[p])
		if err != nil {
			return nil, err
		}
		known = &notes{private: private}
		for _, r := range records {
			if note := (sharing.Copy{}); r.Attribute == attribute && wire.Unmarshal([]byte(r.Value.Text), &note) == nil {
				known.copies = append(known.copies, note)
			}
		}
		c.notes[p].Store(known)
	}
	return known.copies, nil
}

func (c *Copier) own(p record.Partition) frontier.Frontier {
	return c.Ledger.Visible(p, func(log frontier.Log) bool { return inventory.Own.Has(c.Ledger.Home, log) })
}

// Wanted returns the spans of a partition that must be copied for a reader, which holds some.
// One that may not be named to it leaves it with no import point until then, even if it holds that span.
func (c *Copier) Wanted(p record.Partition, reader string, theirs inventory.Held) (wanted []frontier.Span) {
	own, rules := c.own(p), c.State().Sharing()
	for _, span := range rules.Uncopied(own, func() frontier.Frontier { return c.Copied(p, own) }, reader) {
		if rules.MayName(span.Log, reader) {
			wanted = append(wanted, theirs.Lacks([]frontier.Span{span})...)
		} else {
			wanted = append(wanted, span)
		}
	}
	return wanted
}

var errUnstated = fmt.Errorf("%w: this store has yet to state which kinds its logs keep apart", rpc.ErrUnavailable)

// Copy copies some spans of a partition, unless others are under way. It begins no further block after a deadline, and reports whether none is left.
func (c *Copier) Copy(ctx context.Context, p record.Partition, wanted func() []frontier.Span, deadline time.Time) (done bool, _ error) {
	return (&job{Copier: c, partition: p}).run(ctx, wanted, deadline)
}

// A job gathers records into appends, and the appends into notes.
type job struct {
	*Copier
	partition record.Partition
	only      frontier.Frontier // if not nil, a block that reaches beyond it is left out
	records   []record.Record
	bytes     int
	note      sharing.Copy
}

func (j *job) run(ctx context.Context, wanted func() []frontier.Span, deadline time.Time) (done bool, _ error) {
	if j.busy[j.partition].Swap(true) {
		return false, nil
	}
	defer j.busy[j.partition].Store(false)
	spans := j.Ledger.Split(wanted())
	for first := true; len(spans) > 0 && (first || time.Now().Before(deadline)); first, spans = false, spans[1:] {
		if err := j.Ledger.Replay(spans[0], func(part frontier.Span, things logstore.Things) error { return j.take(ctx, part, things) }); err != nil {
			return false, fmt.Errorf("copy %s: %w", spans[0], err)
		}
	}
	return len(spans) == 0, j.conclude()
}

func (j *job) take(ctx context.Context, part frontier.Span, things logstore.Things) (err error) {
	const mostBytes, mostSpans, mostRecords = 1 << 20, 256, 1 << 16
	if j.only != nil && len(j.only.Lacks(part)) > 0 {
		return nil
	}
	unread := things(func(run []record.Record) bool {
		for i := 0; i < len(run) && err == nil; i++ {
			if j.records, j.bytes = append(j.records, run[i]), j.bytes+column.Size(&run[i]); j.bytes >= mostBytes {
				err = cmp.Or(j.flush(), ctx.Err())
			}
		}
		return err == nil
	})
	if err = cmp.Or(err, unread); err != nil {
		return err
	}
	if j.note.From = append(j.note.From, part); len(j.note.From)+len(j.note.To) < mostSpans && frontier.Count(j.note.From) < mostRecords {
		return nil
	}
	return j.conclude()
}

func (j *job) flush() error {
	if len(j.records) == 0 {
		return nil
	}
	// Otherwise the copies would be mixed too, and be copied in their turn for ever.
	rules := j.State().Sharing()
	stated, restricted := rules.Stated(sharing.Writer{Network: j.Ledger.Home, Life: j.Writer.Life()}), rules.Restricted(j.Ledger.Home)
	if !slices.Equal(stated, rules.Division(j.Ledger.Home)) || len(stated) < len(restricted) {
		return errUnstated
	}
	spans, err := j.Writer.Copy(j.records)
	j.records, j.bytes, j.note.To = j.records[:0], 0, frontier.Union(append(j.note.To, spans...))
	return err
}

// conclude saves the rest of the copies, and then the note of them.
func (j *job) conclude() error {
	if err := j.flush(); err != nil || len(j.note.From) == 0 {
		return err
	}
	_, err := j.Writer.Copy([]record.Record{{
		Thing: notebooks()[j.partition], Attribute: attribute, Seq: uint64(rand.Uint32()), Value: record.TextValue(string(wire.MustMarshal(j.note))),
		Teller: record.Intern(j.Ledger.Home, "sharing", "1", "", ""), ObservedAt: record.NoReading, HomeOnly: true,
	}})
	j.note = sharing.Copy{}
	return err
}
