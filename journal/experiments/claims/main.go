// Command claims compares three homes for each source's latest claims: the
// picture's arrays, plain Go maps, and Pebble. See journal/claims-in-memory.md.
//
//	go run ./claims [-share 32] [-only arrays]
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/testkit/storm"
)

type block struct {
	network   string
	partition record.Partition
	count     int
	body      []byte
}

// A home takes runs of one thing, and can then judge every fact.
type home interface {
	apply(p record.Partition, run []record.Record)
	flush() (diskBytes uint64)
	judgeAll(*verdict.Policy)
}

// tellerAt has every teller by its number, and so keeps those numbers from being used again.
var tellerAt = map[uint32]*record.Teller{}

func main() {
	share := flag.Int("share", 32, "run one part in this many of the storm, in as many fewer partitions")
	only := flag.String("only", "", "run only this candidate")
	flag.Parse()
	terms := must(treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "a"}, {Name: "tessaly", RootKey: "b"}})))
	policy := verdict.NewPolicy(verdict.Basis{Treaty: terms, Version: "1"})
	blocks, records := pack(*share), float64(120_000_000 / *share)
	dir := must(os.MkdirTemp("", "claims"))
	defer func() { _ = os.RemoveAll(dir) }()

	feed := func(apply func(record.Partition, []record.Record)) {
		for _, b := range blocks {
			check(column.Decode(b.network, b.body, b.count, func(run []record.Record) bool { apply(b.partition, run); return true }))
		}
	}
	decoding := cpu(func() { feed(func(record.Partition, []record.Record) {}) })
	for _, c := range []struct {
		name string
		open func() home
	}{
		{"arrays", func() home { return arrays{picture.New(policy)} }},
		{"maps", func() home { return inMaps{} }},
		{"pebble", func() home { return openPebble(dir) }},
	} {
		if *only != "" && *only != c.name {
			continue
		}
		before, h, disk := heap(), c.open(), uint64(0)
		applying := cpu(func() { feed(h.apply); disk = h.flush() }) - decoding
		judging := cpu(func() { h.judgeAll(policy) })
		fmt.Printf("%-7s apply %4.0f ns of CPU a record, judge all %5.2f s, heap %6.1f MB, disk %5.1f MB, one collection %.3f s of CPU\n",
			c.name, float64(applying)/records, judging.Seconds(), (heap()-before)/1e6, float64(disk)/1e6, cpu(runtime.GC).Seconds())
		runtime.KeepAlive(h)
	}
	runtime.KeepAlive(blocks)
}

type arrays struct{ *picture.Picture }

func (a arrays) apply(p record.Partition, run []record.Record) { a.Partition(p).Apply(run) }
func (arrays) flush() uint64                                   { return 0 }
func (a arrays) judgeAll(*verdict.Policy) {
	for p := range record.Partitions {
		a.Partition(record.Partition(p)).Settle()
	}
}

// The other two do less than the picture: they keep only the highest number of
// each teller and lineage, report no doubts, and store no verdict or digest.

// latest yields the records of a sorted run that the next does not replace.
func latest(run []record.Record, yield func(r *record.Record, lineage verdict.Lineage, ref string)) {
	for i := range run {
		r := &run[i]
		if i+1 == len(run) || r.Extra != nil || run[i+1].Extra != nil || run[i+1].Teller != r.Teller || run[i+1].Attribute != r.Attribute {
			lineage, ref := verdict.LineageOf(r)
			yield(r, lineage, ref)
		}
	}
}

func noID(int) record.ID { return record.ID{} }

type slot struct {
	teller  *record.Teller
	lineage verdict.Lineage
	ref     string
}

type inMaps map[[2]string]map[slot]record.Record

func (m inMaps) apply(_ record.Partition, run []record.Record) {
	latest(run, func(r *record.Record, lineage verdict.Lineage, ref string) {
		key, s := [2]string{r.Thing, r.Attribute}, slot{r.Teller, lineage, ref}
		if m[key] == nil {
			m[key] = map[slot]record.Record{}
		}
		if m[key][s].Seq < r.Seq {
			m[key][s] = *r
		}
	})
}

func (inMaps) flush() uint64 { return 0 }

func (m inMaps) judgeAll(policy *verdict.Policy) {
	var judge verdict.Judge
	var claims []verdict.Claim
	for key, held := range m {
		claims = claims[:0]
		for _, r := range held {
			claims = append(claims, verdict.ClaimOf(&r))
		}
		judge.Decide(policy, key[0], key[1], claims, noID)
	}
}

// inPebble writes blindly, with no log of its own, and lets a merge operator keep
// the highest number. That is the fastest way to use it.
type inPebble struct {
	db         *pebble.DB
	batch      *pebble.Batch
	key, value []byte
}

type highest struct{ value []byte }

func (h *highest) MergeNewer(v []byte) error {
	if bytes.Compare(v, h.value) > 0 {
		h.value = bytes.Clone(v)
	}
	return nil
}
func (h *highest) MergeOlder(v []byte) error              { return h.MergeNewer(v) }
func (h *highest) Finish(bool) ([]byte, io.Closer, error) { return h.value, nil, nil }

