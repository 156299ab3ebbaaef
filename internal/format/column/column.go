// Package column packs a sorted set of records into the body of a block, and
// unpacks it. internal/format/column/FORMAT.md defines the bytes.
//
// A body predicts each field from what came before it, and stores the errors.
// Predictions use wrapping integer arithmetic, so a bad one costs space and
// never exactness.
package column

import (
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/model/record"
)

// The limits of one body.
const (
	MaxRecords = 1 << 18
	MaxPlain   = 64 << 20 // the most that the Sizes of its records may add up to
)

// The first byte of a body.
const (
	formatRows    = 1
	formatColumns = 2
)

// fewRecords is the count below which a body is plain rows.
const fewRecords = 64

// fixedSize is what a record counts toward MaxPlain besides its strings.
const fixedSize = 96

// ErrMalformed means that bytes are not a body. They are damaged, or of a later format.
var ErrMalformed = errors.New("malformed block body")

// Size is what a record counts toward MaxPlain: the bytes of all its strings,
// shared or not, and 96 for the rest. No row of it is longer.
func Size(r *record.Record) int {
	n := fixedSize + len(r.Thing) + len(r.Attribute) + len(r.Value.Text) + r.Teller.Size
	if r.Extra != nil {
		for _, field := range r.Extra.Fields() {
			n += len(*field)
		}
	}
	if r.IsSalted() {
		n += len(r.Extra.Salt)
	}
	return n
}

// Bulky reports whether so many records, whose Sizes add up to plain, are too large to
// gather more with. Ordinary records never are, since their number is limit enough.
func Bulky(records, plain int) bool {
	const ordinary, leeway = 1 << 10, 4 << 20
	return plain > leeway+ordinary*records
}

// Fit returns how many records from the front of a slice fit in one body.
// Whether a whole set fits does not depend on its order.
func Fit(records []record.Record) int {
	plain := 0
	for i := range records {
		if plain += Size(&records[i]); plain > MaxPlain || i == MaxRecords {
			return i
		}
	}
	return len(records)
}

// Encode packs records of one network, exact duplicates included. It panics
// unless they are sorted by record.Compare and all Fit, because no reader would
// accept the result.
func Encode(sorted []record.Record) []byte {
	if Fit(sorted) < len(sorted) || !inOrder(sorted) {
		panic("column: records to encode are too many or out of order")
	}
	if len(sorted) < fewRecords {
		return record.AppendRows([]byte{formatRows}, sorted)
	}
	return encodeColumns(sorted)
}

// Draft is Encode for a body that will soon be packed again. It is rows, which take about three
// times the room of a small body's columns, and a tenth of the time.
func Draft(sorted []record.Record) []byte {
	const usualRow = 64
	return record.AppendRows(append(make([]byte, 0, 1+usualRow*len(sorted)), formatRows), sorted)
}

// IsDraft reports whether Encode would pack a body of n records better.
func IsDraft(body []byte, n int) bool {
	return n >= fewRecords && len(body) > 0 && body[0] == formatRows
}

// Records returns all that Decode would yield.
func Records(room record.Room, network string, body []byte, n int) ([]record.Record, error) {
	f := new(Feed).open(room, network, body, n)
	if f.decoder == nil {
		return f.rest, f.err
	}
	all := room(n)[:0]
	err := Merge([]*Feed{f}, func(p *Part) bool { all = append(all, p.Records...); return true })
	return all, err
}

func inOrder(records []record.Record) bool {
	for i := 1; i < len(records); i++ {
		if record.Compare(&records[i-1], &records[i]) > 0 {
			return false
		}
	}
	return true
}

// Decode yields each thing's records, in order, in a buffer that it reuses.
// Strings and Extras outlive the call but share large buffers, so clone any
// that is kept for long. If yield returns false, Decode stops and returns nil.
//
// On any input, Decode yields exactly n sorted records that Fit and whose values
// are canonical, or returns an error. The error may come after some yields.
func Decode(network string, body []byte, n int, yield func(run []record.Record) bool) error {
	return decode(network, body, n, selection{}, nil, yield)
}

