package tables

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/recode"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
)

const plenty = 1 << 30

// backlog cuts a storm into four blocks.
func backlog(lane frontier.Lane) (blocks []block.Block) {
	var parts [4][]record.Record
	w := storm.Config{Seed: 1, Sources: 4, Things: 500, Observations: 20_000}.With(storm.Reference)
	storm.Stamper{Workload: w, Name: "n", UploadEveryMS: 1_800_000}.Records(func(string) bool { return true }, func(r record.Record) {
		p := record.PartitionOf(r.Thing) % 4
		parts[p] = append(parts[p], r)
	})
	for _, records := range parts {
		span := frontier.Span{Log: frontier.Log{Origin: "n", Lane: lane}, Range: frontier.Range{To: uint64(len(records))}}
		blocks = append(blocks, block.Sort(span, records).Pack())
	}
	return blocks
}

func makeOf(t *testing.T, blocks []block.Block, least int) (*Table, error) {
	m := NewMaker("n", plenty)
	for _, b := range blocks {
		if err := m.Add(b); err != nil {
			t.Fatal(err)
		}
	}
	table, _, err := m.Finish("store-1", least)
	return table, err
}

func TestARestoredBlockIsTheStoredOne(t *testing.T) {
	blocks := backlog(frontier.Bulk)
	made, err := makeOf(t, blocks, 0)
	if err != nil {
		t.Fatal(err)
	}
	read, err := Read("n", made.Name, made.Packed, plenty)
	if err != nil {
		t.Fatal(err)
	}
	for _, stored := range blocks {
		b := stored
		if err := made.Recode(&b); err != nil || !recode.IsRecoded(b.Body) {
			t.Fatalf("%s was not recoded: %v", b.Span, err)
		}
		if err := read.Restore(&b); err != nil || !bytes.Equal(b.Body, stored.Body) {
			t.Fatalf("%s has another body, so its seal takes longer to check: %v", b.Span, err)
		}
	}
	made.Hash++
	if _, err := Read("n", made.Name, made.Packed, plenty); !errors.Is(err, recode.ErrMalformed) {
		t.Errorf("reading a table under another's name gave %v", err)
	}
}

func TestNoTableIsMadeThatGainsNothing(t *testing.T) {
	if _, err := makeOf(t, backlog(frontier.Bulk), 10_000); !errors.Is(err, ErrNoGain) {
		t.Errorf("with every block too small to recode: %v", err)
	}
	if _, err := makeOf(t, backlog(frontier.Private), 0); !errors.Is(err, ErrNoGain) {
		t.Errorf("with only private blocks: %v", err)
	}
}

func TestATableInUseGivesWayToNone(t *testing.T) {
	table, err := makeOf(t, backlog(frontier.Bulk), 0)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		c, first, second := Cache{Limit: table.memory() * 3 / 2}, Key{Importer: "a"}, Key{Importer: "b"}
		if err := c.Put(first, table); err != nil || c.Get(second) != nil {
			t.Fatalf("one partner's table was refused, or shown to another: %v", err)
		}
		time.Sleep(2 * inUseFor)
		if c.Get(first); !errors.Is(c.Put(second, table), ErrNoRoom) {
			t.Fatal("a table in use gave way")
		}
		time.Sleep(2 * inUseFor)
		if err := c.Put(second, table); err != nil || c.Get(first) != nil {
			t.Fatalf("an idle table did not give way: %v", err)
		}
		if time.Sleep(2 * keptFor); c.Sweep() != 0 {
			t.Error("an idle table is kept for ever")
		}
	})
}
