package logstore

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memdisk"
)

// signer signs with nothing: these tests are about what is held, not who said so.
type signer struct{}

func (signer) KeyID() trust.KeyID         { return trust.KeyID{} }
func (signer) Sign(string, []byte) []byte { return []byte("signed") }

func (signer) Verify(string, trust.KeyID, string, []byte, []byte) error { return nil }

type fixture struct {
	*Ledger
	t     testing.TB
	disk  *memdisk.Disk
	home  string
	lives int
	found Found
	lost  int
	read  atomic.Int64 // bytes of packs

	follower *fixture // another replica, which is sent the blocks of this one's reductions
}

func newFixture(t testing.TB, home string, seed uint64) *fixture {
	f := &fixture{t: t, disk: memdisk.New(seed, 0), home: home}
	f.must(Create(f.disk.Mount(), nil))
	f.reopen()
	return f
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) reopen() {
	f.lives++
	var err error
	f.Ledger, f.found, err = Open(Config{
		Home: f.home, Life: frontier.Life(f.lives), Disk: meteredDisk{f.disk.Mount(), &f.read}, Signer: signer{}, Workers: 2, IndexBytes: 64 << 10,
		Busy: func(frontier.Lane) func() { return func() {} },
		Lost: func(record.Partition, error) { f.lost++ },
	})
	f.must(err)
	f.must(f.Save(func() []byte { return nil }))
}

func (f *fixture) tidy() {
	f.must(f.Flush())
	for _, span := range f.Joins(Thrift{Growth: 1, Pieces: 2}, Thrift{Pieces: 1 << 30}) {
		f.must(f.Join(span, nil))
	}
	_, err := f.Collect(1)
	f.must(err)
}

// pull copies whatever f lacks from another ledger, in random slices and order.
func (f *fixture) pull(r *rand.Rand, from *fixture) {
	for _, offered := range from.Frontier(0).Beyond(f.Frontier(0).Summary()) {
		mid := offered.Range.From + r.Uint64N(uint64(offered.Len()))
		halves := frontier.Ranges{{From: mid, To: offered.Range.To}, {From: offered.Range.From, To: mid + 1}}
		for _, span := range f.Lacks(halves.Spans(offered.Log)...) {
			blocks, err := from.Serve(span, from.home != f.home)
			f.must(err)
			if f.home != from.home && r.IntN(3) > 0 {
				f.importOnce(blocks)
			} else {
				f.must(f.Put(blocks...))
			}
		}
	}
}

// importOnce stores blocks by way of a reduction, here and on the follower.
func (f *fixture) importOnce(blocks []block.Block) {
	if len(blocks) == 0 {
		return
	}
	checks := make([]*block.Check, len(blocks))
	for i := range blocks {
		checks[i] = blocks[i].Check()
	}
	r, err := f.Reduce(checks)
	f.must(err)
	f.must(f.PutReduced(blocks, r))
	if f.follower != nil {
		f.follower.importOnce(blocks)
	}
}

