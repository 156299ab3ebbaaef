package verdict_test

import (
	"cmp"
	"errors"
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
	"example.org/entente/internal/storage/run"
)

const ticksPerDay = 24 * 60 * ticksPerMinute

// A longStory is one fact over many months, in which networks restart with labels that may be weeks wrong.
type longStory struct {
	*merge
	now     int32 // the true time, in ticks
	eras    map[string]record.Era
	zeros   map[string]int32 // the true time at which each began
	records []record.Record
	long    bool // some texts are too long to be remembered
	linked  bool // see under
	crowded bool // handOver has told it
}

func (s *longStory) era(network string) timeline.EraKey {
	return timeline.EraKey{Network: network, Era: s.eras[network]}
}

func (s *longStory) ms(network string) int64 { return 250 * int64(s.now-s.zeros[network]) }

func (s *longStory) meet() {
	a, b := s.networks[0], s.networks[1]
	s.evidence.Crossings = append(s.evidence.Crossings, timeline.Crossing{A: s.era(a), B: s.era(b), Sent: s.ms(a), Back: s.ms(a) + 100, Earliest: s.ms(b) + 50, Latest: s.ms(b) + 50})
}

func (s *longStory) restart(network string, wrong time.Duration) {
	old, ran := s.era(network), s.ms(network)
	label := deviceEpoch.Add(time.Duration(s.now)*record.Tick + wrong)
	s.eras[network], s.zeros[network] = max(record.NewEra(label, 0), record.NewEra(old.Era.Label(time.Minute), 0)), s.now
	s.evidence.Crossings = append(s.evidence.Crossings, timeline.Crossing{A: old, B: s.era(network), Sent: ran, Back: ran, OneWay: s.IntN(2) == 0})
}

