package verdict_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

var (
	seeds     = flag.Uint64("seeds", 4000, "random facts for each property")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first")
)

// A world draws small facts in which everything collides: few sources, boots,
// sequence numbers and times, and crossings that may contradict each other.
type world struct {
	*rand.Rand
	reused           *verdict.Judge // see judge
	policy           *verdict.Policy
	evidence         timeline.Evidence
	thing, attribute string
	seed             uint64
	networks         []string
	eras             int
	tidiness         int  // odd things happen once in this many
	lists            bool // most claims are imported
	confirms         bool // and those of odd revisions are confirmations
	bases            bool // or an outside feed's may be of a cell with no reading, or of no row
	notes            bool // most claims are of one source, and backdated
	others           bool // the attribute has no vocabulary, or is a limit; no device has a clock; and bulletins are common
	doubts           bool // a third of the claims are doubts
	echoes           bool // most claims are a few sources' tellings of one name
}

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

const ticksPerMinute = 240

// amendments are edits of the example, each of which gives another treaty.
var amendments = [][]string{
	{},
	{`"urn:bulletin:"` + "\nclass = \"routine\"", `"urn:bulletin:"` + "\nclass = \"professional\""},
	{`"lineworker", class = "trained"`, `"lineworker", class = "routine"`, `"supervisor", class = "professional"`, `"supervisor", class = "trained"`},
	{`"volunteer", class = "routine"`, `"volunteer", class = "professional"`, `"responder", class = "trained"`, `"responder", class = "professional"`},
	{`window = "10m"`, `window = "30m"`, "any_class_answers = true", "", "hazard_at = 30", "hazard_at = 26"},
	{"together = true", "", `by = ["norvale"]`, `by = ["tessaly"]`, "credible_confidence = 50", "credible_confidence = 80"},
}

// seedCount returns how many random facts a property is given.
func seedCount() uint64 {
	if testing.Short() {
		return *seeds / 16
	}
	return *seeds
}

// eachWorld runs a property on many seeds. A failure names its seed, and shows the fact.
func eachWorld(t *testing.T, property func(w *world, records []record.Record) error) {
	var treaties []*treaty.Treaty
	for _, edits := range amendments {
		treaties = append(treaties, exampleTreaty(t, edits...))
	}
	eachWorldOf(t, networks, treaties, property)
}

func eachWorldOf(t *testing.T, networks []string, treaties []*treaty.Treaty, property func(w *world, records []record.Record) error) {
	count, judge := seedCount(), new(verdict.Judge)
	for seed := *firstSeed; seed < *firstSeed+count; seed += 2 {
		w := newWorld(judge, seed&^1, networks, treaties)
		if w.lists, w.bases, w.doubts = true, true, seed%3 == 0; seed%5 < 2 {
			w.policy = w.with(func(b *verdict.Basis) { b.Overlaps = overlaps(seed/10, networks) })
		}
		w.try(t, property)
	}
	for n := range 4 * count {
		seed := *firstSeed + n/4
		if n%4 == 3 && seed%2 == 1 {
			continue // its lists would have no outside feed to confirm
		}
		w := newWorld(judge, seed, networks, treaties)
		if w.lists, w.notes, w.confirms = n%2 == 1, n%4 == 2, n%4 == 3; w.lists && seed%8 == 0 {
			w.policy = w.with(func(b *verdict.Basis) { b.Overlaps = overlaps(seed/8, networks) })
		}
		w.try(t, property)
		if w.doubts = true; seed%3 == 0 {
			w.try(t, property)
		}
		if n%8 == 0 {
			w = newWorld(judge, seed, networks, treaties)
			w.others, w.notes = true, seed%8 == 0
			if w.attribute == "status" {
				w.thing = "pump/1"
			} else {
				w.thing, w.attribute = "bridge/1", "load_limit_t"
			}
			w.try(t, property)
		}
		if n%32 == 4 {
			w = newWorld(judge, seed, networks, treaties)
			w.echoes = true
			w.try(t, property)
		}
	}
}

