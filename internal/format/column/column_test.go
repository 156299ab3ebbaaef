package column

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
)

const network = "norvale"

func decodeAll(body []byte, n int) ([]record.Record, error) {
	var all []record.Record
	err := Decode(network, body, n, func(run []record.Record) bool {
		if len(leadingThing(run)) != len(run) || len(all) > 0 && all[len(all)-1].Thing >= run[0].Thing {
			panic("a yield is not the whole of the next thing")
		}
		all = append(all, run...)
		return true
	})
	return all, err
}

func mustEqual(t *testing.T, got, want []record.Record) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("got %d records, want %d", len(got), len(want))
	}
	for i := range want {
		if got[i] != want[i] && (got[i].Teller != want[i].Teller || !reflect.DeepEqual(got[i], want[i])) {
			t.Fatalf("record %d:\n got %+v\nwant %+v", i, got[i], want[i])
		}
	}
}

func roundTrip(t *testing.T, records []record.Record) []byte {
	t.Helper()
	body := Encode(records)
	got, err := decodeAll(body, len(records))
	if err != nil {
		t.Fatal(err)
	}
	mustEqual(t, got, records)
	return body
}

func sorted(records []record.Record) []record.Record {
	slices.SortFunc(records, func(a, b record.Record) int { return record.Compare(&a, &b) })
	return records
}

// A chooser draws fields that are tame, wild, or at the edge of their type.
type chooser struct {
	*rand.Rand
	wild int // one draw in this many is not tame
}

func pick[T any](c chooser, options ...T) T { return options[c.IntN(len(options))] }

func (c chooser) number(tame int64) int64 {
	if c.IntN(c.wild) > 0 {
		return tame
	}
	return pick(c, 0, 1, -1, math.MinInt64, math.MaxInt64, math.MinInt32, math.MaxInt32, int64(c.Uint64())>>c.IntN(64))
}

func (c chooser) name(prefix string, n int) string {
	if c.IntN(c.wild) > 0 {
		return fmt.Sprint(prefix, c.IntN(n))
	}
	return pick(c, "", "\x00", "\xff\xfe", "é", prefix, strings.Repeat(prefix, 60))
}

func (c chooser) value(numeric bool) record.Value {
	if c.IntN(c.wild) > 0 {
		if numeric {
			return record.NumberValue(c.Int64N(2000)-100, -1)
		}
		return record.TextValue(c.name("state", 4))
	}
	mant := pick(c, 1, -1, 1e18-1, 1-1e18, 1e17+1, c.Int64N(1e17)>>c.IntN(57)*10+3)
	return pick(c, record.BoolValue(true), record.BoolValue(false), record.Value{Kind: record.Withdrawn},
		record.Value{Kind: 255, Text: c.name("later", 9)}, record.TextValue(""), record.NumberValue(0, 0),
		record.NumberValue(mant, pick[int16](c, -record.MaxExp, record.MaxExp, record.MaxExp-1, 0, -1, 17)))
}