func (s *longStory) value() record.Value {
	switch {
	case s.IntN(8) == 0:
		return record.Value{Kind: record.Withdrawn}
	case s.seed%8 == 0 && s.IntN(5) > 0: // more texts than are remembered, some shorter than a hazard
		return record.TextValue(fmt.Sprint("w", s.IntN(1000), strings.Repeat("x", 300*count(s.long && s.IntN(4) == 0))))
	case s.attribute == "status":
		return record.TextValue(pick(s.world, "open", "open", "restricted", "closed"))
	case s.attribute == "access" || s.attribute == "name": // the first takes any value, and the second describes
		return record.TextValue(pick(s.world, "open", "by boat", "muddy", "closed"))
	}
	return record.NumberValue(1+10*s.Int64N(6), 0)
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (s *longStory) tell() {
	sources, grades, retold, series := 1+s.IntN(9), []int{s.IntN(5), 2 + s.IntN(3)}, pick(s.world, 0, 0, 1, 3), s.IntN(4)
	restless := s.IntN(3) == 0
	for n := range 4 + s.IntN(50) + 60*count(s.seed%8 == 0) {
		s.now += s.Int32N(pick[int32](s.world, 2400, ticksPerDay, 10*ticksPerDay, 40*ticksPerDay))
		source := s.IntN(sources)
		network, grade := s.networks[source/6], grades[source/4%2]
		if restless && s.IntN(6) == 0 {
			s.restart(network, pick(s.world, 0, 0, time.Duration(s.IntN(100)-50)*24*time.Hour))
			s.now += s.Int32N(ticksPerDay)
		}
		if s.IntN(4) == 0 {
			s.meet()
		}
		at := s.now - s.zeros[network]
		r := record.Record{Thing: s.thing, Attribute: s.attribute, Seq: uint64(n), Value: s.value(), ObservedAt: record.NoReading, Confidence: pick[uint8](s.world, 0, 0, 0, 0, 0, 70, 30),
			Stamp: record.Stamp{Era: s.eras[network], Earliest: at - pick[int32](s.world, 4, 4, 4, 4, 4, 4, 4, 3*ticksPerDay), Latest: at}}
		if (r.Value.Kind == record.Withdrawn || s.seed%3 == 0) && s.IntN(10) == 0 { // its source was enrolled at two levels
			grade = s.IntN(5)
		}
		r.Teller = record.Intern(network, fmt.Sprint("s", source), fmt.Sprint("b", source%2*int(s.now/ticksPerDay)), "test", treaty.ExampleLevel(network, grade))
		if s.IntN(12) == 0 {
			r.Stamp.Earliest = record.NoEarliest
		}
		s.retell(&r, retold, series)
		s.records = append(s.records, r)
	}
	s.meet()
}

// handOver tells of a few sources that answer each other and themselves, at any level, and then of a crowd that follows for months.
// So a report often lapses before one that it has replaced: of another level, of an old import, or with a later end.
func (s *longStory) handOver() {
	s.crowded = true
	few, first, grades := 2+s.IntN(2), 3+s.IntN(6), []int{s.IntN(4), s.IntN(5)}
	for n := range first + 6 + s.IntN(16) {
		source, grade, step := s.IntN(few), pick(s.world, 3, 4, s.IntN(5)), pick[int32](s.world, 2400, ticksPerDay, ticksPerDay)
		if n >= first-2 {
			grade = grades[0]
		}
		if n >= first && s.IntN(20) > 0 {
			source, grade, step = few+s.IntN(5), grades[count(s.IntN(12) == 0)], pick[int32](s.world, 4, 20, 40)*ticksPerDay
		}
		s.now += s.Int32N(step)
		network := s.networks[count(s.IntN(10) == 0)]
		if s.seed%4 == 0 && s.IntN(6) == 0 {
			s.restart(network, pick(s.world, 0, 0, time.Duration(s.IntN(100)-50)*24*time.Hour))
			s.now += s.Int32N(ticksPerDay)
		}
		s.meet()
		at, boot := s.now-s.zeros[network], pick(s.world, "b0", "b0", "b1")
		r := record.Record{Thing: s.thing, Attribute: s.attribute, Seq: uint64(n), Value: s.value(), ObservedAt: record.NoReading, Confidence: pick[uint8](s.world, 0, 0, 0, 0, 0, 70, 30),
			Stamp: record.Stamp{Era: s.eras[network], Earliest: at - 4, Latest: at}}
		switch s.IntN(24) {
		case 0, 1:
			r.Stamp.Earliest = record.NoEarliest
		case 2, 3:
			r.Stamp.Latest += s.Int32N(60 * ticksPerDay)
		case 4:
			boot = record.ImportBoot + "list"
		}
		r.Teller = record.Intern(network, fmt.Sprint("s", source), boot, "test", treaty.ExampleLevel(network, grade))
		s.retell(&r, count(s.seed%5 == 0), 0)
		s.records = append(s.records, r)
	}
}

// retell may make a record a repeat, a telling, a ruling or a retry.
func (s *longStory) retell(r *record.Record, share, series int) {
	switch d, n := s.IntN(20), len(s.records); {
	case d < 2*share && n > 0:
		original := &s.records[max(0, n-1-s.IntN(2))]
		r.Value, r.Extra = original.Value, repeatOf(original)
	case d < 4*share+series/3*6:
		day := s.now / ticksPerDay / pick[int32](s.world, 1, 1, 20)
		name := []string{fmt.Sprint(day), fmt.Sprint(pick(s.world, "a", "b"), day), deviceEpoch.AddDate(0, 0, int(day)).Format("20060102T150405Z"), fmt.Sprint(n)}[series]
		r.Extra = &record.Extra{Bulletin: "urn:bulletin:met:" + name}
		if old := pick(s.world, append(slices.Clip(s.records), *r)...); lineage(&old) == verdict.Bulletin && s.IntN(3) == 0 {
			r.Value, r.Extra = old.Value, old.Extra
		}
	case d == 19 && n > 0 && s.IntN(2) == 0:
		var weighed []record.ID
		s.policy = s.withOrder()
		for i, in := range slices.Concat(s.decide(s.records).Inputs, s.withoutLapsing(s.records).Inputs) { // what its author is shown, either way
			if id := s.records[i%n].ID(); (in.Role.Counted() || in.Flags&verdict.Unanswered != 0) && !slices.Contains(weighed, id) {
				weighed = append(weighed, id)
			}
		}
		r.Extra = &record.Extra{Ruling: record.NewTimedRuling(weighed, 0)}
	case d == 17 && s.seed%2 == 1:
		r.Confidence = record.Doubt
	case d == 18 && n > 0 && s.records[n-1].Teller.Network == r.Teller.Network && s.records[n-1].Stamp.Era == r.Stamp.Era:
		latest := min(r.Stamp.Latest, s.records[n-1].Stamp.Latest+ticksPerDay)
		*r = s.records[n-1]
		r.Stamp.Latest = latest
	}
}

func (s *longStory) withOrder() *verdict.Policy {
	return s.with(func(b *verdict.Basis) { b.Order = timeline.NewOrder(s.evidence) })
}

// eachLongStory runs a property on stories with revocations and changes of treaty. It fails if little lapses in them.
func eachLongStory(t *testing.T, count uint64, property func(s *longStory) error) {
	t.Parallel()
	var treaties []*treaty.Treaty
	for _, edits := range amendments {
		treaties = append(treaties, exampleTreaty(t, edits...))
	}
	treaties = append(treaties, exampleTreaty(t, `window = "10m"`, `window = "168h"`, `half_life = "1h"`, `half_life = "96h"`))
	if testing.Short() {
		count /= 16
	}
	tellEach(t, count, treaties, (*longStory).tell, property)
	tellEach(t, count, treaties, (*longStory).handOver, property)
}

func tellEach(t *testing.T, count uint64, treaties []*treaty.Treaty, tell func(*longStory), property func(s *longStory) error) {
	judge, marked := new(verdict.Judge), uint64(0)
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 19)), reused: judge, seed: seed, networks: networks}
		w.thing, w.attribute = pick(w, "bridge/1", "road/1"), pick(w, "status", "status", "status", "access", "load_limit_t", "water_depth_cm", "name")
		first := record.NewEra(deviceEpoch, 0)
		s := &longStory{merge: &merge{world: w, home: pick(w, networks...), homes: map[string]*verdict.Policy{}, rows: map[string][]verdict.Entry{}},
			eras: map[string]record.Era{networks[0]: first, networks[1]: first + 1}, zeros: map[string]int32{}, long: seed%16 == 0}
		b := verdict.Basis{Treaty: pick(w, treaties[0], pick(w, treaties...))}
		if w.IntN(4) == 0 {
			b.Earlier = append(b.Earlier, pick(w, treaties...))
		}
		w.policy = verdict.NewPolicy(b)
		tell(s)
		w.policy = w.with(func(b *verdict.Basis) {
			for range pick(w, 0, 0, 1, 4) {
				b.Revoked = append(b.Revoked, verdict.Source{Network: networks[0], Name: fmt.Sprint("s", w.IntN(6))})
			}
		})
		w.policy = s.withOrder()
		if slices.ContainsFunc(w.decide(s.records).Inputs, func(in verdict.Input) bool { return in.Role == verdict.RoleLapsed }) {
			marked++
		}
		if err := property(s); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, w.describe(s.records))
		}
	}
	if marked < count/4 {
		t.Errorf("only %d of %d stories had a marker", marked, count)
	}
}

