// Package column packs a sorted set of records into the body of a block, and
// unpacks it. docs/formats/block-body.md defines the bytes.
package column

import (
	"errors"

	"entente/internal/record"
)

// The limits of one body.
const (
	MaxRecords = 1 << 18
	MaxPlain   = 64 << 20 // the most that the Sizes of its records may add up to
)

const formatRows = 1

// ErrMalformed means that bytes are not a body. They are damaged, or of a later format.
var ErrMalformed = errors.New("malformed block body")

// Size is what a record counts toward MaxPlain: the bytes of all its strings,
// shared or not, and 96 for the rest. No row of it is longer.
func Size(r *record.Record) int {
	t := r.Teller
	n := 96 + len(r.Thing) + len(r.Attribute) + len(r.Value.Text) + len(t.Source) + len(t.Boot) + len(t.Authority) + len(t.Level)
	if r.Extra != nil {
		for _, field := range r.Extra.Fields() {
			n += len(*field)
		}
	}
	return n
}

// Fit returns how many records from the front of a slice fit in one body.
// Neither limit depends on the order of the records.
func Fit(records []record.Record) int {
	plain := 0
	for i := range records {
		if plain += Size(&records[i]); plain > MaxPlain || i == MaxRecords {
			return i
		}
	}
	return len(records)
}

// Encode packs records of one network that are sorted by record.Compare and all Fit.
func Encode(sorted []record.Record) []byte {
	return record.AppendRows([]byte{formatRows}, sorted)
}

// Decode yields each thing's records, in order, in a buffer that it reuses.
func Decode(network string, body []byte, n int, yield func(run []record.Record) bool) error {
	if len(body) == 0 || body[0] != formatRows || n > MaxRecords {
		return ErrMalformed
	}
	records, err := record.ReadRows(network, body[1:], n)
	if err != nil || Fit(records) < n {
		return ErrMalformed
	}
	for start, i := 0, 1; i <= n; i++ {
		if i == n || records[i].Thing != records[start].Thing {
			if !yield(records[start:i]) {
				break
			}
			start = i
		}
	}
	return nil
}

// Find returns one thing's records.
func Find(network string, body []byte, n int, thing string) ([]record.Record, error) {
	var found []record.Record
	err := Decode(network, body, n, func(run []record.Record) bool {
		if run[0].Thing == thing {
			found = append(found, run...)
		}
		return run[0].Thing < thing
	})
	return found, err
}
