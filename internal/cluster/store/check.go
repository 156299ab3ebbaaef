package store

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
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/storage/logstore"
)

// A check needs every record that was saved before it, and a read barrier would fetch those. But a writer has
// as a rule written all that is new in its partitions. So it only asks whether that is so: each replica sums up
// the logs of all other lives. Every saved record is on a majority, so if a majority's sums are the writer's own,
// it lacks none. If they differ it refers the rows back, and fetches nothing. See journal/ingest-at-the-writer.md.

// A Checker decides rows at their writer, by what that store has. It makes no call, and changes no row.
type Checker interface {
	// Before takes rows of one partition, of which some have writes.CheckHomeOnly or writes.CheckAll.
	Before(ctx context.Context, at Writer, rows []*writes.Row, found *Findings)
	// After returns those of some saved rows of one partition that need no further look.
	After(ctx context.Context, at Writer, rows []*writes.Row) []*writes.Row
}

// Findings are the rows that are not to be saved as they are.
type Findings struct {
	Referred []*writes.Row
	Stamps   map[*writes.Row]record.Stamp
}

// CheckWith gives a store its Checker, before it runs.
func CheckWith(s *Store, c Checker) { s.checker = c }

// A Writer is one partition at its writer.
type Writer struct {
	Partition record.Partition
	Policy    *verdict.Policy
	Recent    *writes.Recent
	Sums      logstore.Sums
	// Generation changes whenever the store may have dropped records, so that equal sums may not have been read whole before.
	Generation uint64
	// Shard has every saved home-only record. For rows with writes.CheckAll, it also has every saved report that others wrote.
	Shard func(record.Partition) Shard

	life   frontier.Life
	ledger *logstore.Ledger
}

// RaiseRecent tells Recent of the other lives' records that lie beyond a frontier. It returns the frontier that has then been read.
func (w Writer) RaiseRecent(read frontier.Frontier) (frontier.Frontier, error) {
	return w.ledger.HighestSeqs(w.Partition, w.life, read, w.Recent.Raise)
}

// Stamps is Shard.Stamps, once RaiseRecent has read all of Sums. It reads the logs only for what Recent may have forgotten.
func (w Writer) Stamps(records []record.Record) (map[record.ID]record.Stamp, error) {
	stamps, unknown := w.Recent.Stamps(records)
	if unknown == nil {
		return stamps, nil
	} else if len(w.ledger.Lacks(w.Recent.Forgotten(w.ledger.Home, w.Partition)...)) > 0 {
		return nil, errLacksOwn
	}
	older, err := w.ledger.Stamps(unknown)
	if w.Recent.Missed(len(older)); len(older) == 0 {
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
	Receipt receipt
	Sums    []byte          // for each partition: its number, and its sums of the shareable and the home-only logs
	Own     []frontier.Span // of the writer's home-only logs
}

const sumBytes = 1 + 8 + 8

func acceptAndSum(s *Store, under placement.ID, spans []frontier.Span, writer frontier.Life, keep func() error) (r summedReceipt, err error) {
	r.Receipt, err = s.accept(under, spans, func() error {
		err, parts := keep(), partitionsOf(spans)
		r.Sums = make([]byte, 0, sumBytes*len(parts))
		for _, p := range parts {
			sums := s.ledger.Sums(p, writer)
			r.Sums = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(r.Sums, byte(p)), sums.Shareable), sums.HomeOnly)
			r.Own = append(r.Own, sums.OwnHomeOnly.Held.Spans(sums.OwnHomeOnly.Log)...)
		}
		return err
	})
	return r, err
}

type sumsRequest struct {
	_          struct{} `cbor:",toarray"`
	From       string   // see checkEnds
	Map        placement.ID
	Writer     frontier.Life
	Partitions []record.Partition
	Holds      []frontier.Span // the receipt is void for a partition of which any is lacking
}

const callSums rpc.Method[sumsRequest, summedReceipt] = "store/sums"

func (s *Store) serveSums(ctx context.Context, req sumsRequest) (summedReceipt, error) {
	if err := s.checkEnds(ctx, req.From); err != nil {
		return summedReceipt{}, err
	}
	var lacking []frontier.Span
	r, err := acceptAndSum(s, req.Map, emptySpans(req.Partitions), req.Writer, func() error {
		lacking = s.ledger.Lacks(req.Holds...)
		return nil
	})
	r.Receipt = holdsReply{lacking, r.Receipt}.counted()
	return r, err
}

// emptySpans stand for some partitions in a quorum.
func emptySpans(parts []record.Partition) []frontier.Span {
	spans := make([]frontier.Span, len(parts))
	for i, p := range parts {
		spans[i].Log.Partition = p
	}
	return spans
}

// A check is one comparison of a writer's sums with those of a majority.
type check struct {
	store  *Store
	layout layout
	life   frontier.Life
	losses [record.Partitions]int

	mu       sync.Mutex
	receipts []summedReceipt

	sums                [record.Partitions]*logstore.Sums // the writer's own
	hasHomeOnly, hasAll partitionSet                      // where it lacks nothing of the kind that the majority had
}

func newCheck(s *Store, l layout) *check {
	return &check{store: s, layout: l, life: s.writingLife(), losses: s.standing.lossCounts()}
}

