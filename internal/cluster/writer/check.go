package writer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/storage/logstore"
)

// A check needs every record that was saved before it, and a read barrier would fetch those. But a writer has
// as a rule written all that is new in its partitions. So it only asks whether that is so: each replica sums up
// the logs of all other lives. Every saved record is on a majority, so if a majority's sums are the writer's own,
// it lacks none. If they differ it refers the rows back, and fetches nothing. See journal/ingest-at-the-writer.md.

// A Checker decides rows at their writer, by what that store has. It makes no call, and changes no row.
// The store has every saved home-only record. For rows with writes.CheckAll, it also has every saved report that others wrote.
type Checker interface {
	// Before takes rows of one partition, of which some have writes.CheckHomeOnly or writes.CheckAll.
	Before(ctx context.Context, at Holding, rows []*writes.Row, found *Findings)
	// After returns those of some saved rows of one partition that need no further look.
	After(ctx context.Context, at Holding, rows []*writes.Row) []*writes.Row
}

// Findings are the rows that are not to be saved as they are.
type Findings struct {
	Referred []*writes.Row
	Stamps   map[*writes.Row]record.Stamp
}

// Restamp notes that a row is to be saved under another stamp.
func (f *Findings) Restamp(row *writes.Row, stamp record.Stamp) {
	if f.Stamps == nil {
		f.Stamps = map[*writes.Row]record.Stamp{}
	}
	f.Stamps[row] = stamp
}

// A Holding is one partition at its writer.
type Holding struct {
	Partition record.Partition
	Policy    *verdict.Policy
	Recent    *writes.Recent
	Sums      logstore.Sums
	// Generation changes whenever the store may have dropped records, so that equal sums may not have been read whole before.
	Generation uint64

	life   frontier.Life
	ledger *logstore.Ledger
}

// RaiseRecent tells Recent of the other lives' records that lie beyond a frontier. It returns the frontier that has then been read.
func (h Holding) RaiseRecent(read frontier.Frontier) (frontier.Frontier, error) {
	return h.ledger.HighestSeqs(h.Partition, h.life, read, h.Recent.Raise)
}

// Stamps is Shard.Stamps, once RaiseRecent has read all of Sums. It reads the logs only for what Recent may have forgotten.
func (h Holding) Stamps(records []record.Record) (map[record.ID]record.Stamp, error) {
	stamps, unknown := h.Recent.Stamps(records)
	if unknown == nil {
		return stamps, nil
	} else if len(h.ledger.Lacks(h.Recent.Forgotten(h.ledger.Home, h.Partition)...)) > 0 {
		return nil, errLacksOwn
	}
	older, err := h.ledger.Stamps(unknown)
	if h.Recent.Missed(len(older)); len(older) == 0 {
		return stamps, err
	}
	maps.Copy(older, stamps)
	return older, err
}

var errLacksOwn = errors.New("the writer's own disk has not taken all that its peers may have saved")

// ownSync is how long a check waits for those of the writer's appends that a peer has synced first.
const ownSync = 100 * time.Millisecond

// A summedReceipt also says what the replica held just after it had taken the spans.
type summedReceipt struct {
	_       struct{} `cbor:",toarray"`
	Receipt quorum.Receipt
	Sums    []byte          // for each partition: its number, and its sums of the shareable and the home-only logs
	Own     []frontier.Span // of the writer's home-only logs
	Rest    time.Duration   // see Replica.Uploaded
}

const sumBytes = 1 + 8 + 8

func acceptAndSum(w *Writer, under placement.ID, spans []frontier.Span, writer frontier.Life, keep func() error) (r summedReceipt, err error) {
	r.Receipt, err = w.Replica.Accept(under, spans, func() error {
		err, parts := keep(), quorum.Partitions(spans)
		r.Sums = make([]byte, 0, sumBytes*len(parts))
		for _, p := range parts {
			sums := w.Ledger.Sums(p, writer)
			r.Sums = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(r.Sums, byte(p)), sums.Shareable), sums.HomeOnly)
			r.Own = append(r.Own, sums.OwnHomeOnly.Held.Spans(sums.OwnHomeOnly.Log)...)
		}
		return err
	})
	return r, err
}

type sumsRequest struct {
	_          struct{} `cbor:",toarray"`
	From       string   // see Replica.CheckEnds
	Map        placement.ID
	Writer     frontier.Life
	Partitions []record.Partition
	Holds      []frontier.Span // the receipt is void for a partition of which any is lacking
}

