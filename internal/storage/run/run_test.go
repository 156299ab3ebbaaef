package run

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/memdisk"
)

func pickOf[T any](rng *rand.Rand, items ...T) T { return items[rng.IntN(len(items))] }

// extremes returns records whose every field may be at one of its limits, in canonical order.
func extremes(rng *rand.Rand, n, things int) []record.Record {
	records := make([]record.Record, n)
	for i := range records {
		tick := func() int32 { return pickOf(rng, record.NoEarliest, record.NoLatest, 0, -1, rng.Int32N(1000)) }
		records[i] = record.Record{
			Thing: fmt.Sprint("road/", rng.IntN(things)), Attribute: pickOf(rng, "", "status", strings.Repeat("long", 40)),
			Teller: record.Intern("norvale", fmt.Sprint("source-", rng.IntN(3)), "b", pickOf(rng, "roads", "moved"), "crew"),
			Seq:    pickOf(rng, math.MaxUint64, rng.Uint64N(40)), Confidence: pickOf[uint8](rng, 0, 60, 255), HomeOnly: rng.IntN(9) == 0,
			Value: pickOf(rng, record.TextValue(""), record.TextValue(fmt.Sprint(rng.Uint32())), record.NumberValue(math.MaxInt64, -300),
				record.BoolValue(true), record.Value{Kind: record.Withdrawn}, record.Value{Kind: 200, Text: "later"}),
			ObservedAt: pickOf(rng, record.NoReading, math.MaxInt64, math.MinInt64+808, -1000, 0, rng.Int64()),
			Stamp:      record.Stamp{Era: pickOf[record.Era](rng, 1, 1, math.MaxUint64), Earliest: tick(), Latest: tick()},
			Extra: pickOf(rng, nil, nil, &record.Extra{Bulletin: "urn:1", Cites: `"x"`}, &record.Extra{Repeats: "{}", Note: "!"}, &record.Extra{Unknown: "?"},
				&record.Extra{Location: `{"type":"Point","coordinates":[9,56]}`}, &record.Extra{Location: `{"type":"LineString","coordinates":[[9,56],[9,57]]}`}),
		}
	}
	return sorted(records)
}

func sorted(records []record.Record) []record.Record {
	return slices.SortedFunc(slices.Values(records), func(a, b record.Record) int { return record.Compare(&a, &b) })
}

func eachThing(records []record.Record, yield func([]record.Record)) {
	for len(records) > 0 {
		n := slices.IndexFunc(records, func(r record.Record) bool { return r.Thing != records[0].Thing })
		if n < 0 {
			n = len(records)
		}
		yield(records[:n])
		records = records[n:]
	}
}

func build(t testing.TB, d *Dir, records []record.Record) *Run {
	var b Builder
	eachThing(records, b.Add)
	r, err := d.Load(b.Close())
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func entriesOf(runs ...*Run) (all []Entry, err error) {
	err = each(runs, func(e *Entry, _ int) { all = append(all, copyOf(e)) })
	return all, err
}

func copyOf(e *Entry) Entry {
	return Entry{e.Key, e.Label, append([]Claim{}, e.Claims...), append([]Sighting{}, e.Sightings...)}
}

func TestARunGivesBackEveryFieldAndFindsEveryKey(t *testing.T) {
	rng, d := rand.New(rand.NewPCG(1, 1)), NewDir(memdisk.New(1, 0).Mount(), 20<<10)
	records := extremes(rng, 20_000, 900)
	var want []Entry
	eachThing(records, func(records []record.Record) {
		new(Reducer).Reduce(records, func(e *Entry) { want = append(want, copyOf(e)) })
	})
	r := build(t, d, records)
	if err := r.Save("run"); err != nil || d.Unsaved() != 0 {
		t.Fatal(err, d.Unsaved())
	}
	r = d.Find(r.Ref())
	if got, err := entriesOf(r); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("read %d entries that differ from the %d written: %v", len(got), len(want), err)
	}
	for i := range want {
		c, next := r.Lookup(), r.Scan()
		c.Seek(want[i].Key)
		if next.Seek(want[i].Key.Next()); !c.At(want[i].Key) || next.Valid != (i+1 < len(want)) || next.Valid && next.Key != want[i+1].Key {
			t.Fatalf("sought %v and found %v, then %v", want[i].Key, c.Key, next.Key)
		}
	}
	if size := d.pages.size.Load(); size > d.pages.limit {
		t.Errorf("the cache has %d bytes", size)
	}
}

