package record

import (
	"encoding/binary"
	"math"
	"time"
)

// An Extra.Ruling is a byte for its format and then the ids that it names, 16
// bytes each. In format 2, four bytes come between: for how many seconds the
// ruling lasts, big-endian, or zero for no end. Format 3 has two more: the version of the treaty under which it was made.
const (
	plainRuling = 1
	timedRuling = 2
	datedRuling = 3
)

// RulingBoot is the boot of the rulings that a store numbers for their author.
const RulingBoot = "rulings"

// AcknowledgementBoot is that of officers' acknowledgements, which only a store may write.
const AcknowledgementBoot = "entente:acknowledgements"

// MaxLasts is the latest end that a ruling can state.
const MaxLasts = 10 * 365 * 24 * time.Hour

// NewRuling returns, in format 1, the Extra.Ruling of a ruling that weighed these inputs.
func NewRuling(weighed []ID) string { return appendIDs([]byte{plainRuling}, weighed) }

// NewTimedRuling is NewRuling in format 2, in which a ruling replaces only the
// rulings among the inputs that it weighed. If lasts is not zero, the ruling
// states an end: that long after its own stamp, rounded up to a second.
func NewTimedRuling(weighed []ID, lasts time.Duration) string {
	return NewRulingUnder(0, weighed, lasts)
}

// NewRulingUnder is NewTimedRuling for a ruling that also states the version of the treaty in force, unless that is zero.
func NewRulingUnder(treaty int, weighed []ID, lasts time.Duration) string {
	seconds := (min(max(lasts, 0), MaxLasts) + time.Second - 1) / time.Second
	header := binary.BigEndian.AppendUint32([]byte{timedRuling}, uint32(seconds))
	if treaty > 0 {
		header[0] = datedRuling
		header = binary.BigEndian.AppendUint16(header, uint16(min(treaty, math.MaxUint16)))
	}
	return appendIDs(header, weighed)
}

// RulingHeader returns how many bytes come before the ids in a format of Extra.Ruling, or zero if there is no such format.
func RulingHeader(format byte) int {
	if format > datedRuling {
		return 0
	}
	return [...]int{plainRuling: 1, timedRuling: 5, datedRuling: 7}[format]
}

func appendIDs(b []byte, ids []ID) string {
	for _, id := range ids {
		b = append(b, id[:]...)
	}
	return string(b)
}

// Weighed returns the inputs that an Extra.Ruling names, or false if it is unreadable.
func Weighed(ruling string) ([]ID, bool) {
	const size = len(ID{})
	header := len(ruling) % size
	if header == 0 || header != RulingHeader(ruling[0]) {
		return nil, false
	}
	ids := make([]ID, len(ruling)/size)
	for i := range ids {
		copy(ids[i][:], ruling[header+i*size:])
	}
	return ids, true
}

// Lasts returns how long after its stamp a readable Extra.Ruling ends, or zero
// if it states no end. timed is false in format 1, which cannot state one.
func Lasts(ruling string) (lasts time.Duration, timed bool) {
	if ruling[0] == plainRuling {
		return 0, false
	}
	return time.Duration(binary.BigEndian.Uint32([]byte(ruling[1:5]))) * time.Second, true
}

// MadeUnder returns the version of the treaty that a readable Extra.Ruling states, or zero.
func MadeUnder(ruling string) int {
	if ruling[0] != datedRuling {
		return 0
	}
	return int(binary.BigEndian.Uint16([]byte(ruling[5:7])))
}
