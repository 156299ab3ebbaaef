package run

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"example.org/entente/internal/model/record"
)

// Extreme records make nearly every group wide. These have each field at a width of its own.
func TestAGroupOfAnyWidthsIsReadBack(t *testing.T) {
	rng, d := rand.New(rand.NewPCG(2, 2)), NewDir(nil, 1<<20)
	var b Builder
	var want []Entry
	var label uint64
	for thing := range 3000 {
		field := func(most int) func() int64 {
			width := rng.IntN(most + 1)
			return func() int64 { return int64(rng.Uint64()) >> (64 - width) }
		}
		seq, latest, width, reading, mantissa := field(50), field(32), field(32), field(60), field(24)
		e := Entry{Key: Key{Thing: fmt.Sprintf("%04d", thing), Fact: true}, Label: labelOf(record.Sum{Lo: rng.Uint64()}), Sightings: []Sighting{}}
		for range 1 + rng.IntN(20) {
			var c Claim
			c.Teller, c.Seq = record.Intern("norvale", fmt.Sprint("source-", rng.IntN(600)), "b", "roads", "crew"), uint64(max(seq(), 0))
			c.Value, c.Confidence = pickOf(rng, record.TextValue("open"), record.NumberValue(mantissa(), -1)), pickOf[uint8](rng, 0, 100)
			c.Stamp, c.Reading = record.Stamp{Era: 1, Latest: int32(latest())}, pickOf(rng, record.NoReading, reading(), reading()/1000*1000)
			c.Stamp.Earliest = pickOf(rng, record.NoEarliest, c.Stamp.Latest-int32(max(width(), 0)))
			e.Claims = append(e.Claims, c)
		}
		b.Put(&e)
		want, label = append(want, e), label+e.Label
	}
	r := b.Finish(d)
	if got, err := entriesOf(r); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %d entries that differ from the %d written: %v", len(got), len(want), err)
	}
	if got, err := r.Label(); err != nil || got != label {
		t.Errorf("the run's label is %x, want %x: %v", got, label, err)
	}
}
