package gist

import (
	"bytes"
	"encoding/binary"
	"errors"

	"entente/internal/record"
	"entente/internal/spare"
	"entente/internal/storage/run"
)

// A Gist is the tally of a block and the Runs of its things. It passes only
// between the stores of one network, and is never stored.
type Gist struct {
	_       struct{} `cbor:",toarray"`
	Version int
	Tally   Tally

	Tellers []byte // see record.ReadTellers

	// Runs has, for each thing, its number of chains. Each chain is then the
	// number of its teller, how far back it begins, and its end as a row that names no teller.
	Runs []byte

	// Claims is the block's run for the picture, unless the block is small.
	Claims  []byte
	Adopted bool `cbor:"-"` // another replica made it
}

// version rises with any change to the format, to record.Sum or to what a chain is.
const version = 3

// Usable reports whether there is a gist, and this program would have made the same.
func (g *Gist) Usable() bool { return g != nil && g.Version == version }

// Size returns the bytes that it takes to send.
func (g *Gist) Size() int { return len(g.Tellers) + len(g.Runs) }

// A Writer makes one Gist.
type Writer struct {
	reducer Reducer
	claims  run.Builder
	runs    []byte
	last    record.Record
	tellers []*record.Teller
	numbers []uint32 // by a teller's Index: one more than its number, or 0
}

var writers spare.List[Writer]

// NewWriter returns an empty Writer.
func NewWriter(rivals Rivals) *Writer {
	w := writers.Take()
	w.reducer.Rivals = rivals
	return w
}

// Add takes the next thing's records, in canonical order.
func (w *Writer) Add(records []record.Record) {
	w.claims.Add(records)
	run := w.reducer.Reduce(records)
	runs, prev := binary.AppendUvarint(w.runs, uint64(len(run.Ends))), &w.last
	for i := range run.Ends {
		r := &run.Ends[i]
		prev.Teller = r.Teller
		runs = binary.AppendUvarint(binary.AppendUvarint(runs, uint64(w.number(r.Teller))), r.Seq-run.Firsts[i])
		runs, prev = record.AppendRow(runs, prev, r), r
	}
	w.runs, w.last = runs, *prev
}

func (w *Writer) number(t *record.Teller) uint32 {
	if int(t.Index) >= len(w.numbers) {
		w.numbers = append(w.numbers, make([]uint32, int(t.Index)+1-len(w.numbers))...)
	}
	if w.numbers[t.Index] == 0 {
		w.tellers = append(w.tellers, t)
		w.numbers[t.Index] = uint32(len(w.tellers))
	}
	return w.numbers[t.Index] - 1
}

// Close returns the gist. The Writer must not be used again.
func (w *Writer) Close() *Gist {
	g := &Gist{Version: version, Tally: w.reducer.Tally, Tellers: record.SpellTellers(w.tellers), Runs: bytes.Clone(w.runs)}
	const worthARun = 1024
	if claims := w.claims.Close(); g.Tally.Count >= worthARun {
		g.Claims = claims
	}
	for _, t := range w.tellers {
		w.numbers[t.Index] = 0
	}
	w.reducer.Tally, w.reducer.Rivals, w.runs, w.last, w.tellers = Tally{}, nil, w.runs[:0], record.Record{}, w.tellers[:0]
	writers.GiveBack(w)
	return g
}

var errMalformed = errors.New("malformed gist")

// Each yields the runs of a gist of one network's records, in a buffer that it
// reuses. Their strings are parts of g.Runs, which must never change.
func (g *Gist) Each(network string, yield func(Run)) error {
	var run Run
	var r record.Record
	tellers, err := record.ReadTellers(nil, network, g.Tellers)
	if err != nil {
		return err
	}
	for rows := record.NewRowReader(network, g.Runs); rows.More(); yield(run) {
		run.reset()
		for range max(rows.Number(), 1) {
			number, back := rows.Number(), rows.Number()
			if number >= uint64(len(tellers)) {
				return errMalformed
			}
			if r.Teller = tellers[number]; !rows.Next(&r) || back > r.Seq {
				return errMalformed
			}
			run.Ends, run.Firsts = append(run.Ends, r), append(run.Firsts, r.Seq-back)
		}
	}
	return nil
}