func (w *world) try(t *testing.T, property func(w *world, records []record.Record) error) {
	var records []record.Record
	for range 1 + w.IntN(pick(w, 4, 4, 12, 12, 60)) {
		r := w.record(records)
		if w.doubts && w.IntN(3) == 0 {
			r = doubtOf(r)
		}
		records = append(records, r)
	}
	if err := property(w, slices.Clone(records)); err != nil {
		t.Fatalf("seed %d, lists %v, confirms %v, notes %v, others %v, echoes %v, doubts %v: %v\n%s", w.seed, w.lists, w.confirms, w.notes, w.others, w.echoes, w.doubts, err, w.describe(records))
	}
}

// overlaps has the first two networks load a feed apart, during some or all of its editions.
func overlaps(n uint64, networks []string) []verdict.Overlap {
	from := time.Date(2027, 1, 2, 2+int(n%2), 0, 0, 0, time.UTC)
	o := verdict.Overlap{Series: "urn:bulletin:met:a@", Teller: networks[0], Other: networks[1], From: from.UnixMicro(), Until: from.Add(3 * time.Hour).UnixMicro(), Whole: n%4 < 2}
	back := o
	back.Teller, back.Other = o.Other, o.Teller
	return []verdict.Overlap{o, back}
}

func newWorld(judge *verdict.Judge, seed uint64, networks []string, treaties []*treaty.Treaty) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), reused: judge, seed: seed, networks: networks}
	w.thing, w.attribute = pick(w, "bridge/1", "road/1", "shelter/1"), pick(w, "status", "status", "water_depth_cm")
	w.eras, w.tidiness = pick(w, 1, 1, 2, 7), pick(w, 8, 8, 24)
	era := func() timeline.EraKey {
		return timeline.EraKey{Network: pick(w, networks...), Era: record.Era(1 + w.IntN(w.eras))}
	}
	for range w.IntN(4 * w.eras) {
		c, skew := crossing(era(), era(), w.Int64N(3600_000)), pick[int64](w, 0, 0, 0, 900_000)
		c.Earliest, c.Latest = c.Earliest+skew, c.Latest+skew
		w.evidence.Crossings = append(w.evidence.Crossings, c)
	}
	if w.IntN(8) == 0 {
		w.evidence.Caps = append(w.evidence.Caps, timeline.Cap{Era: era(), At: 600_000})
	}
	b := verdict.Basis{Treaty: pick(w, treaties[0], pick(w, treaties...)), Order: timeline.NewOrder(w.evidence)}
	for range pick(w, 0, 0, 1, 2) {
		b.Earlier = append(b.Earlier, pick(w, treaties...))
	}
	b.Revoked = pick(w, nil, []verdict.Source{{Network: "tessaly", Name: fmt.Sprint("s", w.IntN(5))}})
	if w.IntN(10) == 0 {
		b.Overdrawn = []string{"tessaly"}
	}
	w.policy = verdict.NewPolicy(b)
	return w
}

func (w *world) odd() bool { return w.IntN(w.tidiness) == 0 }

func (w *world) stamp() record.Stamp {
	at := pick[int32](w, 0, 1, 2, 12, 15, 16, 40, 90, 900) * ticksPerMinute
	s := record.Stamp{Era: record.Era(1 + w.IntN(w.eras)), Earliest: at, Latest: at + 40}
	if w.IntN(w.tidiness) < 2 {
		s.Earliest = pick(w, record.NoEarliest, record.NoEarliest, at+100, at-120*ticksPerMinute)
	}
	if w.IntN(w.tidiness) < 2 {
		s.Latest = pick(w, at+20*ticksPerMinute, record.NoLatest)
	}
	return s
}

func (w *world) value() record.Value {
	switch {
	case w.odd():
		return pick(w, record.BoolValue(true), record.TextValue("odd"), record.TextValue("odder"), record.NumberValue(-1, 0), record.Value{Kind: record.Withdrawn})
	case w.attribute == "status":
		return record.TextValue(pick(w, "open", "open", "open", "closed", "closed", "restricted", "flooded"))
	}
	return record.NumberValue(pick[int64](w, 5, 6, 20, 27, 29, 30, 31, 80), 0)
}

