package recode

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
)

const plenty = 1 << 30

func sorted(records []record.Record) []record.Record {
	slices.SortFunc(records, func(a, b record.Record) int { return record.Compare(&a, &b) })
	return records
}

// stormBlocks cuts a small storm into blocks by time and by partition, after harm has had its way with each record.
func stormBlocks(v storm.Variant, n int, harm func(record.Record) []record.Record) [][]record.Record {
	blocks, i := make([][]record.Record, 8), 0
	w := storm.Config{Seed: 5, Sources: 4, Things: n / 30, Observations: n}.With(v)
	storm.Stamper{Workload: w, Name: "n", UploadEveryMS: 300_000}.Records(func(string) bool { return true }, func(r record.Record) {
		b := &blocks[int(record.PartitionOf(r.Thing))%4+4*one(i > n*4/5)]
		*b, i = append(*b, harm(r)...), i+1
	})
	for _, b := range blocks {
		sorted(b)
	}
	return blocks
}

func unharmed(r record.Record) []record.Record { return []record.Record{r} }

func build(blocks [][]record.Record, limit int) (*Table, []byte) {
	b := NewBuilder("n", limit)
	b.Add(slices.Values(blocks))
	return b.Finish(blocks[0][:min(len(blocks[0]), 300)])
}

// cross checks that each block comes back exactly at a reader of the table, and returns all the bytes that took.
func cross(t *testing.T, sender *Table, packed []byte, blocks [][]record.Record) int {
	t.Helper()
	receiver, err := ReadTable("n", packed, plenty)
	if err != nil {
		t.Fatal(err)
	}
	size := len(packed)
	for i, want := range blocks {
		body := sender.Encode(want)
		got, err := receiver.Decode(body, len(want))
		if err != nil || !bytes.Equal(record.AppendRows(nil, got), record.AppendRows(nil, want)) {
			t.Fatalf("block %d came back changed: %v", i, err)
		}
		if !bytes.Equal(receiver.Encode(want), body) {
			t.Fatalf("block %d is coded otherwise by a table that was read, so another store could not resume it", i)
		}
		size += len(body)
	}
	return size
}

func TestEveryWorkloadComesBackSmaller(t *testing.T) {
	for _, v := range storm.Variants {
		blocks, stored := stormBlocks(v, 40_000, unharmed), 0
		for _, b := range blocks {
			stored += len(column.Encode(b))
		}
		table, packed := build(blocks, plenty)
		if size := cross(t, table, packed, blocks); size >= stored {
			t.Errorf("%s takes %d bytes, against %d as stored", v, size, stored)
		}
	}
}

func oddities(seed uint64) func(record.Record) []record.Record {
	random := rand.New(rand.NewPCG(seed, 2))
	return func(r record.Record) []record.Record {
		odd, wild := r, int64(random.Uint64())>>random.IntN(64)
		switch random.IntN(40) {
		case 0:
			return nil
		case 1:
			odd.Seq = []uint64{uint64(wild) | 1<<40, r.Seq + uint64(wild&7)}[wild>>3&1]
		case 2:
			odd.ObservedAt = []int64{wild, wild / 1000 * 1000, record.NoReading, 0}[wild&3]
		case 3:
			odd.Stamp = record.Stamp{Era: record.Era(wild&3)<<60 + record.Era(wild&4), Earliest: int32(wild), Latest: int32(wild >> 32)}
		case 4:
			odd.Stamp.Earliest, odd.Stamp.Latest = record.NoEarliest, []int32{r.Stamp.Latest, record.NoLatest}[wild&1]
		case 5:
			odd.Teller = record.Intern("n", r.Teller.Source, []string{r.Teller.Boot, "", "other"}[uint64(wild)%3], "other", "")
		case 6:
			odd.Value = []record.Value{{Kind: record.Withdrawn}, record.NumberValue(wild%1e18, int16(wild%300)), record.NumberValue(wild%1e18, int16(wild%19)),
				record.BoolValue(true), {Kind: 9, Text: "later"}, record.TextValue(""), record.TextValue(fmt.Sprint(wild, "é a1 ")), {Kind: record.Number}}[wild&7]
		case 7:
			odd.Attribute, odd.Extra = string(rune('a'+wild&15)), &record.Extra{Note: " tree  é 007", Location: "{}", Ruling: "\x01\xff", Unknown: "x"}
		case 8:
			odd.Thing, odd.Confidence = []string{"", r.Thing + "/橋", r.Thing[:3], "\xff\x00"}[wild&3], uint8(wild)
		case 9:
			odd.HomeOnly = true
		case 10:
			odd.Teller, odd.Seq = record.Intern("n", "top", "b", "a", "l"), 1<<64-1-uint64(wild&63)
		case 11: // an exact copy
		default:
			return []record.Record{r}
		}
		return [][]record.Record{{r, odd}, {odd}}[random.IntN(2)]
	}
}

