package picture

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
	"example.org/entente/internal/testkit/memdisk"
)

// A piece is a block of one log, in canonical order.
type piece struct {
	span    frontier.Span
	records []record.Record
}

func (k piece) things(yield func([]record.Record) bool) error {
	for _, thing := range runs(k.records) {
		yield(thing)
	}
	return nil
}

func (k piece) run() []byte {
	var b run.Builder
	_ = k.things(func(records []record.Record) bool { b.Add(records); return true })
	return b.Close()
}

// piecesOf deals records into the blocks of a few logs of each network.
func piecesOf(rng *rand.Rand, records []record.Record) (pieces []piece) {
	ends := map[frontier.Log]uint64{}
	for chunk := range slices.Chunk(records, 1+rng.IntN(len(records))/4) {
		for _, network := range []string{networks[0], networks[1], thirdNetwork} {
			own := canonical(slices.DeleteFunc(slices.Clone(chunk), func(r record.Record) bool { return r.Teller.Network != network }))
			if log := (frontier.Log{Origin: network, Life: frontier.Life(rng.IntN(2))}); len(own) > 0 {
				span := frontier.Span{Log: log, Range: frontier.Range{From: ends[log], To: ends[log] + uint64(len(own))}}
				pieces, ends[log] = append(pieces, piece{span, own}), span.Range.To
			}
		}
	}
	return pieces
}

const thirdNetwork = "ostrava"

// spread gives a tangle more things, and a third network.
func spread(rng *rand.Rand, records []record.Record) []record.Record {
	for i := range records {
		r := &records[i]
		r.Thing += string(rune('a' + rng.IntN(1+len(records)/20)))
		if t := r.Teller; rng.IntN(10) == 0 {
			r.Teller = record.Intern(thirdNetwork, t.Source, t.Boot, t.Authority, t.Level)
		}
	}
	return records
}

// A replica is a picture of partition 0, with its disk and its logs.
type replica struct {
	*Picture
	disk    *memdisk.Disk
	spoiled []error

	mu       sync.Mutex
	pieces   []piece
	replayed int
	failing  error
}

func newReplica(seed uint64, policy *verdict.Policy) *replica {
	r := &replica{disk: memdisk.New(seed, 0)}
	r.start(policy)
	return r
}

func (r *replica) start(policy *verdict.Policy) {
	r.Picture = Open(Config{
		Disk: r.disk.Mount(), Logs: r, Limits: Limits{CacheBytes: 64 << 10, RecentBytes: 4 << 10, SmallRun: 1 << 10, FewRecords: 40, BusyClaims: 8, UnsavedBytes: 1 << 20},
		Spoiled: func(_ record.Partition, why error) { r.spoiled = append(r.spoiled, why) },
	}, policy)
}

func (r *replica) read() *Partition { return r.Partition(0) }

func (r *replica) Frontier(record.Partition) (f frontier.Frontier) {
	r.mu.Lock()
	defer r.mu.Unlock()
	held := coverage{}
	for _, k := range r.pieces {
		held.add(k.span)
	}
	for log, ranges := range held {
		f = append(f, frontier.NewEntry(log, ranges))
	}
	slices.SortFunc(f, func(a, b frontier.Entry) int { return frontier.CompareLogs(a.Log, b.Log) })
	return f
}

func (r *replica) Replay(span frontier.Span, yield func(frontier.Span, Things) error) error {
	r.mu.Lock()
	pieces, err := slices.Clone(r.pieces), r.failing
	r.mu.Unlock()
	for _, k := range pieces {
		if err == nil && k.span.Log == span.Log && k.span.Range.Within(span.Range).Len() > 0 {
			r.mu.Lock()
			r.replayed += len(k.records)
			r.mu.Unlock()
			err = yield(k.span, k.things)
		}
	}
	return err
}

func (r *replica) hold(pieces ...piece) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pieces = append(r.pieces, pieces...)
}

// take adds a block in any of the ways in which one can come.
func (r *replica) take(rng *rand.Rand, k piece) {
	switch rng.IntN(3) {
	case 0:
		r.Note(k.span, k.records)
	case 1:
		r.AddRun([]frontier.Span{k.span}, k.run())
	}
	r.hold(k)
}

// joinLog has one block take the place of all of a log's, and come with its run, as when it is fetched again.
func (r *replica) joinLog(log frontier.Log) {
	joined := piece{span: frontier.Span{Log: log}}
	r.mu.Lock()
	r.pieces = slices.DeleteFunc(r.pieces, func(k piece) bool {
		if k.span.Log == log {
			joined.records = append(joined.records, k.records...)
		}
		return k.span.Log == log
	})
	joined.records, joined.span.Range.To = canonical(joined.records), uint64(len(joined.records))
	r.pieces = append(r.pieces, joined)
	r.mu.Unlock()
	r.AddRun([]frontier.Span{joined.span}, joined.run())
}

func (r *replica) adopt(k piece) { r.adoptRun(k, k.run()) }

// adoptRun leaves a block with a run as an earlier release did, which took it from another replica.
func (r *replica) adoptRun(k piece, run []byte) {
	r.AddRun([]frontier.Span{k.span}, run)
	p := r.partition(k.span.Log.Partition)
	p.mu.Lock()
	for _, l := range p.layers {
		l.Unchecked = l.Unchecked || slices.Contains(l.Spans, k.span)
	}
	p.mu.Unlock()
	r.hold(k)
}

// check compares the replica with a picture that was given its records in memory.
func (r *replica) check(t *testing.T) {
	t.Helper()
	var records []record.Record
	for _, k := range r.pieces {
		records = append(records, k.records...)
	}
	p := r.read()
	if same(t, look(p), look(filled(r.Policy(), records...))); p.Err() != nil {
		t.Error(p.Err())
	}
}

func (r *replica) wasWrong() bool {
	return slices.ContainsFunc(r.spoiled, func(why error) bool { return errors.Is(why, ErrWrong) })
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
