package summarysync

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/testkit/memdisk"
)

var lostSeeds = flag.Int("seeds", 3000, "how many stories of a lost summary to try")

const home, third = "norvale", "ostia"

// A story is what three networks have said of a few ids of one partition. Their clocks agree.
type story struct {
	*rand.Rand
	ids         []string
	attribute   string
	values      []record.Value
	policy      *verdict.Policy
	now         int32
	records     []record.Record
	generations map[[3]string]uint32
}

// lostPolicy is the example treaty among three. The origin has revoked a thief, and may have been dropped.
func lostPolicy(t *testing.T, dropped bool) *verdict.Policy {
	var crossings []timeline.Crossing
	var members []treaty.Member
	for _, name := range []string{home, third, origin} {
		for _, m := range members {
			crossings = append(crossings, timeline.Crossing{A: timeline.EraKey{Network: m.Name, Era: era}, B: timeline.EraKey{Network: name, Era: era}})
		}
		members = append(members, treaty.Member{Name: name, RootKey: name})
	}
	parse := func(members []treaty.Member) *treaty.Treaty {
		terms, err := treaty.Parse(treaty.Example(members))
		if err != nil {
			t.Fatal(err)
		}
		return terms
	}
	b := verdict.Basis{Treaty: parse(members), Revoked: []verdict.Source{{Network: origin, Name: "thief"}}, Order: timeline.NewOrder(timeline.Evidence{Crossings: crossings}), Version: fmt.Sprint(dropped)}
	if dropped {
		b.Earlier, b.Treaty = []*treaty.Treaty{b.Treaty}, parse(members[:2])
		b.Treaty.Version = 2
	}
	return verdict.NewPolicy(b)
}

func oneOf[T any](s *story, all ...T) T { return all[s.IntN(len(all))] }

func idsOfPartition(n int) (ids []string) {
	for i := 0; len(ids) < n; i++ {
		if name := fmt.Sprint("road/", i); record.PartitionOf(name) == key.Partition {
			ids = append(ids, name)
		}
	}
	return ids
}

func newStory(seed uint64, policy *verdict.Policy) *story {
	s := &story{Rand: rand.New(rand.NewPCG(seed, 67)), policy: policy, generations: map[[3]string]uint32{}}
	s.ids = idsOfPartition(oneOf(s, 1, 1, 2, 3, 4))
	number, text := func(n int64) record.Value { return record.NumberValue(n, 0) }, record.TextValue
	if s.attribute, s.values = "status", []record.Value{text("closed"), text("restricted"), text("open"), text("open"), text("open")}; s.IntN(3) == 0 {
		s.attribute, s.values = "water_depth_cm", []record.Value{number(5), number(5), number(5), number(25), number(60)}
	}
	s.values = append(s.values, record.Value{Kind: record.Withdrawn})
	for i := 1; i < len(s.ids); i++ {
		for _, network := range []string{home, third, origin} {
			if s.IntN(4) > 0 {
				s.say(network, "same", s.ids[i-1], s.ids[i])
			}
		}
	}
	return s
}

// stamp lets seconds, minutes or hours pass.
func (s *story) stamp() record.Stamp {
	s.now += oneOf[int32](s, 8, 8, 600, 6000, 30000)
	return record.Stamp{Era: era, Earliest: s.now, Latest: s.now + 4}
}

func (s *story) say(network, word, a, b string) {
	s.generations[[3]string{network, a, b}]++
	for _, pair := range [][2]string{{a, b}, {b, a}} {
		r := sameas.Record(pair[0], pair[1], word, s.generations[[3]string{network, a, b}])
		r.Teller, r.Stamp = record.Intern(network, "chief", sameas.Boot, "roads", treaty.ExampleLevel(network, 4)), record.Stamp{Era: era, Earliest: s.now, Latest: s.now + 4}
		s.records = append(s.records, r)
	}
}

