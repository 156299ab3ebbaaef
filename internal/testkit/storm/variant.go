package storm

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/internal/model/record"
)

// A Variant names one departure from the reference workload. They exist so that
// no format or schedule is fitted to the reference alone.
type Variant string

// The variants.
const (
	Reference Variant = "reference"
	UUID      Variant = "uuid"     // a thing's name is its kind and a random UUID
	Floats    Variant = "floats"   // gauges report a float64 to its last digit
	Notes     Variant = "notes"    // one report in four has a note of 20 to 120 words
	Lopsided  Variant = "lopsided" // network 0 observes twenty times as much as any other
	Loud      Variant = "loud"     // source 0 sends an eighth of everything
	Field     Variant = "field"    // retries, reboots, outages and untidy reports, as from a real fleet
)

// Variants lists every variant, the reference first.
var Variants = []Variant{Reference, UUID, Floats, Notes, Lopsided, Loud, Field}

// UnmarshalText accepts the name of a variant.
func (v *Variant) UnmarshalText(text []byte) error {
	if !slices.Contains(Variants, Variant(text)) {
		return fmt.Errorf("unknown workload %.40q: want one of %v", text, Variants)
	}
	*v = Variant(text)
	return nil
}

// A Workload is one network's share of a storm under a variant. Its ThingName
// and Each take the place of those of its Config.
type Workload struct {
	Config
	Variant Variant
}

// With returns c under a variant. Lopsided changes Observations, and keeps the
// total of two networks.
func (c Config) With(v Variant) Workload {
	if v == Lopsided {
		small := 2 * c.Observations / 21
		if c.Network == 0 {
			c.Observations = 2*c.Observations - small
		} else {
			c.Observations = small
		}
	}
	return Workload{c, v}
}

// ThingName is the identifier that every network uses for a thing.
func (w Workload) ThingName(thing int) string {
	switch w.Variant {
	case UUID:
		return w.confine(w.uuidName(thing))
	case Field:
		return w.confine(w.fieldName(thing))
	}
	return w.confine(w.Config.ThingName(thing))
}

func (w Workload) uuidName(thing int) string {
	hi, lo := mix(w.Seed, 9, uint64(thing)), mix(w.Seed, 10, uint64(thing))
	return fmt.Sprintf("%s/%08x-%04x-4%03x-%04x-%012x", w.kindOf(thing).name,
		hi>>32, hi>>16&0xffff, hi&0xfff, 0x8000|lo>>48&0x3fff, lo&(1<<48-1))
}

// Value is what an observation reports.
func (w Workload) Value(o *Observation) record.Value {
	if !o.Numeric {
		return record.TextValue(o.Word)
	}
	if w.Variant != Floats && !w.oneIn(5, 13, o.Source) {
		return record.NumberValue(o.Tenths, -1)
	}
	reading := (float64(o.Tenths) + unit(mix(w.Seed, 11, uint64(w.Network), uint64(o.Source), o.Seq))) / 10
	v, err := record.ParseNumber(strconv.FormatFloat(reading, 'g', -1, 64))
	if err != nil {
		panic(err) // a finite float64 has at most 17 digits
	}
	return v
}

// Each yields the network's observations in true time order.
func (w Workload) Each(yield func(*Observation) bool) {
	r := rand.New(rand.NewPCG(mix(w.Seed, 12), uint64(w.Network)))
	seqs := make([]uint64, w.Sources)
	w.Config.Each(func(o *Observation) bool {
		switch w.Variant {
		case Notes:
			if r.IntN(4) == 0 {
				o.Note = longNote(r)
			}
		case Loud:
			if r.IntN(8) == 0 {
				o.Source, o.DeviceMS = 0, w.DeviceClock(0, o.TrueMS)
				o.UploadMS = w.coverage(0, o.TrueMS) + 20 + int64(r.ExpFloat64()*300)
			}
			seqs[o.Source]++
			o.Seq = seqs[o.Source]
		}
		return yield(o)
	})
}

// Share yields the observations of every count-th source from the first.
func (w Workload) Share(first, count int) iter.Seq[*Observation] {
	return func(yield func(*Observation) bool) {
		if w.Variant != Notes && w.Variant != Loud {
			w.eachOf(first, count, yield)
			return
		}
		w.Each(func(o *Observation) bool { return o.Source%count != first || yield(o) })
	}
}

func newRand(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// longNote mixes the storm's own words with numbers and with 20,000 made-up
// words whose frequencies fall off as those of a language do.
func longNote(r *rand.Rand) string {
	const consonants, vowels = "bcdfghklmnprstvw", "aeiou"
	var b strings.Builder
	for i := range 20 + r.IntN(101) {
		if i > 0 {
			b.WriteByte(' ')
		}
		switch p := r.IntN(20); {
		case p < 9:
			b.WriteString(words[r.IntN(len(words))])
		case p < 10:
			b.WriteString(strconv.Itoa(r.IntN(10000)))
		default:
			h := mix(13, uint64(skewed(r.Float64(), 20000, 0.95)))
			for range 1 + h>>62 {
				b.WriteByte(consonants[h%16])
				b.WriteByte(vowels[h>>4%5])
				h >>= 12
			}
		}
	}
	return b.String()
}