// awkward returns n sorted records whose shape depends on the seed.
func awkward(seed uint64, n int) []record.Record {
	c := chooser{Rand: rand.New(rand.NewPCG(seed, 0))}
	c.wild = pick(c, 1, 3, 30, 1000)
	things, attributes, sources := pick(c, 1, 10, 3000), pick(c, 1, 2, 30), pick(c, 1, 5, 300)
	eras, standings := pick(c, 1, 3, 400), pick(c, 1, 1, 3)
	records := make([]record.Record, n)
	for i := range records {
		r := &records[i]
		if i > 0 && c.IntN(20) == 0 {
			*r = records[c.IntN(i)]
			r.Stamp.Latest += c.Int32N(2) // a retry, or an exact duplicate
			continue
		}
		r.Thing, r.Attribute = c.name("road/", things), c.name("a", attributes)
		r.Teller = record.Intern(network, c.name("s", sources), c.name("b", 2), "county", fmt.Sprint(c.IntN(standings)))
		r.Seq, r.Value = uint64(c.number(int64(i))), c.value(strings.HasSuffix(r.Attribute, "0"))
		r.ObservedAt = c.number(int64(1e15+i*1e6+c.IntN(1e6)) / unitMicros[r.Teller.Hash%7] * unitMicros[r.Teller.Hash%7])
		if r.Teller.Hash%5 == 0 {
			r.ObservedAt = record.NoReading
		}
		era := c.IntN(eras)
		r.Stamp = record.Stamp{
			Era:      record.Era(c.number(int64(era) << 40)),
			Earliest: int32(c.number(int64(4*i - 1000*era - c.IntN(9)))), Latest: int32(c.number(int64(4*i - 1000*era + 5))),
		}
		r.Confidence, r.HomeOnly = uint8(c.number(0)), c.number(0) != 0
		if c.IntN(5) == 0 {
			r.Extra = new(record.Extra)
			for range 1 + c.IntN(4) {
				*r.Extra.Fields()[c.IntN(record.ExtraFields)] = "x" + c.name("text", 50)
			}
		}
		if i%2 == 0 {
			*r = record.SaltKey{}.Salted(*r)
		}
	}
	return sorted(records)
}

func TestAwkwardRecordsRoundTrip(t *testing.T) {
	for seed := range uint64(400) {
		n := [...]int{0, 1, fewRecords - 1, fewRecords, 100, 300, 1000, contextRecords + 1}[seed%8]
		if seed%50 == 49 {
			n = 3 * pageRecords
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { roundTrip(t, awkward(seed, n)) })
	}
}

// The ceilings are a few percent over what the format takes, to catch a
// prediction that stops working: the round trip would not.
func TestStormsRoundTripAndStaySmall(t *testing.T) {
	ceilings := map[storm.Variant]float64{
		storm.Reference: 6.6, storm.UUID: 7.1, storm.Floats: 9, storm.Notes: 44, storm.Lopsided: 6.3, storm.Loud: 6.7, storm.Field: 8.6,
	}
	for _, v := range storm.Variants {
		t.Run(string(v), func(t *testing.T) {
			records := smallStorm(v)
			if size := float64(len(roundTrip(t, records))) / float64(len(records)); size > ceilings[v] {
				t.Errorf("%.2f bytes a record, want at most %.2f", size, ceilings[v])
			}
		})
	}
}

func smallStorm(v storm.Variant) (records []record.Record) {
	stamper(v, 1000, 2000, 60_000).Records(func(string) bool { return true }, func(r record.Record) { records = append(records, r) })
	return sorted(records)
}

func TestIrregularSourcesCostLittle(t *testing.T) {
	plain := float64(len(Encode(smallStorm(storm.Reference))))
	for name, change := range map[string]func(r *record.Record){
		"a second era": func(r *record.Record) {
			if r.Stamp.Latest > 300_000 {
				r.Stamp = record.Stamp{Era: 9, Earliest: r.Stamp.Earliest - 299_000, Latest: r.Stamp.Latest - 299_000}
			}
		},
		"some sources without clocks": func(r *record.Record) {
			if r.Teller.Hash%4 == 0 {
				r.ObservedAt = record.NoReading
			}
		},
		"some reports without readings": func(r *record.Record) {
			if r.Seq%50 == 0 {
				r.ObservedAt = record.NoReading
			}
		},
		"some stamps unbounded": func(r *record.Record) {
			if r.Seq%10 == 0 {
				r.Stamp.Earliest = record.NoEarliest
			}
		},
		"some clocks in microseconds, and from 1970": func(r *record.Record) {
			if r.Teller.Hash%50 == 0 {
				r.ObservedAt += int64(r.Seq%1000) - storm.Start*1000
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			records := smallStorm(storm.Reference)
			for i := range records {
				change(&records[i])
			}
			if ratio := float64(len(roundTrip(t, records))) / plain; ratio > 1.04 {
				t.Errorf("%.3f times the bytes of the reference storm", ratio)
			}
		})
	}
}