const callSums rpc.Method[sumsRequest, summedReceipt] = "store/sums"

func (w *Writer) serveSums(ctx context.Context, req sumsRequest) (summedReceipt, error) {
	if err := w.Replica.CheckEnds(ctx, req.From); err != nil {
		return summedReceipt{}, err
	}
	var lacking []frontier.Span
	r, err := acceptAndSum(w, req.Map, quorum.EmptySpans(req.Partitions), req.Writer, func() error {
		lacking = w.Ledger.Lacks(req.Holds...)
		return nil
	})
	r.Receipt = r.Receipt.Void(lacking)
	return r, err
}

// A check is one comparison of a writer's sums with those of a majority.
type check struct {
	writer *Writer
	layout peers.Layout
	life   frontier.Life
	losses [record.Partitions]int

	mu       sync.Mutex
	receipts []summedReceipt

	sums                [record.Partitions]*logstore.Sums // the writer's own
	hasHomeOnly, hasAll [record.Partitions]bool           // where it lacks nothing of the kind that the majority had
}

func newCheck(w *Writer, l peers.Layout) *check {
	return &check{writer: w, layout: l, life: w.Life(), losses: w.Replica.Losses()}
}

// gather is Quorum.Gather, and keeps the receipts.
func (c *check) gather(spans []frontier.Span, send func(*peers.Peer, []int) (summedReceipt, error)) ([]record.Partition, error) {
	short, why := c.writer.Quorum.Gather(c.layout.Now, spans, nil, func(to string, share []int) (quorum.Receipt, error) {
		r, err := send(c.writer.Peers.Get(to), share)
		if err == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.receipts = append(c.receipts, r)
		}
		return r.Receipt, err
	})
	for _, span := range spans {
		c.hasHomeOnly[span.Log.Partition] = !slices.Contains(short, span.Log.Partition)
	}
	return short, why
}

// ask gets the sums of a majority that holds some spans, which may be empty. It returns the partitions that have none.
func (c *check) ask(spans []frontier.Span) (short []record.Partition) {
	w := c.writer
	short, _ = c.gather(spans, func(to *peers.Peer, share []int) (summedReceipt, error) {
		some, giveUp := quorum.Share(spans, share), (*peers.Peer).Stalled
		req := sumsRequest{From: w.Replica.Address(), Map: c.layout.ID(), Writer: c.life, Partitions: quorum.Partitions(some)}
		if req.Holds = slices.DeleteFunc(some, func(span frontier.Span) bool { return span.Len() == 0 }); len(req.Holds) > 0 {
			giveUp = (*peers.Peer).Suspect // the others may lack them, and it is no loss to append them again
		}
		return callReplica(w, to, giveUp, callSums, w.serveSums, req)
	})
	return short
}

// compare goes by every receipt that has come, which includes those that made the majority.
func (c *check) compare() {
	c.mu.Lock()
	receipts := c.receipts
	c.mu.Unlock()
	ledger := c.writer.Ledger
	var own []frontier.Span
	for _, r := range receipts {
		own = append(own, r.Own...)
	}
	for _, lacking := range ledger.Await(c.writer.Peers.Context, own, ownSync) {
		c.hasHomeOnly[lacking.Log.Partition] = false
	}
	parts := record.PartitionsWhere(func(p record.Partition) bool { return c.hasHomeOnly[p] })
	sums := make([]logstore.Sums, len(parts))
	for i, p := range parts {
		sums[i] = ledger.Sums(p, c.life)
		c.sums[p] = &sums[i]
	}
	c.hasAll = c.hasHomeOnly
	for _, r := range receipts {
		for theirs := r.Sums; len(theirs) >= sumBytes; theirs = theirs[sumBytes:] {
			p := theirs[0]
			c.hasHomeOnly[p] = c.hasHomeOnly[p] && binary.BigEndian.Uint64(theirs[1+8:]) == c.sums[p].HomeOnly
			c.hasAll[p] = c.hasAll[p] && c.hasHomeOnly[p] && binary.BigEndian.Uint64(theirs[1:]) == c.sums[p].Shareable
		}
	}
}

// HoldsAllHomeOnly reports whether this store has every home-only record that was saved in some partitions before the call.
func (w *Writer) HoldsAllHomeOnly(ctx context.Context, parts []record.Partition) bool {
	c := newCheck(w, w.Peers.Layout())
	if w.Replica.Current(ctx) != nil || slices.ContainsFunc(parts, func(p record.Partition) bool { return !w.Replica.Ready(c.layout, p) }) {
		return false
	}
	c.ask(quorum.EmptySpans(parts))
	c.compare()
	return !slices.ContainsFunc(parts, func(p record.Partition) bool { return !c.hasHomeOnly[p] })
}

