package block

import (
	"encoding/binary"
	"errors"
	"slices"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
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
	// Seal, if the origin itself tied the bundle, stands for the blocks' seals.
	Seal *JointSeal
}

// ErrBadBundle means that a bundle's records do not match its blocks.
var ErrBadBundle = errors.New("malformed bundle")

// Tie bundles as many blocks as fit one body and have the first one's origin, and
// returns the others as loose. With fewer than two to tie, the bundle is nil.
// A store of that origin gives its key, and any other nil. With the key, the blocks need have no seals.
func Tie(blocks []Block, origin Signer) (bundle *Bundle, loose []Block, err error) {
	var k knot
	var looseSets []Set
	for _, b := range blocks {
		set, err := b.Open()
		if err != nil {
			return nil, nil, err
		}
		if b.Span.Log.Origin != blocks[0].Span.Log.Origin || !k.add(b, set) {
			loose, looseSets = append(loose, b), append(looseSets, set)
		}
	}
	if len(k.blocks) < 2 {
		loose, looseSets = append(k.blocks, loose...), append(k.sets, looseSets...)
	} else {
		bundle = k.bundle(origin)
	}
	for i := range loose {
		if loose[i].Seal == nil && origin != nil {
			loose[i].Seal = looseSets[i].Sign(origin).Bare()
		}
	}
	return bundle, loose, nil
}

// A knot is a bundle being made.
type knot struct {
	blocks  []Block
	sets    []Set
	records []owned
	plain   int
	each    [record.Partitions]int // how many blocks each partition has
}

type owned struct {
	*record.Record
	partition record.Partition
	owner     int
}

func (k *knot) add(b Block, set Set) (fits bool) {
	p, plain, records := b.Span.Log.Partition, k.plain, set.Records
	for i := range records {
		plain += column.Size(&records[i])
	}
	if plain > column.MaxPlain || len(k.records)+len(records) > column.MaxRecords {
		return false
	}
	for i := range records {
		k.records = append(k.records, owned{&records[i], p, k.each[p]})
	}
	k.blocks, k.sets, k.plain = append(k.blocks, b), append(k.sets, set), plain
	k.each[p]++
	return true
}

func (k *knot) bundle(origin Signer) *Bundle {
	u := new(Bundle)
	if origin != nil {
		u.Seal = signJointly(k.sets, origin)
	}
	slices.SortStableFunc(k.records, func(a, b owned) int { return record.Compare(a.Record, b.Record) })
	sorted := make([]record.Record, len(k.records))
	for i, r := range k.records {
		if sorted[i] = *r.Record; k.each[r.partition] > 1 {
			u.Owners = binary.AppendUvarint(u.Owners, uint64(r.owner))
		}
	}
	for _, b := range k.blocks {
		if b.Body = nil; u.Seal != nil {
			b.Seal = nil
		}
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
	sets, owners := make([]Set, len(u.Blocks)), u.Owners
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
			set := &sets[among[owner]]
			set.Records = append(set.Records, r)
		}
		return true
	})
	if err != nil || len(owners) > 0 {
		return nil, errors.Join(ErrBadBundle, err)
	}
	blocks := slices.Clone(u.Blocks)
	for i := range blocks {
		if sets[i].Span = blocks[i].Span; len(sets[i].Records) != blocks[i].Span.Len() {
			return nil, ErrBadBundle
		}
		blocks[i].Body = column.Encode(sets[i].Records)
	}
	if u.Seal != nil {
		for i, seal := range u.Seal.divide(sets) {
			blocks[i].Seal = seal
		}
	} else {
		shareChecks(blocks)
	}
	return blocks, nil
}