// under returns which of two linked ids a record is of, if the story has two.
func (s *longStory) under(r *record.Record) uint8 { return uint8(count(s.linked && r.Seq%3 == 0)) }

func (s *longStory) claims(records []record.Record) ([]verdict.Claim, func(int) record.ID) {
	claims, idOf := claimsOf(records)
	for i := range claims {
		claims[i].Under = s.under(&records[i])
	}
	s.policy.Pool(len(claims), func(i int) *verdict.Claim { return &claims[i] })
	return claims, idOf
}

func (s *longStory) withoutLapsing(records []record.Record) verdict.Verdict {
	claims, idOf := s.claims(records)
	return new(verdict.Judge).DecideWithoutLapsing(s.policy, s.thing, s.attribute, claims, idOf)
}

// laxer reports whether a value takes away a warning or a restriction, or gives an all-clear in the place of nothing.
func (s *longStory) laxer(is, was record.Value) bool {
	rule := s.rule()
	a, b := rule.Read(was), rule.Read(is)
	switch {
	case was == is || rule.Descriptive || rule.Agrees(&a, &b) || rule.Agrees(&b, &a) || a.Sense == treaty.Unlisted && b.Sense == treaty.Unlisted:
		return false
	case a.Sense == treaty.NoValue:
		return !b.Sense.Warns() && !rule.Restricts(&b)
	}
	return a.Compare(&b) < 0 && (b.Sense != treaty.NoValue || a.Sense.Warns() || rule.Restricts(&a))
}

// lastWords leaves out the reports that their own witness's later word has ended: those that a verdict has as replaced,
// which a report that has lapsed could have made stand again, and those that end four weeks before another does.
func (s *longStory) lastWords(v verdict.Verdict) (left []record.Record) {
	replaced := map[record.ID]bool{} // with their copies
	for i := range s.records {
		replaced[s.records[i].ID()] = replaced[s.records[i].ID()] || v.Inputs[i].Role == verdict.RoleReplaced
	}
	for _, x := range s.records {
		if lineage(&x) != verdict.FirstHand || !some(s.records, func(y *record.Record) bool {
			return lineage(y) == verdict.FirstHand && y.Teller.Witness == x.Teller.Witness && s.under(y) == s.under(&x) && y.Seq > x.Seq &&
				(replaced[x.ID()] || y.Teller.Level == x.Teller.Level && y.Stamp.Era >= x.Stamp.Era &&
					y.Stamp.Era.LabelMS(y.Stamp.Latest)-x.Stamp.Era.LabelMS(x.Stamp.Latest) > 28*24*3_600_000)
		}) {
			left = append(left, x)
		}
	}
	return left
}