func TestOddRecordsComeBack(t *testing.T) {
	for seed := range uint64(20) {
		blocks := stormBlocks(storm.Reference, 3000, oddities(seed))
		table, packed := build(blocks, plenty)
		cross(t, table, packed, blocks)
		if covered, rest := table.divide(blocks[1]); len(covered) < len(rest) {
			t.Errorf("seed %d: the table covers only %d records, and not %d", seed, len(covered), len(rest))
		}
	}
}

func TestAnyTableCodesAnyRecords(t *testing.T) {
	blocks := append(stormBlocks(storm.Floats, 6000, oddities(1)), nil)
	for name, made := range map[string][][]record.Record{
		"empty": {nil}, "of some blocks": blocks[:3], "of another storm": stormBlocks(storm.Reference, 9000, oddities(2)),
	} {
		t.Run(name, func(t *testing.T) {
			table, packed := build(made, plenty)
			cross(t, table, packed, blocks)
		})
	}
}

func TestTablesKeepWithinTheirMemory(t *testing.T) {
	blocks := stormBlocks(storm.Reference, 40_000, unharmed)
	whole, packed := build(blocks, plenty)
	if _, err := ReadTable("n", packed, whole.Size()-1); !errors.Is(err, ErrTooLarge) {
		t.Errorf("reading a table past the limit gave %v", err)
	}
	limit := whole.Size() * 3 / 4
	table, packed := build(blocks, limit)
	if cross(t, table, packed, blocks); table.Size() > limit {
		t.Errorf("a builder limited to %d bytes made a table of %d", limit, table.Size())
	}
}

func TestHomeOnlyRecordsLeaveNoTrace(t *testing.T) {
	_, without := build(stormBlocks(storm.Reference, 3000, unharmed), plenty)
	blocks := stormBlocks(storm.Reference, 3000, unharmed)
	b, secret := NewBuilder("n", plenty), blocks[0][299]
	secret.HomeOnly, secret.Seq, secret.Extra = true, 9999, &record.Extra{Note: "secret"}
	b.Add(slices.Values(blocks))
	b.Add(slices.Values([][]record.Record{{secret}}))
	if _, with := b.Finish(append(blocks[0][:300:300], secret)); !bytes.Equal(with, without) {
		t.Error("a home-only record changed the table")
	}
}

func TestSharedTextsCountTowardABlocksLimit(t *testing.T) {
	blocks := stormBlocks(storm.Reference, 3000, unharmed)
	table, _ := build(blocks, plenty)
	records := slices.Repeat(blocks[0][:1], 80)
	for i := range records {
		records[i].Confidence, records[i].Extra = uint8(i), &record.Extra{Note: strings.Repeat("a", 1<<20)}
	}
	if _, err := table.Decode(table.Encode(records), len(records)); !errors.Is(err, ErrMalformed) {
		t.Errorf("80 MiB of notes gave %v", err)
	}
}

// FuzzDamage holds that whatever is read from any table and body can be packed as a stored body.
func FuzzDamage(f *testing.F) {
	blocks := stormBlocks(storm.Reference, 1500, oddities(3))
	table, packed := build(blocks, plenty)
	body, random := table.Encode(blocks[1]), rand.New(rand.NewPCG(1, 1))
	f.Add(packed, body[:len(body)/2])
	for range 100 {
		damaged := [][]byte{slices.Clone(packed), slices.Clone(body)}
		b := damaged[random.IntN(2)]
		b[random.IntN(len(b))] ^= 1 << random.IntN(8)
		f.Add(damaged[0], damaged[1])
	}
	f.Fuzz(func(t *testing.T, packed, body []byte) {
		table, err := ReadTable("n", packed, 1<<20)
		var records []record.Record
		if err == nil {
			records, err = table.Decode(body, len(blocks[1]))
		}
		if err == nil {
			column.Encode(records)
		} else if !errors.Is(err, ErrMalformed) && !errors.Is(err, ErrTooLarge) {
			t.Fatal(err)
		}
	})
}

// Two releases that call their tables by the same version have to code alike, or no block between them verifies.
func TestTheFormatIsPinned(t *testing.T) {
	files := map[string][]byte{}
	for _, name := range []string{"table", "body", "rows"} {
		var err error
		if files[name], err = os.ReadFile("testdata/" + name + "-1"); err != nil {
			t.Fatal(err)
		}
	}
	table, err := ReadTable("n", files["table"], plenty)
	if err != nil {
		t.Fatal(err)
	}
	records, err := table.Decode(files["body"], 400)
	if err != nil || !bytes.Equal(record.AppendRows(nil, records), files["rows"]) {
		t.Errorf("a body of version 1 reads as other records: %v", err)
	}
}