var things = func() (names []string) {
	for i := 0; len(names) < 6; i++ {
		if name := fmt.Sprint("road/", i); record.PartitionOf(name) == 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}()

// A world writes reports of network "a", with many retries, twins and late arrivals.
type world struct {
	r       *rand.Rand
	next    map[frontier.Log]uint64
	seq     uint64
	written []record.Record
}

func newWorld(seed uint64) *world {
	return &world{r: rand.New(rand.NewPCG(seed, 1)), next: map[frontier.Log]uint64{}}
}

func (w *world) batch(n int) Batch {
	records := make([]record.Record, n)
	for i := range records {
		w.seq++
		rec := record.Record{
			Thing: things[w.r.IntN(len(things))], Attribute: "status", Seq: w.seq + w.r.Uint64N(20),
			Teller: record.Intern("a", fmt.Sprint("s", w.r.IntN(3)), "b", "x", "l"),
			Value:  record.TextValue("open"), Stamp: record.Stamp{Era: 1, Earliest: int32(w.seq), Latest: int32(w.seq + 1)},
		}
		if w.seq%9 == 0 {
			rec.Teller, rec.Value = record.Intern("a", record.NoticeSource, "b", "x", "l"), record.Value{Kind: record.Withdrawn}
		}
		if len(w.written) > 0 && w.r.IntN(4) == 0 {
			switch rec = w.written[len(w.written)-1-w.r.IntN(min(len(w.written), 1+w.r.IntN(500)))]; w.r.IntN(5) {
			case 2:
				rec.Teller = record.Intern("a", rec.Teller.Source, "b", "x", "promoted")
			case 3:
				rec.Extra = &record.Extra{Note: fmt.Sprint(w.r.IntN(2))}
			case 0:
				rec.Stamp.Latest += 1 + w.r.Int32N(3)
			case 1:
				rec.Value = record.NumberValue(w.r.Int64N(3), 0)
			}
		}
		records[i], w.written = rec, append(w.written, rec)
	}
	log := frontier.Log{Origin: "a", Life: frontier.Life(100 + w.r.IntN(2)), Lane: frontier.Lane(w.r.IntN(2))}
	span := frontier.Span{Log: log, Range: frontier.Range{From: w.next[log], To: w.next[log] + uint64(n)}}
	w.next[log] = span.Range.To
	return NewBatch([]frontier.Span{span}, records)
}

func (w *world) check(f *fixture) {
	thrift := Thrift{Growth: 1.125, Pieces: 2}
	if got, want := f.Unjoined(thrift), frontier.Count(f.Joins(thrift, Thrift{Pieces: 1 << 30})); got != want {
		f.must(fmt.Errorf("%d records are unjoined, want %d", got, want))
	}
	f.t.Helper()
	ids, copies := map[record.ID]bool{}, map[record.Sum]bool{}
	var want record.Sum
	var observations int64
	for i := range w.written {
		if !ids[w.written[i].ID()] && !w.written[i].IsNotice() {
			observations++
		}
		if sum := w.written[i].Sum(); !copies[sum] {
			copies[sum], want = true, want.Plus(sum)
		}
		ids[w.written[i].ID()] = true
	}
	for _, trust := range []func(Tally) bool{trustAny, func(Tally) bool { return false }} {
		if counts, sum, err := f.tally(0, trust); err != nil || counts["a"] != observations || sum != want {
			f.t.Fatalf("%s counts %d with digest %s (%v); want %d with %s", f.home, counts["a"], sum, err, observations, want)
		}
	}
	var scanned, looked []record.ID
	f.must(f.Scan(0, "", func(run []record.Record) bool {
		for i := range run {
			scanned = append(scanned, run[i].ID())
		}
		return true
	}))
	var paged []record.ID
	var last *record.Record
	for more, limit := true, len(scanned)/4+1; more; {
		from := last
		passed := func(r *record.Record) bool {
			return from != nil && (record.Compare(r, from) <= 0 || r.Thing == from.Thing && r.Attribute == from.Attribute && record.SameNumber(r, from))
		}
		var err error
		more, err = f.Window(0, "", passed, limit, func(run []record.Record) bool {
			for i := range run {
				paged, last = append(paged, run[i].ID()), &run[i]
			}
			return true
		})
		f.must(err)
	}
	if !slices.Equal(paged, scanned) {
		f.t.Fatalf("%s has %d observations in windows, and %d in one scan", f.home, len(paged), len(scanned))
	}
	for _, thing := range things {
		history, err := f.History(thing)
		f.must(err)
		for i := range history {
			looked = append(looked, history[i].ID())
		}
	}
	byID := func(a, b record.ID) int { return strings.Compare(a.String(), b.String()) }
	if !slices.Equal(scanned, looked) || !slices.Equal(slices.SortedFunc(slices.Values(scanned), byID), slices.SortedFunc(maps.Keys(ids), byID)) {
		f.t.Fatalf("%s scans %d observations and its histories have %d; want the %d written", f.home, len(scanned), len(looked), len(ids))
	}
}

func TestEachObservationCountsOnce(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			writer, replica, partner := newFixture(t, "a", seed), newFixture(t, "a", seed), newFixture(t, "b", seed)
			partner.follower = newFixture(t, "b", seed)
			all := []*fixture{writer, replica, partner, partner.follower}
			for range 120 {
				switch f := all[w.r.IntN(len(all))]; w.r.IntN(13) {
				case 12:
					f.must(f.FlushInHaste())
				case 3, 4:
					_, _, err := f.Tally(0)
					f.must(err)
				case 5:
					f.must(f.Checkpoint())
				case 0:
					f.tidy()
				case 1:
					f.disk.CutPower()
					if f.reopen(); len(f.found.Damage) > 0 {
						t.Fatalf("a power cut was taken for damage: %v", f.found.Damage)
					}
				case 2, 6:
					f.pull(w.r, all[w.r.IntN(2)])
				default:
					n := 1 + w.r.IntN(40)
					if w.r.IntN(30) == 0 {
						n += SmallBlock
					}
					b := w.batch(n)
					writer.must(writer.Append(b))
					if w.r.IntN(2) == 0 {
						replica.must(replica.Append(b, b))
					}
				}
			}
			for _, f := range all {
				f.pull(w.r, writer)
				w.check(f)
				f.must(f.Checkpoint())
				f.tidy()
				f.disk.CutPower()
				f.reopen()
				w.check(f)
			}
		})
	}
}