func TestNoFactIsLessCautiousForLapsingAndInNoQueue(t *testing.T) {
	eachLongStory(t, *seeds*5/2, func(s *longStory) error {
		s.linked = s.seed%4 == 1 && !some(s.records, func(r *record.Record) bool { return lineage(r) == verdict.Ruling }) // those name what one id showed
		claims, idOf := s.claims(s.records)
		got, want := s.judge().Decide(s.policy, s.thing, s.attribute, claims, idOf), s.withoutLapsing(s.records)
		if got.Rank > 0 || len(want.Value.Text) > 256 || !s.laxer(got.Value, want.Value) {
			return nil
		}
		// A witness's own later word may end a report that would otherwise stand again.
		standing := slices.DeleteFunc(slices.Clone(s.records), func(x record.Record) bool {
			return lineage(&x) == verdict.FirstHand && some(s.records, func(y *record.Record) bool {
				return lineage(y) == verdict.FirstHand && y.Teller.Witness == x.Teller.Witness && s.under(y) == s.under(&x) && y.Teller.Level == x.Teller.Level && y.Stamp.Bounded() && y.Stamp.Era >= x.Stamp.Era &&
					y.Stamp.Era.LabelMS(y.Stamp.Earliest)-x.Stamp.Era.LabelMS(x.Stamp.Latest) > 28*24*3_600_000
			})
		})
		if s.laxer(got.Value, s.withoutLapsing(standing).Value) && (!s.crowded || s.laxer(got.Value, s.withoutLapsing(s.lastWords(got)).Value)) {
			var roles []string
			for i, in := range want.Inputs {
				if in != got.Inputs[i] && (in.Role.Counted() || in.Flags != 0 || got.Inputs[i].Role.Counted() || got.Inputs[i].Flags != 0) {
					roles = append(roles, fmt.Sprint(i, ": ", in.Role, in.Flags.Names()))
				}
			}
			return fmt.Errorf("without lapsing it is %s, queued for %v, with %v", gist(want), want.Reasons.Names(), roles)
		}
		return nil
	})
}

// asTheyCome returns the records that a store keeps, if it takes them in lots, in some order, and some twice.
func (s *longStory) asTheyCome(records []record.Record) (kept []record.Record) {
	var held []run.Claim
	all := s.shuffled(append(s.shuffled(records)[:s.IntN(len(records))], records...))
	for lot := range slices.Chunk(all, 1+s.IntN(pick(s.world, 1, len(all)))) {
		for i := range lot {
			held = append(held, run.Claim{Claim: verdict.ClaimOf(&lot[i])})
		}
		held = run.PruneClaims(held)
	}
	for _, c := range held {
		kept = append(kept, records[slices.IndexFunc(records, func(r record.Record) bool { return verdict.ClaimOf(&r) == c.Claim })])
	}
	slices.SortFunc(kept, func(a, b record.Record) int {
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Stamp.Latest, b.Stamp.Latest))
	})
	return kept
}

func TestDroppingLapsedClaimsAsTheyComeChangesNothing(t *testing.T) {
	eachLongStory(t, *seeds, func(s *longStory) error {
		kept := s.asTheyCome(s.records)
		if other := s.asTheyCome(s.records); !slices.Equal(kept, other) {
			return fmt.Errorf("one order keeps %d claims, and another %d", len(kept), len(other))
		}
		return errors.Join(s.sameOutcome(s.records, s.policy, kept), s.sameOutcome(s.records, s.policy, s.shuffled(slices.Concat(s.records, kept))))
	})
}

func TestASummaryOfAnOldFactGivesItsVerdict(t *testing.T) {
	eachLongStory(t, *seeds, func(s *longStory) error { return s.endsAsTheWholeMerge(s.records) })
}

func TestOldFactsAgreeWithTheDrillsModel(t *testing.T) {
	eachLongStory(t, *seeds, func(s *longStory) error { return s.agreesWithTheModel(s.records) })
}