func (w *world) boot() string {
	boot := pick(w, "a", "a", "b")
	if w.lists {
		boot = pick(w, boot, record.ListBoot+boot, record.ListBoot+boot, record.ImportBoot+boot)
	}
	if len(w.networks) > 2 && w.odd() {
		return record.JoinBoot(boot, pick(w, "x", "y"))
	}
	return boot
}

// authority differs by source in one world of three.
func (w *world) authority(source int) string {
	return [...]string{"test", "test", fmt.Sprint("office-", source)}[w.seed%3]
}

func (w *world) record(earlier []record.Record) record.Record {
	if len(earlier) > 0 && w.odd() {
		retry := pick(w, earlier...)
		retry.Stamp = w.stamp()
		return retry
	}
	network, source := pick(w, w.networks...), w.IntN(5)
	if w.notes && w.IntN(3) > 0 {
		network, source = w.networks[0], int(w.seed%5)
	}
	level := treaty.ExampleLevel(network, source)
	if w.odd() {
		level = pick(w, treaty.ExampleLevel(network, 4), treaty.ExampleLevel(network, 4), "unheard-of")
	}
	r := record.Record{Thing: w.thing, Attribute: w.attribute, Seq: w.Uint64N(4), Stamp: w.stamp(), Confidence: pick[uint8](w, 0, 0, 0, 1, 70),
		Teller: record.Intern(network, fmt.Sprint("s", source), w.boot(), w.authority(source), level), Value: w.value()}
	r.ObservedAt = pick(w, record.NoReading, int64(r.Seq), int64(r.Seq), w.Int64N(6))
	if w.echoes && w.IntN(4) > 0 {
		network = pick(w, network, w.networks[0])
		r.Teller = record.Intern(network, pick(w, "s0", "s3", "s3"), w.boot(), "test", treaty.ExampleLevel(network, pick(w, 0, 3, 3, 3)))
		r.Extra = &record.Extra{Bulletin: "urn:bulletin:met:" + pick(w, "1", "1", "1", "1", "2")}
		return r
	}
	if w.others {
		if r.ObservedAt = record.NoReading; !w.notes && w.seed%4 == 0 && w.IntN(2) == 0 {
			r.Teller = record.Intern(network, "s3", "a", "test", treaty.ExampleLevel(network, 3))
			r.Extra = &record.Extra{Bulletin: "urn:bulletin:met:" + pick(w, "1", "1", "1", "2", "a", "b")}
			return r
		}
	}
	if w.notes && w.IntN(3) > 0 {
		r.Confidence |= record.Backdated
		return r
	}
	if w.lists {
		revision := r.Seq
		if r.Seq = revision<<record.RevisionShift | w.Uint64N(2); w.confirms && revision%2 == 1 {
			r.Seq |= record.AgainBit
		}
		if w.seed%2 == 0 && w.IntN(4) > 0 {
			r.Extra = &record.Extra{Bulletin: "urn:bulletin:met:" + pick(w, "a@", "a@", "a@", "b@", "", "loaded-") +
				pick(w, "20270102T030000Z", "20270102T030000Z-1", "20270102T040000Z")}
			if edition, _ := record.EditionOf(r.Extra.Bulletin); w.bases && edition.OfFeed() {
				r.Extra.Bulletin = edition.NameOn(pick(w, record.Stated, record.Unread, record.NoRow))
			}
			return r
		}
	}
	switch w.IntN(3 * w.tidiness / 2) {
	case 0:
		original := pick(w, append(slices.Clip(earlier), r)...)
		if original.Seq += w.Uint64N(2); r.Seq%2 == 0 { // it does not say of which witness
			by := original.Teller
			original.Teller = record.Intern(by.Network, by.Source, by.Boot, by.Authority, by.Level)
		}
		r.Extra = repeatOf(&original)
	case 1, 2:
		r.Extra = &record.Extra{Bulletin: pick(w, "urn:bulletin:", "urn:bulletin:", "urn:bulletin:met:", "other/") +
			pick(w, "1", "1", "2", "20270102T030000Z", "20270102T030000Z-1", "20270102T040000Z")}
	case 3:
		var weighed []record.ID
		for i := range earlier {
			if w.IntN(8) > 0 {
				weighed = append(weighed, earlier[i].ID())
			}
		}
		r.Extra = &record.Extra{Ruling: pick(w, record.NewRuling(weighed), record.NewTimedRuling(weighed, 0), record.NewTimedRuling(weighed, 30*time.Minute))}
	case 4:
		r.Extra = pick(w, &record.Extra{Unknown: "x"}, &record.Extra{Ruling: "x"}, &record.Extra{Note: "x"}, &record.Extra{Note: "y"})
	}
	return r
}