// look runs the Checker, which may have to read the disk, perhaps on several groups at once. What it finds counts only if it returns nil.
func (c *check) look(groups [][]*writes.Row, each func(_ context.Context, at Holding, group int)) error {
	w := c.writer
	if len(groups) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(w.Peers.Context, time.Second+30*schedlag.Late())
	defer cancel()
	if err := w.Replica.Current(ctx); err != nil || w.Replica.Failing() {
		return cmp.Or(err, peers.NotReady(w.Peers.Self))
	}
	_, err := host.UnlessStuck(ctx.Err, func() (none struct{}, _ error) {
		policy, layout := w.Replica.Policy(), xxh3.HashString(string(c.layout.ID()))
		err := spreadIfSlow(len(groups), func(i int) {
			if p := groups[i][0].Partition; ctx.Err() == nil {
				each(ctx, Holding{Partition: p, Policy: policy, Recent: w.recent, Sums: *c.sums[p], Generation: layout + uint64(c.losses[p]), life: c.life, ledger: w.Ledger}, i)
			}
		})
		return none, cmp.Or(err, ctx.Err())
	})
	if w.Peers.Layout().ID() != c.layout.ID() || w.Replica.Losses() != c.losses {
		return peers.NotReady(w.Peers.Self)
	}
	return err
}

func having(rows []*writes.Row, flags writes.Flags) (some []*writes.Row) {
	for _, row := range rows {
		if row.Flags.Has(flags) {
			some = append(some, row)
		}
	}
	return some
}

func anyHas(rows []*writes.Row, flags writes.Flags) bool {
	return slices.ContainsFunc(rows, func(row *writes.Row) bool { return row.Flags.Has(flags) })
}

// before has the rows decided that ask for it, or refers them.
func (c *check) before(groups [][]*writes.Row) {
	const asks = writes.CheckHomeOnly | writes.CheckAll
	groups = slices.DeleteFunc(slices.Clone(groups), func(group []*writes.Row) bool { return !anyHas(group, asks) })
	if len(groups) == 0 {
		return
	}
	w := c.writer
	c.ask(quorum.EmptySpans(writes.Partitions(groups)))
	c.compare()
	groups = slices.DeleteFunc(groups, func(group []*writes.Row) bool {
		p := group[0].Partition
		behind := !c.hasHomeOnly[p] || !c.hasAll[p] && anyHas(group, writes.CheckAll)
		if behind {
			writes.Refer(group, having(group, asks))
		}
		return behind
	})
	found := make([]Findings, len(groups))
	if c.look(groups, func(ctx context.Context, at Holding, i int) { w.Checker.Before(ctx, at, groups[i], &found[i]) }) != nil {
		for _, group := range groups {
			writes.Refer(group, having(group, asks))
		}
		return
	}
	var referred []*writes.Row
	for _, some := range found {
		for row, stamp := range some.Stamps {
			row.Stamp = stamp
		}
		referred = append(referred, some.Referred...)
	}
	if referred != nil {
		writes.Refer(slices.Concat(groups...), referred)
	}
}

// after clears writes.CheckAgain for the rows that the receipts were for, unless a replica then had a home-only record that matters.
func (c *check) after(appended []slot) {
	if !slices.ContainsFunc(appended, func(at slot) bool { return at.Flags.Has(writes.CheckAgain) }) {
		return
	}
	c.compare()
	var unsure []*writes.Row
	for _, at := range appended {
		switch sums := c.sums[at.Partition]; {
		case !at.Flags.Has(writes.CheckAgain) || !c.hasHomeOnly[at.Partition]:
		case sums.HomeOnly == 0 && sums.OwnHomeOnly.Held == nil:
			at.Flags &^= writes.CheckAgain
		default:
			unsure = append(unsure, at.Row)
		}
	}
	groups := writes.ByPartition(unsure)
	clean := make([][]*writes.Row, len(groups))
	if c.look(groups, func(ctx context.Context, at Holding, i int) { clean[i] = c.writer.Checker.After(ctx, at, groups[i]) }) == nil {
		for _, row := range slices.Concat(clean...) {
			row.Flags &^= writes.CheckAgain
		}
	}
}
