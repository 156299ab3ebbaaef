package verdict

import (
	"hash/maphash"

	"example.org/entente/internal/model/record"
)

// A Tie is a hash of something that claims can have in common, through which one can change
// another's role. Claims with no tie meet only as live entries. Zero is no tie.
type Tie uint32

// Ties say which frozen claims cannot be left out beside a claim.
type Ties struct {
	Has     [3]Tie // a frozen claim is found by these
	Needs   [3]Tie // a claim is judged with all that have these
	Unseats Tie    // and when it arrives, with those that have this
}

var tieSeed = maphash.MakeSeed()

// tieOf takes a word that says what sort of tie it is.
func tieOf(sort, a, b uint64) Tie { return Tie(maphash.Comparable(tieSeed, [3]uint64{sort, a, b})) | 1 }

// TiesOf returns a claim's ties. They mean something only within this process.
func TiesOf(c *Claim) (t Ties) {
	const aSource, aWitness, aNumber, aBulletin, aTelling = 0, 1, 2, 3, 4
	source := c.Teller.SessionKey >> record.BootKeyBits
	switch c.Lineage {
	case FirstHand, Doubt:
		t.Has[0] = tieOf(aSource, source, 0)
		if t.Needs[0] = t.Has[0]; c.Teller.WitnessName != "" {
			t.Has[1] = tieOf(aWitness, uint64(c.Teller.Witness), 0)
			t.Needs[0], t.Needs[1] = t.Has[1], tieOf(aNumber, source, c.Seq) // a repeat that omits the witness is no echo once it is superseded
		}
	case Repeat:
		// All repeats of one original have its number, and so has the original, unless it is first-hand.
		o, _ := parseOriginal(c.Ref)
		original := record.SourceKey(o.Source) >> record.BootKeyBits
		t.Has = [3]Tie{tieOf(aNumber, source, c.Seq), tieOf(aNumber, original, o.Seq)}
		t.Needs = [3]Tie{t.Has[0], t.Has[1], tieOf(aSource, original, 0)}
	case Bulletin:
		name := maphash.String(tieSeed, c.Ref)
		t.Has = [3]Tie{tieOf(aNumber, source, c.Seq), tieOf(aBulletin, name, 0), tieOf(aTelling, name, uint64(c.Teller.Session))}
		t.Needs[0], t.Needs[1], t.Unseats = t.Has[0], t.Has[2], t.Has[1]
	default:
		t.Needs[0] = tieOf(aNumber, source, c.Seq) // a repeat of it is no echo once it is superseded
	}
	return t
}
