package storm

import (
	"fmt"
	"math"
	"strings"

	"github.com/zeebo/xxh3"
)

// The Field variant is the reference storm as a real fleet would tell it. Each of its
// choices is a function of the seed, so that any swarm, and the checker, can make it again.
// Under any other variant, these methods describe a tidy fleet.

const hourMS = 3600 * 1000

// dice returns a number below n, which is the same for the same network, purpose and keys.
func (w Workload) dice(n uint64, purpose uint64, a, b uint64) uint64 {
	return mix(w.Seed, 100+purpose, uint64(w.Network), a, b) % n
}

// oneIn reports whether a source is among every n-th that has some habit.
func (w Workload) oneIn(n, habit uint64, source int) bool {
	return w.Variant == Field && w.dice(n, habit, uint64(source), 0) == 0
}

// fieldName gives a tenth of the things a UUID, a tenth a Japanese place name and a tenth a path.
func (w Workload) fieldName(thing int) string {
	kind, h := w.kindOf(thing).name, mix(w.Seed, 99, uint64(thing))
	switch h % 10 {
	case 0:
		return w.uuidName(thing)
	case 1:
		signs := []rune("山川田中大小高野原島本松新北南東西上下石")
		return fmt.Sprintf("%s/%c%c市%c%c町%d", kind, signs[h>>8%20], signs[h>>24%20], signs[thing%20], signs[thing/20%20], thing/400)
	case 2:
		return fmt.Sprintf("%s/district-%02d/feeder-%03d/%d", kind, thing%40, thing/40%250, thing/10_000)
	}
	return w.Config.ThingName(thing)
}

// Covered reports whether a source can upload at a true time. In the field, one spell of four hours in twelve is lost too.
func (w Workload) Covered(source int, trueMS int64) bool {
	return w.coverage(source, trueMS) == trueMS && (w.Variant != Field || w.dice(12, 1, uint64(source), uint64(trueMS/(4*hourMS))) != 0)
}

// TidyBoot is the one boot of a device that never restarts.
const TidyBoot = "b1"

// BootAt names a source's boot at a true time. Half of the devices reboot every two to six hours.
func (w Workload) BootAt(source int, trueMS int64) string {
	if !w.oneIn(2, 2, source) {
		return TidyBoot
	}
	period := 2*hourMS + w.dice(4*hourMS, 3, uint64(source), 0)
	return fmt.Sprintf("%08x", w.dice(1<<32, 4, uint64(source), (uint64(trueMS)+w.dice(period, 5, uint64(source), 0))/period))
}

// Steady reports whether a source's clock never steps. A third do.
func (w Workload) Steady(source int) bool { return !w.oneIn(3, 6, source) }

// ClockStep is what a source's clock has been stepped by, in milliseconds, when it makes a report.
// It is set anew at each boot and about every three hours, to within half an hour.
func (w Workload) ClockStep(source int, boot string, seq uint64) int64 {
	if w.Steady(source) {
		return 0
	}
	share := (math.Sqrt(float64(source+2)) - math.Sqrt(float64(source+1))) / (math.Sqrt(float64(w.Sources+1)) - 1)
	inThreeHours := max(2, uint64(share*float64(w.Observations)*3*hourMS/Span))
	return int64(w.dice(hourMS, 7, uint64(source), xxh3.HashString(boot)+seq/inThreeHours)) - hourMS/2
}

// LosesToken reports whether a source has no time token at a true time. A tenth of them lack one in every third hour.
func (w Workload) LosesToken(source int, trueMS int64) bool {
	return w.oneIn(10, 8, source) && w.dice(3, 9, uint64(source), uint64(trueMS/hourMS)) == 0
}

// Copies returns how many more times a source's n-th upload is delivered. A fifth are delivered two to four times.
func (w Workload) Copies(source, n int) int {
	if w.Variant != Field || w.dice(5, 10, uint64(source), uint64(n)) != 0 {
		return 0
	}
	return 1 + int(w.dice(3, 11, uint64(source), uint64(n)))
}

// Revoked reports whether a source is revoked once the storms are over. One in a thousand is, and at least one.
func (w Workload) Revoked(source int) bool {
	every := min(w.Sources, 1000)
	return w.Variant == Field && uint64(source%every) == w.dice(uint64(every), 12, 0, 0)
}

// A Twist makes a report into something other than a first-hand value.
type Twist int

// The twists.
const (
	Straight Twist = iota
	Withdrawal
	Repeat // of the last report on the fact, if its teller knows of one
	Ruling // on the last few, likewise
)

// An Untidiness is what the field adds to an observation, apart from its own fields.
type Untidiness struct {
	Twist    Twist
	Location string // GeoJSON
	Skipped  uint64 // numbers that its device used up, and never sends
}

// Untidy changes an observation as the field would: a third attribute, low confidences, long notes and polled feeds.
func (w Workload) Untidy(o *Observation) (u Untidiness) {
	if w.Variant != Field {
		return u
	}
	dice := func(n, purpose uint64) uint64 { return w.dice(n, purpose, uint64(o.Source), o.Seq) }
	if !o.Numeric && dice(3, 20) == 0 {
		o.Attribute = "access"
	}
	// A quarter of the things have a place, in a region 400 km wide, and a tenth of their reports give it.
	if h := mix(w.Seed, 98, uint64(o.Thing)); h%4 == 0 && dice(10, 21) == 0 {
		degrees := func(from, span float64, axis uint64) float64 {
			return math.Round(1e6*(from+span*unit(mix(h, axis)))) / 1e6
		}
		u.Location = fmt.Sprintf(`{"type":"Point","coordinates":[%v,%v]}`, degrees(8, 7, 1), degrees(58, 3.6, 2))
	}
	if dice(200, 22) == 0 {
		u.Skipped = 1 + dice(5, 23)
	}
	if dice(1000, 24) == 0 {
		o.Note = strings.TrimSpace(o.Note + " " + longNote(newRand(dice(1<<62, 25))))
	}
	switch n := dice(1000, 26); {
	case o.Bulletin != "":
	case n < 10:
		u.Twist = Withdrawal
	case n < 30:
		u.Twist = Repeat
	case n < 40 && w.Level(o.Source) >= 3:
		u.Twist = Ruling
	case w.oneIn(50, 27, o.Source):
		o.Bulletin = fmt.Sprintf("urn:bulletin:feed-%d:%d", w.dice(8, 28, uint64(o.Source), 0), o.TrueMS/(hourMS/4))
	case n < 100:
		o.Confidence = 1 + int(dice(49, 29))
	}
	return u
}