func repeatOf(r *record.Record) *record.Extra {
	by, witness := r.Teller, ""
	if by.WitnessName != "" {
		witness = fmt.Sprintf(`,"witness":%q`, by.WitnessName)
	}
	return &record.Extra{Repeats: fmt.Sprintf(`{"network":%q,"source":%q,"boot":%q,"seq":%d%s}`, by.Network, by.Source, by.Boot, r.Seq, witness)}
}

func (w *world) describe(records []record.Record) string {
	var b strings.Builder
	v := w.decide(records)
	fmt.Fprintf(&b, "%s %s, after %d treaties, revoked %v, overdrawn %v: %v, rank %d. %s\n",
		w.thing, w.attribute, len(w.policy.Earlier), w.policy.Revoked, w.policy.Overdrawn, v.Rule, v.Rank, v.Sentence())
	for i, r := range records {
		c, in := verdict.ClaimOf(&r), v.Inputs[i]
		fmt.Fprintf(&b, "%d: %s/%s/%s/%d %s %v %v at %d%%, %v, reads %d, %.30q: %v %v %d\n", i, r.Teller.Network, r.Teller.Source, r.Teller.Boot, r.Seq,
			r.Teller.Level, c.Lineage, r.Value, r.Confidence, r.Stamp, r.ObservedAt, c.Ref, in.Role, in.Flags.Names(), in.Weight)
	}
	return b.String()
}

// judge returns the one judge of all a test's facts, so that scratch left from one would show in the next.
func (w *world) judge() *verdict.Judge {
	if w.reused == nil {
		w.reused = new(verdict.Judge)
	}
	return w.reused
}

func (w *world) decide(records []record.Record) verdict.Verdict {
	return decide(w.judge(), w.policy, records)
}

// with returns the world's policy after a change.
func (w *world) with(change func(b *verdict.Basis)) *verdict.Policy {
	b := w.policy.Basis
	change(&b)
	return verdict.NewPolicy(b)
}

// What follows is how the properties read a fact, with none of the rule's own code.

func (w *world) rule() *treaty.Rule { return w.policy.Treaty.Rule(record.KindOf(w.thing), w.attribute) }

func (w *world) sense(r *record.Record) treaty.Sense { return w.rule().Sense(r.Value) }

func lineage(r *record.Record) verdict.Lineage { return verdict.ClaimOf(r).Lineage }

func (w *world) overdrawn(r *record.Record) bool {
	return slices.Contains(w.policy.Overdrawn, r.Teller.Network)
}

func (w *world) revoked(r *record.Record) bool {
	return !w.overdrawn(r) && slices.Contains(w.policy.Revoked, verdict.Source{Network: r.Teller.Network, Name: r.Teller.Source})
}

// tellerClass is -1 for an unmapped level.
func (w *world) tellerClass(r *record.Record) int {
	if class, mapped := w.policy.Treaty.Member(r.Teller.Network).Class(r.Teller.Level); mapped {
		return class
	}
	return -1
}

