package summary

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// Rows are a body, of one origin and partition. They are decoded whenever they are read.
type Rows struct {
	origin    string
	partition record.Partition
	data      []byte
	outdated  bool
}

// Open returns the rows of a body, which must never change. It reads only the format.
func Open(origin string, partition record.Partition, data []byte) (*Rows, error) {
	if len(data) == 0 || data[0] != Format {
		return nil, fmt.Errorf("%w: it is not in format %d", ErrMalformed, Format)
	}
	return &Rows{origin: origin, partition: partition, data: data}, nil
}

// Outdated returns the same rows, as those of a basis that no longer Suffices.
func (r *Rows) Outdated() *Rows { return &Rows{r.origin, r.partition, r.data, true} }

// IsOutdated reports whether they come from Outdated.
func (r *Rows) IsOutdated() bool { return r.outdated }

// Size returns the bytes of the body.
func (r *Rows) Size() int { return len(r.data) }

// Sum returns a hash of the body.
func (r *Rows) Sum() uint64 { return xxh3.Hash(r.data) }

// A Reader goes through the things of a body, which may come from anyone. All that it gives is sound.
type Reader struct {
	body body
	rows *Rows
	done bool
	read Contents
}

// Read returns a reader that is before the first thing.
func (r *Rows) Read() *Reader {
	reader := &Reader{body: body{origin: r.origin, mostPlain: min(MaxPlain, freePlain+Expansion*int64(len(r.data)))}, rows: r, read: Contents{Newest: map[record.Era]int32{}}}
	reader.body.coder = coder{arith.NewReader(r.data[1:]), true}
	reader.body.head(0)
	return reader
}

// Next returns the next thing, or nil at the end or after an error. The thing's lists last until the next call.
func (r *Reader) Next() *Thing {
	b := &r.body
	if r.done = r.done || !b.next(nil); r.done {
		if b.spend(0) && slices.ContainsFunc(r.rows.data[len(r.rows.data)-b.Left():], func(x byte) bool { return x != 0 }) {
			b.fail("bytes follow its end")
		}
		return nil
	}
	if name := b.thing.Name; record.PartitionOf(name) != r.rows.partition || strings.HasPrefix(name, block.PrivatePrefix) {
		b.fail(fmt.Sprintf("%.80q does not belong in it", name))
		r.done = true
		return nil
	}
	if r.read.Things++; record.IsOdd(b.thing.Name) {
		r.read.Odd = append(r.read.Odd, strings.Clone(b.thing.Name))
	}
	for _, row := range b.thing.Rows {
		r.read.add(row.Entries)
	}
	return &b.thing
}

// Contents tells of the things so far.
func (r *Reader) Contents() Contents { return r.read }

// Err returns why the things ended early, if they did. It wraps ErrMalformed.
func (r *Reader) Err() error { return r.body.err }

// Contents tell what a body holds.
type Contents struct {
	Things, Entries int
	Odd             []string // the things whose names record.IsOdd
	// Newest is the greatest lower bound that any entry claims in each era.
	Newest map[record.Era]int32
}

// Check reads the whole body.
func (r *Rows) Check() (Contents, error) {
	reader := r.Read()
	for reader.body.nameless = true; reader.Next() != nil; {
		continue
	}
	return reader.Contents(), reader.Err()
}

func (c *Contents) add(entries []verdict.Entry) {
	c.Entries += len(entries)
	era, top := record.Era(0), int32(record.NoEarliest)
	for i := range entries {
		e := &entries[i]
		if i == 0 || e.Stamp.Era != era || e.Stamp.Earliest > top {
			era, top = e.Stamp.Era, e.Stamp.Earliest
			if known, ok := c.Newest[era]; !ok || top > known {
				c.Newest[era] = top
			}
		}
	}
}
