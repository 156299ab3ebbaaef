package verdict

import (
	"cmp"
	"math"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
)

// Old claims lapse once others of their network and level have long followed them. That reads no policy and no clock,
// and what has lapsed stays so whatever else arrives. So a store may drop such claims as they come, in any order,
// as long as it keeps the few that a Lapser calls Needed. journal/lapsing.md gives the reasons.

const (
	weekMS = int64(7 * 24 * time.Hour / time.Millisecond)

	// weeksApart is how many weeks after a claim's own its followers begin, so that four whole weeks lie between them.
	weeksApart = 5
	// quorum is how many sources must follow another's report.
	quorum = 3
	// settledTicks is how far into its era a follower must be. That much has passed, even if the era's label is wrong.
	settledTicks = int32(6 * time.Hour / record.Tick)
	// mostWords is how many values a group remembers apart. All the others are one, which may be any.
	mostWords = 16
	// leastSure is the least confidence of a report that follows.
	leastSure = 50

	noWeek = math.MinInt32
)

// MayLapseFirst reports whether one copy of a report ends so long before another that it may lapse while no claim follows that one.
func MayLapseFirst(first, again record.Stamp) bool {
	return again.Era.LabelMS(again.Latest)-first.Era.LabelMS(first.Latest) > (weeksApart-2)*weekMS
}

// A Fate is what lapsing makes of a claim.
type Fate uint8

// The fates. A claim with none is judged as usual, and may be dropped once it is superseded.
const (
	Lapsed     Fate = 1 << iota // it takes no part, unless it is a marker
	Needed                      // it shows what lapses, so it must be kept even if it is lapsed or superseded
	isMarker                    // it stands for the lapsed claims of its group that have its value
	isAnyValue                  // or, with that, for those whose values are not remembered
)

func weekOf(era record.Era, tick int32) int32 {
	ms := era.LabelMS(tick)
	return int32((ms - (weekMS-1)&(ms>>63)) / weekMS)
}

// mayLapse reports whether a claim takes any part in lapsing. Of a row's entries only tellings do, which keep their exact bounds.
func (c *Claim) mayLapse() bool {
	return c.Lineage <= Bulletin && (c.Marks == 0 || c.Lineage == Bulletin && c.Marks.IsClaim()) && c.Stamp.Latest != record.NoLatest &&
		c.Stamp.Earliest <= c.Stamp.Latest && (c.Lineage == Bulletin || !strings.HasPrefix(c.Teller.Boot, record.ImportBoot))
}

func (c *Claim) endWeek() int32 { return weekOf(c.Stamp.Era, c.Stamp.Latest) }

// followingWeek returns the week as of which a claim that may lapse follows others, or noWeek.
func (c *Claim) followingWeek() int32 {
	tick := c.Stamp.Latest
	if c.Lineage == FirstHand {
		if tick = c.Stamp.Start(); c.confidence() < leastSure {
			return noWeek
		}
	}
	if tick < settledTicks {
		return noWeek
	}
	return weekOf(c.Stamp.Era, tick)
}

// isWord reports whether lapsing remembers a value. It keeps no long text alive, which is no word of a treaty.
func isWord(v *record.Value) bool {
	const longest = 256
	return v.Kind != record.Withdrawn && len(v.Text) <= longest
}

// wordOf returns a value as lapsing remembers it: all numbers are one.
func wordOf(v *record.Value) record.Value {
	if v.Kind == record.Number {
		return record.Value{Kind: record.Number}
	}
	return *v
}

// byLength puts first the values that a group remembers. A treaty's words are short.
func byLength(a, b record.Value) int { return cmp.Or(len(a.Text)-len(b.Text), compareValues(&a, &b)) }

// inSeries returns the place of a bulletin's name, and whether a later name can follow it.
func inSeries(name string) (place, bool) {
	p := placeOf(name)
	return p, p.form != oneName && !p.loaded && !strings.HasSuffix(p.series, "@")
}

func (p *place) compare(other *place) int {
	return cmp.Or(p.edition.Compare(other.edition), cmp.Compare(p.serial, other.serial))
}

// A Kin is what two claims of one session must share, for a store to drop one that the other supersedes. Otherwise
// the dropped one might have outlasted the other, or have been a marker.
type Kin struct {
	teller uint32
	apart  bool // it takes no part in lapsing
	week   int32
	word   record.Value
}

// KinOf returns a claim's kin.
func KinOf(c *Claim) Kin {
	k := Kin{teller: c.Teller.Index, apart: !c.mayLapse()}
	if c.Lineage == Repeat && !k.apart {
		k.week, k.word = c.endWeek(), wordOf(&c.Value)
	} else if c.Lineage == Bulletin && !k.apart {
		if _, lapses := inSeries(c.Ref); lapses {
			k.week = c.endWeek()
		}
	}
	return k
}

// Compare puts kins in some order.
func (k Kin) Compare(other Kin) int {
	if k == other {
		return 0
	}
	return cmp.Or(cmp.Compare(k.teller, other.teller), count(k.apart)-count(other.apart), cmp.Compare(k.week, other.week), compareValues(&k.word, &other.word))
}

func compareValues(a, b *record.Value) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), strings.Compare(a.Text, b.Text), cmp.Compare(a.Mant, b.Mant), cmp.Compare(a.Exp, b.Exp))
}

// Spares reports whether y supersedes x, and is sure to be Needed in its place. A store may then drop x with no look at other claims.
func Spares(y, x *Claim) bool {
	return y.Teller == x.Teller && y.saysAsMuch(&x.Value, x.Stamp) && Supersedes(y, x)
}

func (c *Claim) saysAsMuch(v *record.Value, s record.Stamp) bool {
	return (c.Value.Kind == record.Number && v.Kind == record.Number || c.Value == *v) && c.endWeek() == weekOf(s.Era, s.Latest) &&
		c.Stamp.Earliest <= c.Stamp.Latest && s.Earliest <= s.Latest
}

// A Spread is the stretch of labels in which some claims end. The zero Spread is that of none.
type Spread struct {
	first, last int64
	begun       bool
}

// Add takes in a claim.
func (s *Spread) Add(c *Claim) {
	if c.Stamp.Latest == record.NoLatest {
		return
	}
	ms := c.Stamp.Era.LabelMS(c.Stamp.Latest)
	s.first, s.last, s.begun = either(s.begun, min(s.first, ms), ms), either(s.begun, max(s.last, ms), ms), true
}

// Long reports whether any of the claims could have lapsed.
func (s *Spread) Long() bool { return s.last-s.first > (weeksApart-1)*weekMS }
