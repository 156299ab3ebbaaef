package tables

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/recode"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// ErrNoGain means that a table would save too few bytes to pay for its own.
var ErrNoGain = errors.New("a table of sources would gain too little")

// A Maker makes a table from a backlog's blocks.
type Maker struct {
	builder *recode.Builder
	origin  string

	mu      sync.Mutex
	random  *rand.Rand
	records int
	// Each sample is the block of a record drawn at random. The first primes the table, and the others try it.
	samples [4]func() (block.Block, error)
}

// NewMaker returns a Maker that takes about limit bytes of memory at most.
func NewMaker(origin string, limit int) *Maker {
	return &Maker{builder: recode.NewBuilder(origin, limit), origin: origin, random: rand.New(rand.NewPCG(1, 1))}
}

// Add learns from a block, if it is one of the origin's that may cross. It is safe for concurrent use.
func (m *Maker) Add(b block.Block) error {
	return m.AddRecords(b.Span, b.Each, func() (block.Block, error) { return b, nil })
}

// AddRecords is Add for records that are no block yet. Packing them costs more than learning from them, so it is done only for a sample.
func (m *Maker) AddRecords(span frontier.Span, each func(yield func([]record.Record) bool) error, pack func() (block.Block, error)) (err error) {
	if span.Log.Origin != m.origin || !span.Log.Lane.Shared() {
		return nil
	}
	if m.builder.Add(func(yield func([]record.Record) bool) { err = each(yield) }); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.records += span.Len()
	for i := range m.samples {
		if m.random.IntN(m.records) < span.Len() {
			m.samples[i] = pack
		}
	}
	return nil
}

// Finish returns the table, and the fewest records that have to cross for it to pay. If the backlog
// has too few, it returns ErrNoGain. Blocks of fewer than least records will not be recoded.
func (m *Maker) Finish(maker string, least int) (_ *Table, paysFrom int, _ error) {
	// The primer crosses twice, so it is a small share of the whole.
	const primerShare, mostPrimer = 400, 1 << 15
	if m.records == 0 {
		return nil, 0, ErrNoGain
	}
	samples := make([]block.Block, len(m.samples))
	for i, pack := range m.samples {
		var err error
		if samples[i], err = pack(); err != nil {
			return nil, 0, err
		}
	}
	var primer []record.Record
	want, seen, all := min(m.records/primerShare, mostPrimer), 0, samples[0].Span.Len()
	if err := samples[0].Each(func(run []record.Record) bool {
		if seen += len(run); len(primer)*all < want*seen {
			primer = append(primer, run[:min(len(run), want/8+1)]...)
		}
		return true
	}); err != nil {
		return nil, 0, err
	}
	table, packed := m.builder.Finish(primer)
	t, saved := &Table{Name{Hash: xxh3.Hash(packed), Size: len(packed), Maker: maker}, packed, table}, 0
	trials := samples[1:]
	for _, b := range trials {
		if stored := len(b.Body); b.Span.Len() >= least {
			if err := t.Recode(&b); err != nil {
				return nil, 0, err
			}
			saved += (stored - len(b.Body)) * m.records / b.Span.Len() / len(trials)
		}
	}
	// The trials are few, and the link idles for some round trips.
	if saved < t.Size*5/4 {
		return nil, 0, fmt.Errorf("%w: about %d bytes, for its own %d", ErrNoGain, saved, t.Size)
	}
	return t, t.Size * m.records / saved, nil
}