// Select is Decode for some things, given in order. It unpacks only the pages that hold them.
func Select(network string, body []byte, n int, things []string, yield func(run []record.Record) bool) error {
	if len(things) == 0 {
		return nil
	}
	return selection{things: things}.decode(network, body, n, yield)
}

// SelectInParts is Select for one thing, whose records may come in several runs. A thing that fills a body would otherwise take 30 MB.
func SelectInParts(network string, body []byte, n int, thing string, yield func(run []record.Record) bool) error {
	return selection{things: []string{thing}, inParts: true}.decode(network, body, n, yield)
}

func (s selection) decode(network string, body []byte, n int, yield func([]record.Record) bool) error {
	return decode(network, body, n, s, nil, func(run []record.Record) bool {
		if s.has(run[0].Thing) {
			return yield(run)
		}
		return true
	})
}

// Resume is Decode for a reader that has reached some things already, and needs none that
// sort before those. It may yield a few of them, from the page at which it starts.
func Resume(network string, body []byte, n int, reached func(thing string) bool, yield func(run []record.Record) bool) error {
	return decode(network, body, n, selection{}, reached, yield)
}

type selection struct {
	things  []string // in order, or nil for all
	inParts bool
}

func (s selection) has(thing string) bool {
	_, ok := slices.BinarySearch(s.things, thing)
	return ok || s.things == nil
}

// decode may skip things that are not selected.
func decode(network string, body []byte, n int, only selection, reached func(string) bool, yield func([]record.Record) bool) error {
	if err := checkBody(body, n); err != nil {
		return err
	}
	if body[0] == formatColumns {
		return decodeColumns(network, body[1:], n, only, reached, yield)
	} else if only.things != nil && n >= fewRecords {
		return selectRows(network, body[1:], only.things, yield)
	}
	var scratch record.Scratch
	defer scratch.Release()
	records, err := readRows(scratch.Take, network, body[1:], n)
	for len(records) > 0 {
		run := leadingThing(records)
		if records = records[len(run):]; !yield(run) {
			break
		}
	}
	return err
}

// selectRows passes over the rows of other things, and stops after the last that is wanted. Strings stay parts of the rows.
func selectRows(network string, rows []byte, things []string, yield func([]record.Record) bool) error {
	var run []record.Record
	var r record.Record
	for in := record.NewRowReader(network, rows); in.More() && len(things) > 0; {
		if !in.Pass(&r) {
			return fmt.Errorf("%w: %w", ErrMalformed, record.ErrBadRow)
		}
		for len(things) > 0 && things[0] < r.Thing {
			if len(run) > 0 && !yield(run) {
				return nil
			}
			things, run = things[1:], run[:0]
		}
		if len(things) > 0 && things[0] == r.Thing {
			if !in.Name(&r) {
				return fmt.Errorf("%w: %w", ErrMalformed, record.ErrBadRow)
			}
			run = append(run, r)
		}
	}
	if len(run) > 0 {
		yield(run)
	}
	return nil
}

func checkBody(body []byte, n int) error {
	switch {
	case len(body) == 0:
		return fmt.Errorf("%w: empty", ErrMalformed)
	case n < 0 || n > MaxRecords:
		return fmt.Errorf("%w: %d records, and the limit is %d", ErrMalformed, n, MaxRecords)
	case body[0] != formatRows && body[0] != formatColumns:
		return fmt.Errorf("%w: format %d is unknown to this version", ErrMalformed, body[0])
	}
	return nil
}

func readRows(room record.Room, network string, rows []byte, n int) ([]record.Record, error) {
	if len(rows) > MaxPlain {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, errTooLarge)
	}
	records, err := record.ReadRowsInto(room, network, rows, n)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	case Fit(records) < n:
		return nil, fmt.Errorf("%w: %w", ErrMalformed, errTooLarge)
	case !inOrder(records):
		return nil, fmt.Errorf("%w: %w", ErrMalformed, errOrder)
	}
	return records, nil
}

// leadingThing returns the records at the front that are about the same thing.
func leadingThing(records []record.Record) []record.Record {
	n := 1
	for n < len(records) && records[n].Thing == records[0].Thing {
		n++
	}
	return records[:n]
}