func TestMergedRunsHoldWhatOneRunOfAllTheRecordsWould(t *testing.T) {
	d := NewDir(nil, 1<<20)
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		records := extremes(rng, 1+rng.IntN(600), 1+rng.IntN(3))
		records = sorted(append(records, records[:len(records)/4]...))
		whole := build(t, d, records)
		rng.Shuffle(len(records), reflect.Swapper(records))
		var parts []*Run
		for part := range slices.Chunk(records, 1+rng.IntN(len(records))) {
			parts = append(parts, build(t, d, sorted(part)))
		}
		var b Builder
		err := b.Merge(parts)
		merged, _ := d.Load(b.Close())
		got, _ := entriesOf(merged)
		want, _ := entriesOf(whole)
		alike := slices.EqualFunc(got, want, func(a, b Entry) bool { return a.Key == b.Key && a.Label == b.Label })
		sum, _ := Digest([]*Run{merged})
		if other, _ := Digest([]*Run{whole}); err != nil || !alike || sum != other {
			t.Fatalf("seed %d: labels alike %t, claims alike %t: %v", seed, alike, sum == other, err)
		}
	}
}

func TestNoChangedByteGoesUnnoticed(t *testing.T) {
	d := NewDir(nil, 0)
	whole, _ := build(t, d, extremes(rand.New(rand.NewPCG(1, 1)), 30, 5)).Bytes()
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1 << (at % 8)
		for _, b := range [][]byte{flipped, whole[:at]} {
			r, err := d.Load(b)
			if err == nil {
				_, err = entriesOf(r)
			}
			if !errors.Is(err, ErrDamaged) {
				t.Fatalf("at byte %d of %d: %v", at, len(b), err)
			}
		}
	}
}

func TestAFileLastsUntilItsLastHolderHasGone(t *testing.T) {
	disk := memdisk.New(1, 0).Mount()
	r := build(t, NewDir(disk, 0), extremes(rand.New(rand.NewPCG(1, 1)), 30, 5))
	if err := r.Save("run"); err != nil {
		t.Fatal(err)
	}
	r.Hold()
	for _, want := range []int{1, 0} {
		r.Release()
		if names, _ := disk.List(); len(names) != want {
			t.Errorf("the disk has %v", names)
		}
	}
}

// A checksum does not vouch for the replica that computed it.
func FuzzBody(f *testing.F) {
	var w Writer
	eachThing(extremes(rand.New(rand.NewPCG(1, 1)), 10, 1), func(records []record.Record) {
		new(Reducer).Reduce(records, func(e *Entry) {
			w.Claims(e.Claims)
			w.Sightings(e.Sightings)
			f.Add(slices.Clone(w.body), e.Key.Fact)
			w.body = nil
		})
	})
	f.Fuzz(func(t *testing.T, body []byte, fact bool) {
		var w Writer
		w.Teller(record.Intern("norvale", "source", "b", "roads", "crew"))
		w.Word("open")
		w.Claims([]Claim{{Claim: verdict.Claim{Teller: w.tellers[0], Seq: math.MaxUint64}, Extra: new(Extra)}})
		w.body = body
		w.End(Key{Fact: fact}, 0)
		r, _ := NewDir(nil, 0).Load(w.Close())
		if _, err := entriesOf(r); err != nil && !errors.Is(err, ErrDamaged) {
			t.Error(err)
		}
	})
}

func TestOnlyTheHeadIsReadForMostSourcesThatARunLacks(t *testing.T) {
	d := NewDir(nil, 1<<20)
	var records []record.Record
	for i := range 3000 {
		records = append(records, record.Record{Thing: "road/1", Teller: record.Intern("norvale", fmt.Sprint("source-", i), "b", "roads", "crew")})
	}
	r, lookedUp := build(t, d, records), 0
	for i := range 4000 {
		d.rolls.drop(partKey{r.serial, tellersPart})
		named, err := r.Names([]Source{SourceOf("norvale", fmt.Sprint("source-", 2900+i))})
		if err != nil || named != (i < 100) {
			t.Fatalf("source %d is named: %t, %v", 2900+i, named, err)
		}
		if !named && d.rolls.get(partKey{r.serial, tellersPart}) != nil {
			lookedUp++
		}
	}
	if lookedUp > 200 {
		t.Errorf("the tellers were read for %d of 3900 sources", lookedUp)
	}
}

// FuzzHead gives a run any head, under a checksum that fits.
func FuzzHead(f *testing.F) {
	var b Builder
	eachThing(extremes(rand.New(rand.NewPCG(1, 1)), 10, 2), b.Add)
	whole := b.Close()
	at, err := readTrailer(whole)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(whole[at.At:][:at.Size])
	f.Fuzz(func(t *testing.T, head []byte) {
		trailer := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte{Format}, uint32(len(head))), xxh3.Hash(head))
		r, err := NewDir(nil, 0).Load(slices.Concat(whole[:at.At], head, trailer))
		if err == nil {
			_, err = entriesOf(r)
		}
		if err == nil {
			_, err = r.Names([]Source{SourceOf("norvale", "source-1")})
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Error(err)
		}
	})
}