// quorum is Store.quorum, and keeps the receipts.
func (c *check) quorum(spans []frontier.Span, send func(context.Context, *peer, []int) (summedReceipt, error)) ([]record.Partition, error) {
	short, why := c.store.quorum(c.layout, spans, nil, func(ctx context.Context, to *peer, share []int) (receipt, error) {
		r, err := send(ctx, to, share)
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
	s := c.store
	short, _ = c.quorum(spans, func(ctx context.Context, to *peer, share []int) (summedReceipt, error) {
		some, giveUp := pick(spans, share), (*peers.Peer).Stalled
		req := sumsRequest{From: s.address(), Map: c.layout.ID(), Writer: c.life, Partitions: partitionsOf(some)}
		if req.Holds = slices.DeleteFunc(some, func(span frontier.Span) bool { return span.Len() == 0 }); len(req.Holds) > 0 {
			giveUp = (*peers.Peer).Suspect // the others may lack them, and it is no loss to append them again
		}
		return callReplica(ctx, to, giveUp, callSums, s.serveSums, req)
	})
	return short
}

// compare goes by every receipt that has come, which includes those that made the majority.
func (c *check) compare() {
	c.mu.Lock()
	receipts := c.receipts
	c.mu.Unlock()
	ledger := c.store.ledger
	var own []frontier.Span
	for _, r := range receipts {
		own = append(own, r.Own...)
	}
	for _, lacking := range awaitSpans(c.store.ctx, ledger, own, ownSync) {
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

// A homeOnlyScreen is a query's request that reads only the home-only lane, and may be shown what is not
// saved. It takes a barrier only if the replicas' sums differ.
type homeOnlyScreen interface{ ScreensHomeOnly() bool }

// holdsAllHomeOnly reports whether a store has every home-only record that was saved in some partitions before the call.
func holdsAllHomeOnly(ctx context.Context, s *Store, parts []record.Partition) bool {
	c := newCheck(s, s.layout())
	if s.Current(ctx) != nil || slices.ContainsFunc(parts, func(p record.Partition) bool { return !s.ready(c.layout, p) }) {
		return false
	}
	c.ask(emptySpans(parts))
	c.compare()
	return !slices.ContainsFunc(parts, func(p record.Partition) bool { return !c.hasHomeOnly[p] })
}

// look runs the Checker, which may have to read the disk. What it finds counts only if it returns nil.
func (c *check) look(groups [][]*writes.Row, each func(context.Context, Writer, []*writes.Row)) error {
	s := c.store
	if len(groups) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, time.Second+30*schedlag.Late())
	defer cancel()
	if err := s.Current(ctx); err != nil || s.failing() {
		return cmp.Or(err, peers.NotReady(s.name))
	}
	_, err := unlessStuck(ctx.Err, func() (none struct{}, _ error) {
		at := Writer{Policy: s.Policy(), Recent: s.recent, Shard: s.shard, life: c.life, ledger: s.ledger}
		for i := 0; i < len(groups) && ctx.Err() == nil; i++ {
			at.Partition = groups[i][0].Partition
			at.Sums, at.Generation = *c.sums[at.Partition], xxh3.HashString(string(c.layout.ID()))+uint64(c.losses[at.Partition])
			each(ctx, at, groups[i])
		}
		return none, ctx.Err()
	})
	if s.layout().ID() != c.layout.ID() || s.standing.lossCounts() != c.losses {
		return peers.NotReady(s.name)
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
	s := c.store
	c.ask(emptySpans(writes.Partitions(groups)))
	c.compare()
	groups = slices.DeleteFunc(groups, func(group []*writes.Row) bool {
		p := group[0].Partition
		behind := !c.hasHomeOnly[p] || !c.hasAll[p] && anyHas(group, writes.CheckAll)
		if behind {
			writes.Refer(group, having(group, asks))
		}
		return behind
	})
	found := Findings{Stamps: map[*writes.Row]record.Stamp{}}
	if c.look(groups, func(ctx context.Context, at Writer, rows []*writes.Row) { s.checker.Before(ctx, at, rows, &found) }) != nil {
		for _, group := range groups {
			writes.Refer(group, having(group, asks))
		}
		return
	}
	for row, stamp := range found.Stamps {
		row.Stamp = stamp
	}
	if found.Referred != nil {
		writes.Refer(slices.Concat(groups...), found.Referred)
	}
}

// after clears writes.CheckAgain for the rows that the receipts were for, unless a replica then had a home-only record that matters.
func (c *check) after(appended []slot) {
	if !slices.ContainsFunc(appended, func(at slot) bool { return at.Flags.Has(writes.CheckAgain) }) {
		return
	}
	c.compare()
	var unsure, clean []*writes.Row
	for _, at := range appended {
		switch sums := c.sums[at.Partition]; {
		case !at.Flags.Has(writes.CheckAgain) || !c.hasHomeOnly[at.Partition]:
		case sums.HomeOnly == 0 && sums.OwnHomeOnly.Held == nil:
			at.Flags &^= writes.CheckAgain
		default:
			unsure = append(unsure, at.Row)
		}
	}
	if c.look(writes.ByPartition(unsure), func(ctx context.Context, at Writer, rows []*writes.Row) {
		clean = append(clean, c.store.checker.After(ctx, at, rows)...)
	}) == nil {
		for _, row := range clean {
			row.Flags &^= writes.CheckAgain
		}
	}
}