func openPebble(dir string) home {
	db := must(pebble.Open(dir, &pebble.Options{DisableWAL: true, MemTableSize: 32 << 20, Merger: &pebble.Merger{
		Name:  "highest",
		Merge: func(_, v []byte) (pebble.ValueMerger, error) { return &highest{bytes.Clone(v)}, nil },
	}}))
	return &inPebble{db: db, batch: db.NewBatch()}
}

func (p *inPebble) apply(part record.Partition, run []record.Record) {
	be := binary.BigEndian
	latest(run, func(r *record.Record, lineage verdict.Lineage, ref string) {
		k := append(append(append(append(p.key[:0], byte(part)), r.Thing...), 0), r.Attribute...)
		p.key = append(append(be.AppendUint32(append(k, 0), r.Teller.Index), byte(lineage)), ref...)
		v := p.value[:0]
		for _, n := range [...]uint64{r.Seq, uint64(r.Stamp.Era), uint64(r.Stamp.Earliest)<<32 | uint64(r.Stamp.Latest), uint64(r.Value.Mant), uint64(r.ObservedAt)} {
			v = be.AppendUint64(v, n)
		}
		p.value = append(append(v, byte(r.Value.Kind), byte(r.Value.Exp), r.Confidence), r.Value.Text...)
		check(p.batch.Merge(p.key, p.value, nil))
	})
	if p.batch.Len() > 1<<20 {
		p.commit()
	}
}

func (p *inPebble) commit() {
	check(p.batch.Commit(pebble.NoSync))
	p.batch = p.db.NewBatch()
}

func (p *inPebble) flush() uint64 {
	p.commit()
	check(p.db.Flush())
	return uint64(p.db.Metrics().Total().TablesSize)
}

func (p *inPebble) judgeAll(policy *verdict.Policy) {
	var judge verdict.Judge
	var claims []verdict.Claim
	var fact string
	decide := func() {
		if len(claims) > 0 {
			thing, attribute, _ := strings.Cut(fact[1:], "\x00")
			judge.Decide(policy, thing, attribute, claims, noID)
		}
	}
	be, it := binary.BigEndian, must(p.db.NewIter(nil))
	for it.First(); it.Valid(); it.Next() {
		k, v := it.Key(), it.Value()
		end := 2 + bytes.IndexByte(k[1:], 0)
		if end += bytes.IndexByte(k[end:], 0); string(k[:end]) != fact {
			decide()
			fact, claims = string(k[:end]), claims[:0]
		}
		claims = append(claims, verdict.Claim{
			Teller: tellerAt[be.Uint32(k[end+1:])], Lineage: verdict.Lineage(k[end+5]), Ref: string(k[end+6:]),
			Seq: be.Uint64(v), Confidence: v[42],
			Stamp: record.Stamp{Era: record.Era(be.Uint64(v[8:])), Earliest: int32(be.Uint32(v[16:])), Latest: int32(be.Uint32(v[20:]))},
			Value: record.Value{Mant: int64(be.Uint64(v[24:])), Kind: record.Kind(v[40]), Exp: int16(int8(v[41])), Text: string(v[43:])},
		})
	}
	decide()
	check(it.Close())
}

func pack(share int) (blocks []block) {
	c := storm.Config{Seed: 1, Sources: 4000, Things: 2_000_000 / share, Observations: 60_000_000 / share}
	for n, network := range []string{"norvale", "tessaly"} {
		c.Network = n
		tellers, names, parts := make([]*record.Teller, c.Sources), make([]string, c.Things), make([]int, c.Things)
		logs := make([][]record.Record, record.Partitions/share)
		for i := range tellers {
			tellers[i] = record.Intern(network, c.SourceName(i), "b1", "roads", treaty.ExampleLevel(network, c.Level(i)))
			tellerAt[tellers[i].Index] = tellers[i]
		}
		for i := range names {
			names[i] = c.ThingName(i)
			parts[i] = int(record.PartitionOf(names[i])) % len(logs)
		}
		cut := func(p int) {
			slices.SortFunc(logs[p], func(a, b record.Record) int { return record.Compare(&a, &b) })
			blocks, logs[p] = append(blocks, block{network, record.Partition(p), len(logs[p]), column.Encode(logs[p])}), nil
		}
		c.Each(func(o *storm.Observation) bool {
			r := record.Record{
				Thing: names[o.Thing], Attribute: o.Attribute, Teller: tellers[o.Source], Seq: o.Seq,
				Value: c.With(storm.Reference).Value(o), ObservedAt: o.DeviceMS * 1000, Confidence: uint8(o.Confidence),
				Stamp: record.Stamp{Era: record.Era(n + 1), Earliest: int32(o.TrueMS / 250), Latest: int32(o.UploadMS/250 + 1)},
			}
			if o.Note != "" || o.Bulletin != "" {
				r.Extra = &record.Extra{Note: o.Note, Bulletin: o.Bulletin}
			}
			p := parts[o.Thing]
			if logs[p] = append(logs[p], r); len(logs[p]) == 220_000 {
				cut(p)
			}
			return true
		})
		for p := range logs {
			cut(p)
		}
	}
	return blocks
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	debug.FreeOSMemory()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// cpu counts every thread, so the collector and Pebble's compactions are included.
func cpu(do func()) time.Duration {
	used := func() time.Duration {
		var u syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	before := used()
	do()
	return used() - before
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
