package summary

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A Patch changes a row that the importer holds. Its places count entries, and no answers.
type Patch struct {
	Base    uint32 // the Hash of that row
	Dropped []int  // places in that row, rising
	Added   []int  // the place in the new row of each entry that it adds, rising; any others are answers
}

// ErrNoBase means that a patch was made for another row than the one held. Fetch the summary again.
var ErrNoBase = errors.New("a patch does not fit the row that is held")

// Hash stands for a row's entries, apart from their ids, which depend on what has been asked.
// It guards against mistakes only: whoever sends a patch could as well send another row.
func Hash(entries []verdict.Entry) uint32 { return uint32(digest(entries, false)) }

// Label stands for all of a row, with its ids and answers.
func Label(entries []verdict.Entry) uint64 { return digest(entries, true) }

func digest(entries []verdict.Entry, asked bool) (sum uint64) {
	var buf [256]byte
	for i := range entries {
		if e := &entries[i]; asked {
			sum = xxh3.HashSeed(append(appendEntry(buf[:0], e), e.ID[:]...), sum)
		} else if !e.Marks.IsAnswer() {
			sum = xxh3.HashSeed(appendEntry(buf[:0], e), sum)
		}
	}
	return sum
}

// appendEntry spells all that crosses of an entry but its id.
func appendEntry(b []byte, e *verdict.Entry) []byte {
	t := e.Teller
	for _, text := range [...]string{t.Source, t.WitnessName, t.Authority, t.Level, e.Value.Text, e.Ref} {
		b = append(binary.AppendUvarint(b, uint64(len(text))), text...)
	}
	for _, n := range [...]int64{int64(e.Stamp.Era), int64(e.Stamp.Earliest), int64(e.Stamp.Latest), e.Value.Mant, int64(e.Value.Exp)} {
		b = binary.AppendVarint(b, n)
	}
	if e.Until != 0 {
		b = binary.BigEndian.AppendUint32(b, uint32(e.Until))
	}
	return append(b, byte(e.Value.Kind), e.Confidence, byte(e.Lineage), byte(e.Marks))
}

// Apply returns the entries of the fact, given those held before. A patch keeps the names that
// have been answered, since each entry that it adds has its id. It drops answers on originals.
func (r *Row) Apply(held []verdict.Entry) ([]verdict.Entry, error) {
	if r.Patch == nil {
		return r.Entries, nil
	}
	if Hash(held) != r.Patch.Base {
		return nil, ErrNoBase
	}
	var row, answers []verdict.Entry
	dropped, added, fresh := r.Patch.Dropped, r.Patch.Added, r.Entries
	add := func() {
		for len(added) > 0 && added[0] == len(row) {
			row, added, fresh = append(row, fresh[0]), added[1:], fresh[1:]
		}
	}
	for at, e := range held {
		switch {
		case e.Marks.IsAnswer():
			answers = append(answers, e)
		case len(dropped) > 0 && dropped[0] == at:
			dropped = dropped[1:]
		default:
			add()
			row = append(row, e)
		}
	}
	if add(); len(dropped)+len(added) > 0 || len(row) == 0 || row[0].Marks.IsToken() {
		return nil, ErrNoBase
	}
	if len(fresh) > 0 {
		return append(row, fresh...), nil
	}
	for _, e := range answers {
		if e.Marks.AnswersNames() {
			row = append(row, e)
		}
	}
	return row, nil
}

// A Draft is a row as its origin knows it, with the id of every entry.
type Draft struct {
	entries []verdict.Entry
	named   []bool // those whose ids the row has
}

// DraftOf returns the draft of a row. idOf is that of the claims that it was made from.
func DraftOf(r verdict.Row, idOf func(i int) record.ID) Draft {
	d := Draft{slices.Clone(r.Entries), make([]bool, len(r.Entries))}
	for k, i := range r.RuledAs {
		d.entries[k].ID, d.named[k] = idOf(int(i)), r.Entries[k].ID != record.ID{}
	}
	return d
}

// Diff returns the patch from a row that was asked nothing to another. One that changes no entry still says
// that the origin has more claims, and so that an original which it lacked must be asked for again.
// An entry that needs an id, and may have crossed without one, is dropped and added again.
func Diff(attribute string, before, after Draft) Row {
	r := Row{Attribute: attribute, Patch: &Patch{Base: Hash(before.entries)}}
	was := make(map[verdict.Entry]int, len(before.entries))
	for at, e := range before.entries {
		was[e] = at
	}
	next := 0
	dropUpTo := func(end int) {
		for ; next < end; next++ {
			r.Patch.Dropped = append(r.Patch.Dropped, next)
		}
	}
	for at, e := range after.entries {
		if old, held := was[e]; held && old >= next && (before.named[old] || !after.named[at]) {
			dropUpTo(old)
			next++
		} else if r.Entries = append(r.Entries, e); !e.Marks.IsAnswer() {
			r.Patch.Added = append(r.Patch.Added, at)
		}
	}
	dropUpTo(len(before.entries))
	return r
}