// step adds a word on a link, a report, a listing, a bulletin, a ruling or a notice.
func (s *story) step(network string) {
	if len(s.ids) > 1 && s.IntN(4) == 0 {
		i := 1 + s.IntN(len(s.ids)-1)
		s.stamp()
		s.say(network, oneOf(s, "same", "apart", "undo"), s.ids[i-1], s.ids[i])
		return
	}
	r := record.Record{Thing: oneOf(s, s.ids...), Attribute: s.attribute, Seq: uint64(len(s.records) + 1), Value: oneOf(s, s.values...), ObservedAt: record.NoReading, Stamp: s.stamp(), Extra: &record.Extra{}}
	source, boot, grade := oneOf(s, "crew", "crew", "crew", "other crew", "resident", "thief", "chief", "list", "radio", record.NoticeSource), "b1", 3
	switch source {
	case "resident":
		grade = 0
	case "list":
		boot, r.Seq = record.ListBoot+"roads", r.Seq<<record.RevisionShift
	case "radio":
		r.Extra.Bulletin = fmt.Sprint("nws:flood-", r.Seq)
	case "chief":
		var named []record.ID
		for _, in := range s.read(judge(s.policy, s.records), r.Thing, 0).Inputs {
			named = append(named, in.ID)
		}
		grade, r.Extra.Ruling = 4, record.NewTimedRuling(named, oneOf(s, 0, 0, time.Hour))
	case record.NoticeSource:
		r.Value, r.Confidence = record.Value{Kind: record.Withdrawn}, record.Doubt
	default:
		if r.Confidence = oneOf[uint8](s, 0, 0, 0, 20); s.IntN(6) == 0 {
			r.Stamp = r.Stamp.Unbound(oneOf(s, 0, record.UnknownWait))
		}
	}
	if r.Extra.Ruling == "" && r.Value.Kind != record.Withdrawn && s.IntN(5) == 0 {
		until, _ := record.UntilOf(era.Label(time.Duration(s.now)*record.Tick + 10*time.Minute))
		r.Extra.Cites = until.AddTo("")
	}
	if *r.Extra == (record.Extra{}) {
		r.Extra = nil
	}
	r.Teller = record.Intern(network, source, boot, "roads", treaty.ExampleLevel(network, grade))
	s.records = append(s.records, r)
}

func judge(policy *verdict.Policy, records []record.Record) *picture.Picture {
	p := picture.New(policy)
	for i := range records {
		p.Partition(key.Partition).Apply(records[i : i+1])
	}
	return p
}

func (s *story) time(after time.Duration) timeline.Instant {
	return timeline.Instant{EraKey: timeline.EraKey{Network: home, Era: era}, MS: (time.Duration(s.now)*record.Tick + after).Milliseconds()}
}

// read gives the answer on an id, some time after the story's last record.
func (s *story) read(p *picture.Picture, id string, after time.Duration) (v answer.Verdict) {
	g := p.Gather(id, s.time(after)).Group(id, false)
	if all := g.Verdicts([]string{s.attribute}, picture.Span{Limit: 100}); len(all) > 0 {
		v = all[0]
		g.Heed(&v)
		return v
	}
	v.Value = record.Value{Kind: record.Withdrawn}
	return v
}

// eased reports whether an answer is less cautious than an earlier one, and is not queued.
func (s *story) eased(before, after answer.Verdict) bool {
	rule := s.policy.Rule(s.ids[0], s.attribute)
	lifted := before.Value.Kind != record.Withdrawn && rule.Lifts(after.Value, before.Value)
	if after.Value.Kind == record.Withdrawn { // to know nothing is no less cautious than a harmless reading
		lifted = lifted && !rule.Numeric
	}
	return after.Rank == 0 && (lifted || before.Hazard && !after.Hazard || after.Clear && !before.Clear)
}

func tell(records []record.Record) string {
	var b strings.Builder
	for _, r := range records {
		c := verdict.ClaimOf(&r)
		fmt.Fprintln(&b, r.Teller.Network, r.Teller.Source, r.Thing, r.Attribute, r.Value, c.Lineage, "confidence", r.Confidence, "until", c.Until, r.Stamp.Earliest, r.Stamp.Latest)
	}
	return b.String()
}

