package verdict

import (
	"cmp"
	"strings"

	"example.org/entente/internal/model/record"
)

// A confirmation is the listing of an outside feed that says only what the feed said before. Release 0.2.0
// makes them for as long as a warning lasts, so each supersedes the last, and the fact does not grow. Imports now send doubts.

// feed returns the series of a bulletin that is named as an outside feed's, or "".
func (c *Claim) feed() string {
	if c.Lineage != Bulletin {
		return ""
	}
	series := record.SeriesOf(c.Ref)
	return when(strings.HasSuffix(series, "@"), series)
}

// Confirms reports whether a claim is a confirmation.
func (c *Claim) Confirms() bool {
	return c.Lineage == Bulletin && c.Seq&record.AgainBit != 0 && strings.HasPrefix(c.Teller.Boot, record.ListBoot) && c.feed() != ""
}

// reconfirms is Supersedes, for two claims of which one or both are confirmations.
func reconfirms(y, x *Claim) bool {
	return y.Teller == x.Teller && y.Confirms() && x.Confirms() && y.feed() == x.feed() && y.Value == x.Value &&
		y.Stamp.Era == x.Stamp.Era && y.Seq > x.Seq && y.Stamp.Earliest >= x.Stamp.Earliest
}

// byConfirmation sorts confirmations so that if any supersedes another, the last one kept does.
func byConfirmation(a, b *Claim) int {
	return cmp.Or(cmp.Compare(a.Teller.Index, b.Teller.Index), strings.Compare(a.feed(), b.feed()),
		byValueAndEra(a, b), cmp.Compare(b.Stamp.Earliest, a.Stamp.Earliest), cmp.Compare(b.Seq, a.Seq))
}

func byValueAndEra(a, b *Claim) int {
	return cmp.Or(cmp.Compare(a.Value.Kind, b.Value.Kind), cmp.Compare(a.Value.Text, b.Value.Text),
		cmp.Compare(a.Value.Mant, b.Value.Mant), cmp.Compare(a.Value.Exp, b.Value.Exp), cmp.Compare(a.Stamp.Era, b.Stamp.Era))
}