// years returns a report of each day for five years, from the second, each in a boot of its own.
func years(say func(day int) (source string, grade int, value string)) (records []record.Record) {
	for day := 1; day < 5*365; day++ {
		source, grade, value := say(day)
		r := timed(source, grade, value, int32(day)*24*60, nil)
		r.Teller, r.Seq = record.Intern(r.Teller.Network, source, fmt.Sprint("day-", day), r.Teller.Authority, r.Teller.Level), uint64(day)
		records = append(records, r)
	}
	return records
}

func TestWhatStandsAfterFiveYears(t *testing.T) {
	t.Parallel()
	passers := years(func(day int) (string, int, string) { return fmt.Sprint("passer-", day), 2, "open" })
	crews := years(func(day int) (string, int, string) { return fmt.Sprint("crew-", day%3), 4, "open" })
	closure := timed("inspector", 4, "closed", 1, nil)
	for name, c := range map[string]struct {
		records []record.Record
		revoked []string
		value   record.Value
		reasons verdict.Reasons
	}{
		"an unanswered closure":       {records: passers, value: closure.Value, reasons: verdict.ReasonContested},
		"an answered one":             {records: crews, value: record.TextValue("open")},
		"whose answerers are revoked": {crews, []string{"crew-0", "crew-1", "crew-2"}, record.Value{Kind: record.Withdrawn}, verdict.ReasonRevoked | verdict.ReasonLapsed},
	} {
		records, b := append(slices.Clone(c.records), closure), verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()}
		for _, source := range c.revoked {
			b.Revoked = append(b.Revoked, verdict.Source{Network: closure.Teller.Network, Name: source})
		}
		var held []run.Claim
		for i := range records {
			records[i].Thing = "bridge/1"
			held = append(held, run.Claim{Claim: verdict.ClaimOf(&records[i])})
		}
		v := decide(new(verdict.Judge), verdict.NewPolicy(b), records)
		if kept := len(run.PruneClaims(held)); v.Value != c.value || v.Reasons != c.reasons || kept > 45 {
			t.Errorf("%s: it is %s, queued for %v, from %d claims", name, gist(v), v.Reasons.Names(), kept)
		}
	}
}

// Each record is under one of two linked ids, and each id's store drops what it can.
func TestLinkedIDsLapseEachByItself(t *testing.T) {
	eachLongStory(t, *seeds, func(s *longStory) error {
		var ids [2][]record.Record
		for i, r := range s.records {
			under := []int{0, 1, s.IntN(2)}[min(i, 2)]
			if lineage(&r) == verdict.Ruling {
				r.Extra = nil
			}
			ids[under] = append(ids[under], r)
		}
		want := s.pooled(ids[:]...)
		if err := sameVerdict(s.pooled(s.asTheyCome(ids[0]), s.asTheyCome(ids[1])), want); err != nil {
			return fmt.Errorf("with every claim it is %s, rank %d, and from those kept %w", gist(want), want.Rank, err)
		}
		return nil
	})
}

func TestOneLookFindsWhatALapserNeeds(t *testing.T) {
	told := map[bool]int{}
	eachLongStory(t, *seeds, func(s *longStory) error {
		claims, _ := claimsOf(s.records)
		var young verdict.Spread
		for i := range claims { // so that it spans a few weeks, in a few sessions
			c, t := &claims[i], claims[i].Teller
			c.Teller = record.Intern(t.Network, t.Source, "b", t.Authority, t.Level)
			c.Stamp = record.Stamp{Era: record.NewEra(deviceEpoch, uint32(c.Stamp.Era%3)), Earliest: c.Stamp.Earliest / 64, Latest: c.Stamp.Latest/64 + s.Int32N(2)}
			young.Add(c)
		}
		at := func(i int) *verdict.Claim { return &claims[i] }
		for i, fate := range new(verdict.Lapser).Fates(len(claims), at, func(int, int) int { return 0 }) {
			for k := 0; k < len(claims) && !young.Long(); k++ {
				x := at(i)
				if x.Lineage != verdict.FirstHand || !verdict.Supersedes(at(k), x) {
					continue
				}
				if needed, known := verdict.IsNeeded(x, at(k), len(claims), at); known && needed != (fate&verdict.Needed != 0) {
					return fmt.Errorf("claim %d, under %d, has the fate %d", i, k, fate)
				} else if known {
					told[needed]++
				}
			}
		}
		return nil
	})
	if told[true] == 0 || told[false] == 0 {
		t.Errorf("one look told %v", told)
	}
}