// loseSummary has a replica hold all of a story but the origin's last records, show their summary, and lose it.
// It returns the answers while the summary stood, what was held and lost, and the doubts.
func (s *story) loseSummary(t *testing.T, later time.Duration) (before []answer.Verdict, held, lost, doubts []record.Record) {
	for range 2 + s.IntN(7) {
		s.step(oneOf(s, origin, origin, origin, home, third))
	}
	s.step(origin)
	slices.SortStableFunc(s.records, func(a, b record.Record) int { return -strings.Compare(a.Teller.Network, b.Teller.Network) })
	history = s.records
	all := uint64(slices.IndexFunc(append(slices.Clip(history), record.Record{Teller: record.Nobody}), func(r record.Record) bool { return r.Teller.Network != origin }))
	come := all - 1 - s.Uint64N(min(all, 4))
	base := s.Uint64N(come + 1)

	r := &replica{T: t, disk: memdisk.New(0, 0).Mount(), policy: s.policy}
	r.start()
	for _, part := range [][2]uint64{{0, base}, {base, come}} {
		if part[0] < part[1] {
			r.receive(part[0], part[1])
		}
	}
	for i := all; i < uint64(len(history)); i++ {
		r.logs.blocks = append(r.logs.blocks, frontier.Span{Log: frontier.Log{Origin: history[i].Teller.Network, Life: 1, Partition: key.Partition}, Range: frontier.Range{From: i, To: i + 1}})
	}
	r.Picture.Now = func() timeline.Instant { return s.time(later) }
	r.keep(r.opening(All, base, all))
	r.Look(key, r.known)
	for _, id := range s.ids {
		before = append(before, s.read(r.Picture, id, later))
	}
	r.left = true
	r.must(r.Bequeath(key, r.standingOf, func(warnings []Warning) error {
		for _, w := range warnings {
			doubts = append(doubts, w.Doubt(s.policy, home, timeline.Reading{Era: era, Latest: int64(s.now+8) * timeline.TickMS}))
		}
		return nil
	}))
	return before, slices.Concat(history[:come], history[all:]), history[come:all], doubts
}

func TestNoFactIsLessCautiousOnceASummaryIsLost(t *testing.T) {
	truth := history
	defer func() { history = truth }()
	whole, reduced := lostPolicy(t, false), lostPolicy(t, true)
	seeds, failed := *lostSeeds, 0
	if testing.Short() {
		seeds /= 10
	}
	for seed := range uint64(seeds) {
		s := newStory(seed, whole)
		later, then := oneOf(s, time.Minute, 2*time.Hour), oneOf(s, whole, reduced)
		before, held, lost, doubts := s.loseSummary(t, later)
		left := judge(then, slices.Concat(held, doubts))
		for i, id := range s.ids {
			after := s.read(left, id, later)
			// A summary queues some facts for what it cannot say, and a treaty changes others. Those need only be as cautious as the records would make them.
			if s.eased(before[i], after) && s.eased(s.read(judge(then, s.records), id, later), after) {
				if failed++; failed <= 4 {
					t.Errorf("seed %d, dropped %v: %s was\n%q %v and is\n%q\nheld:\n%slost:\n%sdoubts:\n%s", seed, then == reduced, id, before[i].Sentence, before[i].Reasons, after.Sentence, tell(held), tell(lost), tell(doubts))
				}
				break
			}
		}
	}
	if failed > 0 {
		t.Errorf("%d of %d stories eased a fact", failed, seeds)
	}
}

// lose returns the doubts that a replica saves, which holds a story's first records, once their summary is lost. All that follows is the origin's.
func (s *story) lose(t *testing.T, held int) (doubts []record.Record) {
	truth := history
	defer func() { history = truth }()
	history = slices.DeleteFunc(slices.Clone(s.records), func(r record.Record) bool { return r.Teller.Network != origin })
	all := uint64(len(history))
	come := all - uint64(len(s.records)-held)
	r := &replica{T: t, disk: memdisk.New(0, 0).Mount(), policy: s.policy, left: true}
	r.start()
	r.receive(0, come)
	r.keep(r.opening(All, come, all))
	r.must(r.Bequeath(key, r.standingOf, func(warnings []Warning) error {
		for _, w := range warnings {
			doubts = append(doubts, w.Doubt(s.policy, home, timeline.Reading{Era: era, Latest: int64(s.now+4) * timeline.TickMS}))
		}
		return nil
	}))
	return doubts
}

