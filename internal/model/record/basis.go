package record

import (
	"strconv"
	"strings"
)

// A Basis is what an outside feed's list had, where it gave a bulletin.
// The name tells it, since a summary keeps no seq: by as many zeros before the number of its correction.
// Releases that know of no basis read the same edition.
type Basis uint8

// The bases.
const (
	Stated Basis = iota // a value in a cell
	Unread              // a cell that is blank, or that the treaty cannot read
	NoRow               // nothing: the thing has left the list
)

// NameOn returns the name of the edition's bulletin that has a basis.
func (e Edition) NameOn(b Basis) string {
	if b == Stated {
		return e.Name()
	}
	return Edition{Series: e.Series, Stated: e.Stated}.Name() + "-" + strings.Repeat("0", int(b)) + strconv.FormatUint(uint64(e.Correction), 10)
}

// BasisOf returns that of a bulletin which names an edition of a feed.
func BasisOf(bulletin string) Basis {
	_, number, _ := strings.Cut(bulletin[len(SeriesOf(bulletin)):], "-")
	if zeros := len(number) - max(1, len(strings.TrimLeft(number, "0"))); zeros == int(Unread) || zeros == int(NoRow) {
		return Basis(zeros)
	}
	return Stated
}
