package column

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
)

// checkAnyBytes tests what Decode and Find promise about every input.
func checkAnyBytes(t *testing.T, body []byte, n int) {
	t.Helper()
	checkFeed(t, body, n)
	records, err := decodeAll(body, n)
	if Fit(records) < len(records) || len(records) > max(n, 0) || !inOrder(records) {
		t.Fatalf("yielded %d records that are too many or out of order", len(records))
	}
	if _, err := record.ReadRows(network, record.AppendRows(nil, records), len(records)); err != nil {
		t.Fatalf("yielded records that rows cannot hold: %v", err)
	}
	thing := "road/1"
	if len(records) > 0 {
		thing = records[len(records)/2].Thing
	}
	found, findErr := find(network, body, n, thing)
	if err != nil {
		if !errors.Is(err, ErrMalformed) {
			t.Fatalf("error %v is not ErrMalformed", err)
		}
		return
	}
	if len(records) != n || findErr != nil {
		t.Fatalf("decoded %d records of %d, and Find gave %v", len(records), n, findErr)
	}
	roundTrip(t, records)
	mustEqual(t, found, slices.DeleteFunc(records, func(r record.Record) bool { return r.Thing != thing }))
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(24) {
		n := [...]int{3, 20, fewRecords, 300}[seed%4]
		f.Add(Encode(awkward(seed, n)), n)
		f.Add(encodeColumns(awkward(seed, 1+n/10)), 1+n/10) // too short for entropy coding to hide the tokens
	}
	f.Fuzz(checkAnyBytes)
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(1), uint16(100))
	f.Fuzz(func(t *testing.T, seed uint64, n uint16) { roundTrip(t, awkward(seed, int(n%3000))) })
}

func TestDamagedBodiesKeepThePromises(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for seed := range uint64(60) {
		n := [...]int{5, 30, 400}[seed%3]
		good := encodeColumns(awkward(seed, n))
		for range 150 {
			body := slices.Clone(good)
			body[r.IntN(len(body))] ^= 1 << r.IntN(8)
			checkAnyBytes(t, body, n)
		}
	}
}

func TestWrongLengthsAreRefused(t *testing.T) {
	for _, n := range []int{10, 100} {
		body := Encode(awkward(2, n))
		refuse := func(what string, body []byte, n int) {
			if _, err := decodeAll(body, n); !errors.Is(err, ErrMalformed) {
				t.Fatalf("%s (%d bytes, %d records): %v", what, len(body), n, err)
			}
		}
		for cut := range body {
			refuse("cut short", body[:cut], n)
		}
		refuse("a byte added", append(slices.Clone(body), 0), n)
		for _, wrong := range []int{-1, 0, n - 1, n + 1, MaxRecords, MaxRecords + 1} {
			refuse("wrong count", body, wrong)
		}
	}
}

func TestLaterFormatIsNamed(t *testing.T) {
	if _, err := decodeAll([]byte{3, 0, 0}, 1); err == nil || !strings.Contains(err.Error(), "format 3 is unknown") {
		t.Errorf("got %v", err)
	}
}

// Each bomb is a few kilobytes that stand for a gigabyte or more.
func TestExpansionBombsAreRefusedCheaply(t *testing.T) {
	const n = 2000
	long := strings.Repeat("x", 1<<19)
	bomb := func(change func(r *record.Record, i int)) []byte {
		records := make([]record.Record, n)
		for i := range records {
			records[i] = record.Record{Teller: record.Intern(network, "s", "b", "a", "l"), Seq: uint64(i)}
			change(&records[i], i)
		}
		return encodeColumns(records)
	}
	// head returns a body whose head says that a stream is one byte, repeated.
	head := func(length uint64) []byte {
		section := append(binary.AppendUvarint([]byte{1, 0, 0}, length<<packBits|packRepeat), 0)
		return append([]byte{formatColumns, byte(len(section))}, section...)
	}
	sources := newSurvey(awkward(0, 1))
	sources.pages[0].records = n
	sources.sessions, sources.tellers = make([]session, n), make([]tellerNames, n)
	for i := range n {
		sources.sessions[i] = session{standing: int32(i), standings: 1}
		sources.tellers[i].source = long[:len(long)-n+i]
	}
	var w writer
	sources.writeHead(&w)

	longTeller := record.Intern(network, "s", "b", long, "l")
	for name, body := range map[string][]byte{
		"thing":            bomb(func(r *record.Record, _ int) { r.Thing = long }),
		"shared prefixes":  bomb(func(r *record.Record, i int) { r.Thing = long[:len(long)-n+i] }),
		"attribute":        bomb(func(r *record.Record, _ int) { r.Attribute = long }),
		"teller":           bomb(func(r *record.Record, _ int) { r.Teller = longTeller }),
		"word":             bomb(func(r *record.Record, _ int) { r.Value.Text = long }),
		"names of sources": w.flush([]byte{formatColumns}, headStreams),
		"stream":           head(1 << 40),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		records, err := decodeAll(body, n)
		runtime.ReadMemStats(&after)
		if !errors.Is(err, errTooLarge) || Fit(records) < len(records) {
			t.Errorf("%s: %d records and error %v", name, len(records), err)
		}
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 2*MaxPlain {
			t.Errorf("%s: a body of %d bytes allocated %d", name, len(body), allocated)
		}
	}
}