func TestRegularSensorsAreNearlyFree(t *testing.T) {
	var records []record.Record
	for sensor := range 100 {
		teller := record.Intern(network, fmt.Sprint("gauge-", sensor), "1", "county", "sensor")
		for i := range int64(500) {
			records = append(records, record.Record{
				Thing: fmt.Sprint("river/", sensor), Attribute: "depth", Teller: teller, Seq: uint64(i), Value: record.NumberValue(4512+i/50, -2),
				ObservedAt: storm.Start*1000 + int64(sensor)*1e3 + i*60e6, Stamp: record.Stamp{Era: 1, Earliest: int32(i * 240), Latest: int32(i*240 + 3)},
			})
		}
	}
	if size := float64(len(roundTrip(t, sorted(records)))) / float64(len(records)); size > 0.25 {
		t.Errorf("%.2f bytes a record", size)
	}
}

func TestFindReturnsOneThing(t *testing.T) {
	for _, records := range [][]record.Record{smallStorm(storm.Reference), awkward(3, 20), nil} {
		body := Encode(records)
		things := []string{"", "road/", "\xff\xff"}
		for i := range records {
			if i%2000 == 0 || i == len(records)-1 {
				things = append(things, records[i].Thing, records[i].Thing+"!")
			}
		}
		if len(records) >= fewRecords {
			end := 0
			for _, p := range newSurvey(records).pages {
				end += p.records
				things = append(things, p.thing, records[end-1].Thing)
			}
		}
		for _, thing := range things {
			got, err := find(network, body, len(records), thing)
			if err != nil {
				t.Fatal(err)
			}
			mustEqual(t, got, slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.Thing != thing }))
		}
	}
}

func TestDecodeStopsWhenTold(t *testing.T) {
	for _, records := range [][]record.Record{smallStorm(storm.Reference), sample(smallStorm(storm.Reference), 20)} {
		calls := 0
		err := Decode(network, Encode(records), len(records), func([]record.Record) bool { calls++; return calls < 2 })
		if err != nil || calls != 2 {
			t.Errorf("%d calls and error %v, want 2 and none", calls, err)
		}
	}
}

func TestFullestBodiesRoundTrip(t *testing.T) {
	records := make([]record.Record, MaxRecords+1)
	for i := range records {
		records[i] = record.Record{Thing: "t", Attribute: fmt.Sprintf("%06d", i), Teller: record.Intern(network, fmt.Sprint(i%9000), "", "", "")}
	}
	if n := Fit(records); n != MaxRecords {
		t.Fatalf("%d small records fit", n)
	}
	roundTrip(t, records[:MaxRecords])

	records = records[:fewRecords]
	room := MaxPlain
	for i := range records {
		room -= Size(&records[i])
	}
	records[0].Extra = &record.Extra{Note: strings.Repeat("n", room)}
	roundTrip(t, records)
	records[1].Value.Text = "1"
	if _, err := decodeAll(encodeColumns(records), len(records)); Fit(records) != len(records)-1 || !errors.Is(err, errTooLarge) {
		t.Errorf("one byte too many: %d fit, and decoding gave %v", Fit(records), err)
	}
}

func TestSizeCoversARow(t *testing.T) {
	for seed := range uint64(20) {
		for _, r := range awkward(seed, 200) {
			if row := record.AppendRow(nil, nil, &r); len(row) > Size(&r) {
				t.Fatalf("a row of %d bytes has size %d: %+v", len(row), Size(&r), r)
			}
		}
	}
}

func TestEncodeRefusesDisorder(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("no panic")
		}
	}()
	records := awkward(1, 100)
	slices.Reverse(records)
	Encode(records)
}

// find returns one thing's records.
func find(network string, body []byte, n int, thing string) (found []record.Record, err error) {
	err = Select(network, body, n, []string{thing}, func(run []record.Record) bool {
		found = slices.Clone(run)
		return false
	})
	return found, err
}