// emptyStory has four ids, and nothing said of them.
func emptyStory(t *testing.T, attribute string) *story {
	s := &story{Rand: rand.New(rand.NewPCG(0, 0)), policy: lostPolicy(t, false), attribute: attribute, generations: map[[3]string]uint32{}}
	s.ids = idsOfPartition(4)
	return s
}

func (s *story) report(network, id string, value record.Value, extra *record.Extra) {
	s.now += 6000
	s.records = append(s.records, record.Record{
		Thing: id, Attribute: s.attribute, Seq: uint64(len(s.records)), Value: value, ObservedAt: record.NoReading, Extra: extra,
		Teller: record.Intern(network, "crew", "b1", "roads", treaty.ExampleLevel(network, 3)), Stamp: record.Stamp{Era: era, Earliest: s.now, Latest: s.now + 4},
	})
}

func TestALostSummaryTakesBackNoHarmlessReport(t *testing.T) {
	open, past := record.TextValue("open"), &record.Extra{Cites: record.Until(era.Label(time.Minute).Unix()).AddTo("")}
	for name, c := range map[string]struct {
		attribute    string
		held, lost   record.Value
		extra        *record.Extra
		staysInQueue bool
	}{
		"a reading short of a hazard": {"water_depth_cm", record.NumberValue(5, 0), record.NumberValue(25, 0), nil, true},
		"an all-clear that has ended": {"status", open, open, past, true},
		"the same all-clear again":    {"status", open, open, nil, false},
	} {
		s := emptyStory(t, c.attribute)
		s.report(origin, s.ids[0], c.held, nil)
		s.report(origin, s.ids[0], c.lost, c.extra)
		v := s.read(judge(s.policy, append(s.lose(t, 1), s.records[0])), s.ids[0], time.Minute)
		if v.Value != c.lost || v.Rank > 0 != c.staysInQueue {
			t.Errorf("%s: %s", name, v.Sentence)
		}
	}
}

func TestALostPartingInAChainClearsNoRoad(t *testing.T) {
	s := emptyStory(t, "status")
	s.report(home, s.ids[0], record.TextValue("closed"), nil)
	s.report(home, s.ids[3], record.TextValue("open"), nil)
	for i, signers := range [][]string{{home, third}, {home, origin}, {home, third}} {
		for _, network := range signers {
			s.say(network, "same", s.ids[i], s.ids[i+1])
		}
	}
	held := slices.Clone(s.records)
	if v := s.read(judge(s.policy, held), s.ids[0], time.Minute); !v.Clear {
		t.Fatalf("the chain has opened nothing: %s", v.Sentence)
	}
	s.say(origin, "apart", s.ids[1], s.ids[2])
	doubts, dropped := s.lose(t, len(held)), lostPolicy(t, true)
	pair := func(policy *verdict.Policy, records ...[]record.Record) sameas.State {
		return judge(policy, slices.Concat(records...)).Gather(s.ids[1], s.time(0)).Group(s.ids[1], false).Pairs()[1].State
	}
	for _, policy := range []*verdict.Policy{s.policy, dropped} {
		if v := s.read(judge(policy, slices.Concat(held, doubts)), s.ids[0], time.Minute); !v.Hazard {
			t.Errorf("under treaty %d: %s", policy.Treaty.Version, v.Sentence)
		}
	}
	if state := pair(s.policy, s.records, doubts); state != sameas.Disputed {
		t.Errorf("once the parting has come, the pair is %s", state)
	}
	s.now += 100
	s.say(home, "same", s.ids[1], s.ids[2])
	again := s.records[len(s.records)-2:]
	if member, left := pair(s.policy, held, doubts, again), pair(dropped, held, doubts, again); member != sameas.Proposed || left == member {
		t.Errorf("after the importer's next word the pair is %s, and %s once the origin has left", member, left)
	}
}
