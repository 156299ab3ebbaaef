package record

import (
	"encoding/binary"
	"slices"
)

// AppendTellerNames appends a teller's names as a row spells them.
func AppendTellerNames(dst []byte, source, boot, authority, level string) []byte {
	return appendText(appendText(appendText(appendText(dst, source), boot), authority), level)
}

// SpellTellers appends one text: the names of tellers, one after another, as rows spell them.
func SpellTellers(dst []byte, tellers []*Teller) []byte {
	size := 0
	for _, t := range tellers {
		size += len(t.row)
	}
	dst = slices.Grow(binary.AppendUvarint(dst, uint64(size)), size)
	for _, t := range tellers {
		dst = append(dst, t.row...)
	}
	return dst
}

// ReadTellers is Intern for each teller that names spells, and appends them to dst.
func ReadTellers(dst []*Teller, network string, names []byte) ([]*Teller, error) {
	var batch [64]string
	for r := NewRowReader(network, names); r.More(); {
		rows := batch[:0]
		for r.More() && len(rows) < len(batch) {
			if rows = append(rows, r.teller()); r.bad {
				return dst, ErrBadRow
			}
		}
		dst = appendInterned(dst, network, rows)
	}
	return dst, nil
}

// appendInterned takes up to 64 rows. Finding a teller misses the cache three
// times in a row. Taking each step for all of them lets the misses overlap.
func appendInterned(dst []*Teller, network string, rows []string) []*Teller {
	var guesses [64]*names
	var tags [len(guesses)]uint32
	for i, row := range rows {
		tags[i] = tagOf(row)
	}
	slots := Current().byHash.Load().slots
	for i := range rows {
		guesses[i] = slots[tags[i]&uint32(len(slots)-1)].Load()
	}
	for i, row := range rows {
		if t := guesses[i]; t != nil && t.row[len(t.row)-1] != row[len(row)-1] {
			guesses[i] = nil
		}
	}
	from, missing := len(dst), false
	for i, row := range rows {
		if t := guesses[i]; t != nil && t.row == row && t.Network == network {
			dst = append(dst, t.teller)
		} else {
			dst = append(dst, Current().find(tags[i], network, row))
			missing = missing || dst[from+i] == nil
		}
	}
	if missing {
		tellers.mu.Lock()
		defer tellers.mu.Unlock()
		for i, row := range rows {
			if dst[from+i] == nil {
				dst[from+i] = intern(tags[i], network, row)
			}
		}
	}
	return dst
}
