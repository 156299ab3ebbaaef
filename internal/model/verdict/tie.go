package verdict

import (
	"math/bits"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
)

// A Tie is a hash of something that claims can have in common, through which one can change
// another's role. Claims with no tie meet only as live entries. Zero is no tie.
// Ties are stored, so a change to them needs another SkipVersion.
type Tie uint32

// Ties say which skippable claims cannot be left out beside a claim.
type Ties struct {
	Has     [4]Tie // a skippable claim is found by these
	Needs   [3]Tie // a claim is judged with all that have these
	Unseats Tie    // and when it arrives, with those that have this
}

// The sorts of tie.
const aSource, aWitness, aNumber, aBulletin, aTelling, aRetelling = 1, 2, 3, 4, 5, 6

func tieOf(sort, a, b uint64) Tie {
	high, low := bits.Mul64((a+sort)*0x9e3779b97f4a7c15^b, 0xbf58476d1ce4e5b9)
	return Tie((high^low)>>32) | 1
}

// sourceOf takes a record.SourceKey, or a key of one of that source's sessions.
func sourceOf(network string, key uint64) uint64 {
	return xxh3.HashString(network) + key>>record.BootKeyBits<<record.BootKeyBits
}

// Tie returns the tie that all of a source's first-hand claims have.
func (s Source) Tie() Tie { return tieOf(aSource, sourceOf(s.Network, record.SourceKey(s.Name)), 0) }

// retoldBy returns the tie that all of a network's repeats and tellings have.
func retoldBy(network string) Tie { return tieOf(aRetelling, xxh3.HashString(network), 0) }

// TiesOf returns a claim's ties.
func TiesOf(c *Claim) (t Ties) {
	source := sourceOf(c.Teller.Network, c.Teller.SessionKey)
	switch c.Lineage {
	case FirstHand, Doubt:
		t.Has[0], t.Unseats = tieOf(aSource, source, 0), tieOf(aNumber, source, c.Seq) // a twin can give an original another value
		if t.Needs[0] = t.Has[0]; c.Teller.WitnessName != "" {
			t.Has[1] = tieOf(aWitness, source, xxh3.HashString(c.Teller.WitnessName))
			t.Needs[0] = t.Has[1]
		}
		if origin, isProxy := strings.CutPrefix(c.Teller.Source, ProxySource); isProxy {
			t.Needs[1] = retoldBy(origin) // any of those may be the one that ends it
		}
	case Repeat:
		// All repeats of one original have its number, and so has the original, unless it is first-hand.
		o, _ := parseOriginal(c.Ref)
		original := sourceOf(o.Network, record.SourceKey(o.Source))
		t.Has = [4]Tie{tieOf(aNumber, source, c.Seq), tieOf(aNumber, original, o.Seq), retoldBy(c.Teller.Network)}
		t.Needs = [3]Tie{t.Has[0], t.Has[1], tieOf(aSource, original, 0)}
	case Bulletin:
		name := xxh3.HashString(c.Ref)
		t.Has = [4]Tie{tieOf(aNumber, source, c.Seq), tieOf(aBulletin, name, 0), tieOf(aTelling, name, source+c.Teller.SessionKey), retoldBy(c.Teller.Network)}
		t.Needs[0], t.Needs[1], t.Unseats = t.Has[0], t.Has[2], t.Has[1]
	default:
		t.Unseats = tieOf(aNumber, source, c.Seq)
	}
	return t
}
