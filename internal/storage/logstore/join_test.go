package logstore

import (
	"testing"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// After a loss a partner returns some of home's records, with no positions, and a backup has the next.
func TestARecordCanStillBeRecalledBesideOnesThatAPartnerHasReturned(t *testing.T) {
	f, log := newFixture(t, "a", 1), frontier.Log{Origin: "a", Life: 7}
	of := func(at uint64) (frontier.Span, []record.Record) {
		return frontier.Span{Log: log, Range: frontier.Range{From: at, To: at + 1}}, []record.Record{{Thing: things[0], Teller: record.Intern("a", "s", "b", "x", "l"), Seq: at + 1}}
	}
	span, records := of(0)
	f.must(f.Put(*f.sealed(block.Set{Span: span, Records: records})))
	for at := uint64(1); at < 3; at++ {
		span, records = of(at)
		f.must(f.Append(NewBatch([]frontier.Span{span}, records)))
		f.must(f.Flush())
	}
	f.tidy()
	f.tidy()
	found, err := f.Marks(log.Partition).Recallable(map[string][]record.ID{things[0]: {records[0].ID()}})
	if f.must(err); len(found) != 1 || found[0].Span != span || len(f.allPieces()) != 2 {
		t.Errorf("of %d pieces, %v can be recalled", len(f.allPieces()), found)
	}
}
