package logstore

import (
	"cmp"
	"math"
	"slices"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
)

// Numbered is History for the records with the lowest numbers from one on, up to about so many bytes.
// It has all of the first number that it finds, and all or none of any other. It holds one block at a time.
func Numbered(l *Ledger, thing string, from uint64, most int) ([]record.Record, error) {
	defer l.readers.enter()()
	pieces, tail, err := l.Marks(record.PartitionOf(thing)).readable(lanesOf(thing), []string{thing})
	if err != nil {
		return nil, err
	}
	n := lowest{thing: thing, from: from, last: math.MaxUint64, most: most}
	for _, p := range pieces {
		if !thingSet(p.things.Load()).mayHave(thingSetOf(thing)) {
			continue
		} else if err := l.selectOf(p, []string{thing}, n.take); err != nil {
			return nil, err
		}
	}
	for _, s := range tail {
		n.take(about(s, thing))
	}
	return record.Distinct(n.records), nil
}

// lowest gathers a thing's records with numbers in a range, whose end falls as they come to take too much.
type lowest struct {
	thing       string
	from, last  uint64
	most, bytes int
	records     []record.Record
}

func (n *lowest) take(run []record.Record) bool {
	for i := range run {
		if r := &run[i]; r.Thing == n.thing && n.from <= r.Seq && r.Seq <= n.last {
			n.records, n.bytes = append(n.records, *r), n.bytes+column.Size(r)
		}
	}
	if n.bytes <= n.most {
		return true
	}
	slices.SortFunc(n.records, func(a, b record.Record) int { return cmp.Compare(a.Seq, b.Seq) })
	end := len(n.records)
	for ; n.records[end-1].Seq > n.records[0].Seq && (n.bytes > n.most || n.records[end-1].Seq > n.last); end-- {
		n.last, n.bytes = n.records[end-1].Seq-1, n.bytes-column.Size(&n.records[end-1])
	}
	n.records = slices.Delete(n.records, end, len(n.records))
	return true
}