func TestDamageIsNoticedAndMended(t *testing.T) {
	for seed := range uint64(60) {
		w := newWorld(seed)
		sound, hurt := newFixture(t, "a", seed), newFixture(t, "a", seed)
		for i := range 12 {
			b := w.batch(30)
			sound.must(errors.Join(sound.Append(b), hurt.Append(b)))
			if i%5 == 4 {
				hurt.must(hurt.Flush())
			}
		}
		hurt.must(hurt.Save(nil))
		file := []func() string{hurt.disk.FlipBit, hurt.disk.Truncate, hurt.disk.Delete}[seed%3]()
		if seed%6 == 0 && strings.HasSuffix(file, ".pack") {
			hurt.Scrub(0)
			if !hurt.Broken(0) || hurt.lost == 0 {
				t.Fatalf("seed %d: scrubbing missed a flipped bit in %s", seed, file)
			}
			hurt.must(hurt.Mend())
		} else if hurt.reopen(); len(hurt.found.Damage) == 0 {
			t.Fatalf("seed %d: damage to %s went unnoticed", seed, file)
		}
		hurt.pull(w.r, sound)
		w.check(hurt)
		hurt.tidy()
		if hurt.reopen(); len(hurt.found.Damage) > 0 {
			t.Fatalf("seed %d: still damaged after refilling: %v", seed, hurt.found.Damage)
		}
		w.check(hurt)
	}
}

func TestAnOlderCopyOfTheDiskHasNotReachedTheMark(t *testing.T) {
	w, f := newWorld(1), newFixture(t, "a", 1)
	f.must(f.Append(w.batch(5)))
	early, image := f.Mark(), f.disk.Copy()
	f.must(f.Append(w.batch(5)))
	late := f.Mark()
	f.tidy()
	if f.reopen(); !f.Reached(early) || !f.Reached(late) {
		t.Fatal("a sound disk denies its own writes")
	}
	f.disk.Restore(image)
	if f.reopen(); !f.Reached(early) || f.Reached(late) {
		t.Fatalf("the older copy has reached early=%v late=%v", f.Reached(early), f.Reached(late))
	}
}

func TestTwoHistoriesOfOneLog(t *testing.T) {
	honest, forked, partner := newFixture(t, "a", 1), newFixture(t, "a", 2), newFixture(t, "b", 3)
	first := newWorld(1).batch(10)
	other := slices.Clone(first.Records)
	other[2].Value = record.TextValue("closed")
	honest.must(errors.Join(honest.Append(first), forked.Append(NewBatch(first.Spans, other))))
	span := first.Spans[0]
	serve := func(f *fixture, from, to uint64) *block.Block {
		blocks, err := f.Serve(frontier.Span{Log: span.Log, Range: frontier.Range{From: from, To: to}}, true)
		f.must(err)
		return &blocks[0]
	}
	partner.must(partner.Put(*serve(honest, 0, 5), *serve(honest, 5, 10)))
	for f, wantFork := range map[*fixture]bool{honest: false, forked: true} {
		if held, err := partner.Contradiction(serve(f, 0, 10)); err != nil || (held != nil) != wantFork {
			t.Errorf("fork=%v: Contradiction gave %v, %v", wantFork, held, err)
		}
	}
	for _, f := range []*fixture{forked, honest} {
		seal, err := f.Seal(span)
		f.must(err)
		if err := partner.Join(span, seal); errors.Is(err, ErrForked) != (f == forked) {
			t.Errorf("Join gave %v", err)
		}
	}
	if n := len(partner.allPieces()); n != 1 {
		t.Errorf("the partner has %d pieces after joining under the honest seal, want 1", n)
	}
}

func TestAMarkCoversPacksToo(t *testing.T) {
	origin, f := newFixture(t, "norvale", 1), newFixture(t, "tessaly", 2)
	origin.must(origin.Append(newWorld(1).batch(5)))
	image := f.disk.Copy()
	f.pull(rand.New(rand.NewPCG(1, 1)), origin)
	late := f.Mark()
	f.disk.Restore(image)
	if f.reopen(); f.Reached(late) {
		t.Error("a disk that lacks imported blocks has reached the mark that acknowledged them")
	}
}

func TestALaterFormatIsRefused(t *testing.T) {
	disk := memdisk.New(1, 0).Mount()
	if err := host.WriteFile(disk, StateFile, []byte{7, 0x4c, 0x66, 0x7a, 0x2e}); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(Config{Disk: disk}); StateFormat != 6 || err == nil || !strings.Contains(err.Error(), "format 7") {
		t.Fatalf("Open gave %v", err)
	}
}

func FuzzReadBatch(f *testing.F) {
	f.Add(newWorld(1).batch(5).Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := ReadBatch("a", data)
		if err != nil || len(b.Spans) == 0 {
			return
		}
		again, err := ReadBatch("a", NewBatch(b.Spans, b.Records).Bytes)
		if err != nil || !slices.Equal(again.Spans, b.Spans) ||
			!slices.EqualFunc(again.Records, b.Records, func(x, y record.Record) bool { return x.Sum() == y.Sum() }) {
			t.Fatalf("a batch changed on its second trip: %v", err)
		}
	})
}