// credibleAs returns the class at which a report or telling is credible, or -1.
func (w *world) credibleAs(r *record.Record) int {
	class, sure := w.tellerClass(r), record.Percent(r.Confidence) == 0 || int(record.Percent(r.Confidence)) >= w.policy.Treaty.CredibleConfidence
	if lineage(r) == verdict.Bulletin && class >= 0 {
		issuer, _ := w.policy.Treaty.IssuerOf(r.Extra.Bulletin)
		class, sure = issuer.Class, true
	} else if lineage(r) != verdict.FirstHand {
		return -1
	}
	if !sure || class < w.rule().CredibleClass || w.revoked(r) || w.sense(r) == treaty.NoValue || w.overdrawn(r) && w.sense(r) != treaty.Hazard {
		return -1
	}
	return class
}

func eraOf(r *record.Record) timeline.EraKey {
	return timeline.EraKey{Network: r.Teller.Network, Era: r.Stamp.Era}
}

// bounds returns a record's stamp in milliseconds, capped and then rounded outward to the grain.
func (w *world) bounds(r *record.Record) (earliest, latest int64, starts, ends bool) {
	const grain, offset = 64_000, 64_000 << 30
	earliest, latest = 250*int64(r.Stamp.Earliest), 250*int64(r.Stamp.Latest)
	if limit, capped := w.policy.Order.Cap(eraOf(r)); capped {
		earliest, latest = min(earliest, limit), min(latest, limit)
	}
	sound := r.Stamp.Earliest <= r.Stamp.Latest
	return (earliest+offset)/grain*grain - offset, (latest+offset+grain-1)/grain*grain - offset,
		sound && r.Stamp.Earliest != record.NoEarliest, sound && r.Stamp.Latest != record.NoLatest
}

// lead returns by how much y is provably later than x, to the grain.
func (w *world) lead(y, x *record.Record) time.Duration {
	from, _, starts, _ := w.bounds(y)
	_, to, _, ends := w.bounds(x)
	if floor, related := w.policy.Order.Floor(eraOf(y), from, eraOf(x)); starts && ends && related {
		return time.Duration(max(floor-to, 0)) * time.Millisecond
	}
	return 0
}

// overtaken reports whether a credible report of some class or higher is later than x, or a copy of it, by more than the window.
func (w *world) overtaken(x *record.Record, class int, records []record.Record) bool {
	return some(records, func(same *record.Record) bool {
		return same.Teller.Session == x.Teller.Session && same.Seq == x.Seq && some(records, func(y *record.Record) bool {
			return w.credibleAs(y) >= max(class, 0) && w.lead(y, same) > w.rule().Window
		})
	})
}

func names(ruling, x *record.Record) bool {
	if lineage(ruling) != verdict.Ruling {
		return false
	}
	weighed, _ := record.Weighed(ruling.Extra.Ruling)
	return slices.Contains(weighed, x.ID())
}

// ruledOn reports whether a ruling settles the fact and names x.
func ruledOn(v verdict.Verdict, x *record.Record, records []record.Record) bool {
	for i := range records {
		if v.Rule == verdict.Ruled && v.Inputs[i].Role == verdict.RoleRuling && names(&records[i], x) {
			return true
		}
	}
	return false
}

// alone reports whether nothing else that x's witness has said is of its lineage. A feed is a witness too.
func alone(x *record.Record, records []record.Record) bool {
	return !some(records, func(y *record.Record) bool {
		feed, _, imported := record.FeedOf(x.Teller)
		relists := imported && y.Teller.Boot == record.ListBoot+feed && y.Teller.Network == x.Teller.Network && y.Teller.Authority == x.Teller.Authority
		return y != x && (y.Teller.Witness == x.Teller.Witness || relists) && lineage(y) == lineage(x)
	})
}

func isListing(r *record.Record) bool { return strings.HasPrefix(r.Teller.Boot, record.ListBoot) }

func some(records []record.Record, fits func(*record.Record) bool) bool {
	for i := range records {
		if fits(&records[i]) {
			return true
		}
	}
	return false
}

func without(records []record.Record, lineages ...verdict.Lineage) []record.Record {
	kept := slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return slices.Contains(lineages, lineage(&r)) })
	if len(kept) == 0 {
		records[0].Extra = nil
		return records[:1]
	}
	return kept
}
