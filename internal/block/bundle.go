package block

import (
	"encoding/binary"
	"errors"
	"slices"

	"entente/internal/column"
	"entente/internal/record"
)

// A Bundle is small blocks of one origin that share a body for the way over a
// link. Apart, each would name its sources, attributes and eras afresh.
type Bundle struct {
	_      struct{} `cbor:",toarray"`
	Blocks []Block  // without their bodies
	Body   []byte
	// Owners has a varint for each record of Body whose partition has several of
	// the blocks: which of those it is in.
	Owners []byte
}

// ErrBadBundle means that a bundle's records do not match its blocks.
var ErrBadBundle = errors.New("malformed bundle")

// Tie bundles as many blocks as fit one body and have the first one's origin, and
// returns the others as loose. With fewer than two to tie, the bundle is nil.
func Tie(blocks []Block) (_ *Bundle, loose []Block, err error) {
	var k knot
	for _, b := range blocks {
		set, err := b.Open()
		if err != nil {
			return nil, nil, err
		}
		if b.Span.Log.Origin != blocks[0].Span.Log.Origin || !k.add(b, set.Records) {
			loose = append(loose, b)
		}
	}
	if len(k.blocks) < 2 {
		return nil, blocks, nil
	}
	return k.bundle(), loose, nil
}

// A knot is a bundle being made.
type knot struct {
	blocks  []Block
	records []owned
	plain   int
	each    [record.Partitions]int // how many blocks each partition has
}

type owned struct {
	*record.Record
	partition record.Partition
	owner     int
}

func (k *knot) add(b Block, records []record.Record) (fits bool) {
	p, plain := b.Span.Log.Partition, k.plain
	for i := range records {
		plain += column.Size(&records[i])
	}
	if plain > column.MaxPlain || len(k.records)+len(records) > column.MaxRecords {
		return false
	}
	for i := range records {
		k.records = append(k.records, owned{&records[i], p, k.each[p]})
	}
	k.blocks, k.plain = append(k.blocks, b), plain
	k.each[p]++
	return true
}

func (k *knot) bundle() *Bundle {
	u := new(Bundle)
	slices.SortStableFunc(k.records, func(a, b owned) int { return record.Compare(a.Record, b.Record) })
	sorted := make([]record.Record, len(k.records))
	for i, r := range k.records {
		if sorted[i] = *r.Record; k.each[r.partition] > 1 {
			u.Owners = binary.AppendUvarint(u.Owners, uint64(r.owner))
		}
	}
	for _, b := range k.blocks {
		b.Body = nil
		u.Blocks = append(u.Blocks, b)
	}
	u.Body = column.Encode(sorted)
	return u
}

// Untie returns the blocks, each with a body of its own. They still have to be
// verified. A nil bundle has none.
func (u *Bundle) Untie() ([]Block, error) {
	if u == nil {
		return nil, nil
	}
	var members [record.Partitions][]int
	n := 0
	for i, b := range u.Blocks {
		if n += b.Span.Len(); !b.Span.Valid() || n > column.MaxRecords || b.Span.Log.Origin != u.Blocks[0].Span.Log.Origin {
			return nil, ErrBadBundle
		}
		members[b.Span.Log.Partition] = append(members[b.Span.Log.Partition], i)
	}
	if n == 0 {
		return nil, ErrBadBundle
	}
	records, owners := make([][]record.Record, len(u.Blocks)), u.Owners
	err := column.Decode(u.Blocks[0].Span.Log.Origin, u.Body, n, func(run []record.Record) bool {
		among := members[record.PartitionOf(run[0].Thing)]
		for _, r := range run {
			owner, size := uint64(0), 1
			if len(among) > 1 {
				owner, size = binary.Uvarint(owners)
				owners = owners[max(size, 0):]
			}
			if size <= 0 || owner >= uint64(len(among)) {
				return false // which leaves some block short
			}
			records[among[owner]] = append(records[among[owner]], r)
		}
		return true
	})
	if err != nil || len(owners) > 0 {
		return nil, errors.Join(ErrBadBundle, err)
	}
	blocks := slices.Clone(u.Blocks)
	for i := range blocks {
		if len(records[i]) != blocks[i].Span.Len() {
			return nil, ErrBadBundle
		}
		blocks[i].Body = column.Encode(records[i])
	}
	return blocks, nil
}
