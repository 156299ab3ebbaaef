package verdict_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

var coded = flag.Uint64("coded", 8, "one in this many facts' rows goes through the codec, which is most of the cost")

// eachFederation is eachWorld with three networks, of which one may have left, and with witnesses and other grains.
func eachFederation(t *testing.T, property func(m *merge, records []record.Record) error) {
	three := append(slices.Clip(networks), "ulmark")
	treaties := []*treaty.Treaty{treatyOf(t, three), exampleTreaty(t), treatyOf(t, three, "credible_confidence = 50", "credible_confidence = 50\ngrain = \"5m\"")}
	for _, edits := range amendments[1:] {
		treaties = append(treaties, treatyOf(t, three, edits...))
	}
	eachWorldOf(t, three, treaties, func(w *world, records []record.Record) error {
		return property(&merge{world: w, home: pick(w, three...), homes: map[string]*verdict.Policy{}, rows: map[string][]verdict.Entry{}}, records)
	})
}

// A merge is what one network holds of a fact while the others' histories cross.
type merge struct {
	*world
	home   string
	asked  int
	homes  map[string]*verdict.Policy
	rows   map[string][]verdict.Entry
	beside []record.Record // and its own
}

func from(network string, records []record.Record) []record.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.Teller.Network != network })
}

// atHome returns the policy of a network that holds no other's documents.
func (m *merge) atHome(network string) *verdict.Policy {
	if m.homes[network] == nil {
		m.homes[network] = m.alone(network)
	}
	return m.homes[network]
}

func (w *world) alone(network string) *verdict.Policy {
	return w.with(func(b *verdict.Basis) {
		b.Revoked = slices.DeleteFunc(slices.Clone(b.Revoked), func(s verdict.Source) bool { return s.Network != network })
		b.Overdrawn = slices.DeleteFunc(slices.Clone(b.Overdrawn), func(n string) bool { return n != network })
		b.Order = timeline.NewOrder(timeline.Evidence{
			Crossings: slices.DeleteFunc(slices.Clone(w.evidence.Crossings), func(c timeline.Crossing) bool { return c.A.Network != network || c.B.Network != network }),
			Caps:      slices.DeleteFunc(slices.Clone(w.evidence.Caps), func(c timeline.Cap) bool { return c.Era.Network != network }),
		})
	})
}

func (m *merge) row(network string, records []record.Record, q verdict.Question) []verdict.Entry {
	claims, idOf := claimsOf(from(network, records))
	if len(claims) == 0 {
		return nil
	}
	return slices.Clone(m.judge().Row(m.atHome(network), m.thing, m.attribute, claims, idOf, q).Entries)
}

// send takes a row through the codec, and leaves it with the importer.
func (m *merge) send(network string, row summary.Row) error {
	if m.seed%*coded != 0 {
		for i := range row.Entries {
			t := row.Entries[i].Teller
			row.Entries[i].Teller = record.Intern(t.Network, t.Source, record.JoinBoot("", t.WitnessName), t.Authority, t.Level)
		}
		entries, err := row.Apply(m.rows[network])
		m.rows[network] = entries
		return err
	}
	w := summary.NewWriter(m.policy)
	w.Add(&summary.Thing{Name: m.thing, Rows: []summary.Row{row}})
	body, err := w.Close()
	if err != nil {
		return err
	}
	rows, err := summary.Open(network, record.PartitionOf(m.thing), body)
	if err != nil {
		return err
	}
	reader := rows.Read()
	thing := reader.Next()
	if thing == nil {
		return reader.Err()
	}
	m.rows[network], err = thing.Rows[0].Apply(m.rows[network])
	return err
}

func (m *merge) partners() []string {
	return slices.DeleteFunc(slices.Clone(m.networks), func(n string) bool { return n == m.home })
}

// fetch gives the importer its own records, and a row of each partner's.
func (m *merge) fetch(records []record.Record) (err error) {
	m.beside = from(m.home, records)
	for _, network := range m.partners() {
		if row := m.row(network, records, verdict.Question{}); row != nil {
			err = errors.Join(err, m.send(network, summary.Row{Attribute: m.attribute, Entries: row}))
		}
	}
	return err
}

// patch brings a partner's row from some records to others, and answers a question.
func (m *merge) patch(network string, before, after []record.Record, q verdict.Question) error {
	made := func(records []record.Record, q verdict.Question) summary.Draft {
		claims, idOf := claimsOf(from(network, records))
		return summary.DraftOf(m.judge().Row(m.atHome(network), m.thing, m.attribute, claims, idOf, q), idOf)
	}
	if len(from(network, after)) == 0 {
		return nil
	}
	if m.rows[network] == nil {
		return m.send(network, summary.Row{Attribute: m.attribute, Entries: m.row(network, after, q)})
	}
	if len(from(network, before)) == len(from(network, after)) && q.Empty() {
		return nil
	}
	return m.send(network, summary.Diff(m.attribute, made(before, verdict.Question{}), made(after, q)))
}

// ask puts the importer's questions to each partner, once.
func (m *merge) ask(records []record.Record) (err error) {
	for _, network := range m.partners() {
		claims, idOf := m.held()
		if q := m.judge().Ask(m.policy, m.thing, m.attribute, claims, idOf, network); !q.Empty() {
			err = errors.Join(err, m.patch(network, records, records, q))
		}
	}
	return err
}

func (m *merge) held() ([]verdict.Claim, func(int) record.ID) {
	claims, _ := claimsOf(m.beside)
	var ids []record.ID
	for i := range m.beside {
		ids = append(ids, m.beside[i].ID())
	}
	for _, network := range m.networks {
		for _, e := range m.rows[network] {
			claims, ids = append(claims, e.Claim), append(ids, e.ID)
		}
	}
	return claims, func(i int) record.ID { return ids[i] }
}

func (m *merge) early() verdict.Verdict {
	claims, idOf := m.held()
	return m.judge().Decide(m.policy, m.thing, m.attribute, claims, idOf)
}

// A vote is a counted input, and who is credited with it.
type vote struct {
	network, source, witness, authority, level, ref string
	value                                           record.Value
	input                                           verdict.Input
}

// addVotes also gives one to each authority that has any input.
func addVotes(votes map[vote]int, claims []verdict.Claim, v verdict.Verdict, sign int) {
	heard := map[string]bool{}
	for i, in := range v.Inputs {
		if authority := claims[i].Teller.Authority; (in.Role.IsInput() && in.Role != verdict.RoleAwaiting || claims[i].Marks.IsToken()) && !heard[authority] {
			heard[authority] = true
			votes[vote{authority: authority}] += sign
		}
		if c, t := claims[i], claims[i].Teller; in.Role.Counted() {
			in.Flags = 0
			votes[vote{t.Network, t.Source, t.WitnessName, t.Authority, t.Level, c.Ref, c.Value, in}] += sign
		}
	}
}

// equalsWhole also compares who is credited with each vote.
func (m *merge) equalsWhole(records []record.Record) error {
	want, votes := m.decide(records), map[vote]int{}
	claims, _ := claimsOf(records)
	addVotes(votes, claims, want, -1)
	got := m.early()
	claims, _ = m.held()
	addVotes(votes, claims, got, 1)
	for v, excess := range votes {
		if excess != 0 {
			return fmt.Errorf("at %s, the vote %+v is off by %d", m.home, v, excess)
		}
	}
	if err := sameVerdict(got, want); err != nil {
		return fmt.Errorf("at %s, %w", m.home, err)
	}
	return nil
}

// hidesNoHazard is what holds while the importer waits for an answer or a patch.
func (m *merge) hidesNoHazard(records []record.Record) error {
	want := m.decide(records)
	if got := m.early(); want.Hazard && !got.Hazard && got.Rank == 0 {
		return fmt.Errorf("at %s, with %d records at hand, the early picture is %s, and in no queue", m.home, len(m.beside), gist(got))
	}
	return nil
}

// isRightOrQueued is what holds while later records wait for a patch. An answer that a picture point
// vouches for is the whole merge's on the records before them, and they free or hide no hazard.
func (m *merge) isRightOrQueued(before, after []record.Record) error {
	if m.early().Reasons&verdict.ReasonIncompleteSummary != 0 {
		return nil
	}
	counted := slices.Concat(before, slices.DeleteFunc(slices.Clone(after[len(before):]), func(r record.Record) bool { return m.rows[r.Teller.Network] != nil }))
	return errors.Join(m.equalsWhole(counted), m.hidesNoHazard(after), m.hidesNoLimit(after))
}

// hidesNoLimit is hidesNoHazard for a number or a listed value that is merely more cautious.
func (m *merge) hidesNoLimit(records []record.Record) error {
	rule := m.policy.Rule(m.thing, m.attribute)
	want := rule.Read(m.decide(records).Value)
	got := m.early()
	if shown := rule.Read(got.Value); got.Rank == 0 && want.Sense == treaty.Clear && shown.Sense == treaty.Clear && want.Compare(&shown) < 0 && !rule.Agrees(&want, &shown) {
		return fmt.Errorf("at %s the early picture is %s, and in no queue, where the records give %v", m.home, gist(got), want.Value)
	}
	return nil
}

// endsAsTheWholeMerge fetches the partners' rows, and asks what they lack if the verdict says so.
func (m *merge) endsAsTheWholeMerge(records []record.Record) error {
	if err := m.fetch(records); err != nil {
		return err
	}
	if m.early().Reasons&verdict.ReasonIncompleteSummary == 0 {
		return m.equalsWhole(records)
	}
	m.asked++
	return errors.Join(m.ask(records), m.equalsWhole(records))
}

func TestEarlyPictureEqualsTheWholeMerge(t *testing.T) {
	t.Parallel()
	waited := 0
	eachFederation(t, func(m *merge, records []record.Record) error {
		err := m.endsAsTheWholeMerge(records)
		waited += m.asked
		return err
	})
	if waited == 0 {
		t.Error("no fact waited for an answer")
	}
}

func TestEarlyPictureFollowsLaterReportsAndRulings(t *testing.T) {
	t.Parallel()
	eachFederation(t, func(m *merge, records []record.Record) error {
		cut := 1 + m.IntN(len(records))
		if err := errors.Join(m.fetch(records[:cut]), m.ask(records[:cut])); err != nil {
			return err
		}
		for cut < len(records) {
			before, after := records[:cut], records[:min(cut+pick(m.world, 1, 1, 3, 60), len(records))]
			m.beside = append(m.beside, after[cut:]...)
			if err := m.isRightOrQueued(before, after); err != nil {
				return fmt.Errorf("from %d to %d: %w", cut, len(after), err)
			}
			var err error
			for _, network := range m.partners() {
				err = errors.Join(err, m.patch(network, before, after, verdict.Question{}))
			}
			m.beside = from(m.home, after)
			if err := errors.Join(err, m.ask(after), m.equalsWhole(after)); err != nil {
				return fmt.Errorf("patched from %d to %d: %w", cut, len(after), err)
			}
			cut = len(after)
		}
		return nil
	})
}

// An officer rules on the records, and the ruling holds wherever rows stand in for them.
func TestRulingAfterTheSummaryHolds(t *testing.T) {
	t.Parallel()
	ruled := 0
	eachFederation(t, func(m *merge, records []record.Record) error {
		var weighed []record.ID
		for i, in := range m.decide(records).Inputs {
			if in.Role.Counted() || in.Flags&verdict.Unanswered != 0 || lineage(&records[i]) == verdict.Ruling {
				weighed = append(weighed, records[i].ID())
			}
		}
		author := pick(m.world, m.networks...)
		after := append(slices.Clip(records), record.Record{
			Thing: m.thing, Attribute: m.attribute, Teller: record.Intern(author, "officer", "a", "test", treaty.ExampleLevel(author, 4)),
			Value: m.value(), Stamp: m.stamp(), ObservedAt: record.NoReading, Extra: &record.Extra{Ruling: record.NewTimedRuling(weighed, 0)},
		})
		err := m.fetch(records)
		if m.beside = from(m.home, after); author != m.home {
			err = errors.Join(err, m.patch(author, records, after, verdict.Question{}))
		}
		if err = errors.Join(err, m.ask(after)); m.early().Rule == verdict.Ruled {
			ruled++
		}
		return errors.Join(err, m.equalsWhole(after))
	})
	if ruled == 0 {
		t.Error("no ruling settled a fact")
	}
}

func TestRevocationAfterTheSummaryHidesNoHazard(t *testing.T) {
	t.Parallel()
	eachFederation(t, func(m *merge, records []record.Record) error {
		if err := errors.Join(m.fetch(records), m.ask(records)); err != nil {
			return err
		}
		thief := pick(m.world, records...).Teller
		m.policy = m.with(func(b *verdict.Basis) {
			b.Revoked = append(slices.Clip(b.Revoked), verdict.Source{Network: thief.Network, Name: thief.Source})
		})
		if err := m.hidesNoHazard(records); err != nil {
			return fmt.Errorf("with %s/%s revoked: %w", thief.Network, thief.Source, err)
		}
		if clear(m.homes); thief.Network != m.home {
			if err := m.send(thief.Network, summary.Row{Attribute: m.attribute, Entries: m.row(thief.Network, records, verdict.Question{})}); err != nil {
				return err
			}
		}
		return errors.Join(m.ask(records), m.equalsWhole(records))
	})
}

// plainMerge is tessaly's, of a road's status, under the example treaty.
func plainMerge(t *testing.T) *merge {
	w := &world{thing: "road/1", attribute: "status", networks: networks, policy: verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)})}
	return &merge{world: w, home: "tessaly", homes: map[string]*verdict.Policy{}, rows: map[string][]verdict.Entry{}}
}

func (m *merge) says(source, boot string, grade int, value string, minute int32, extra *record.Extra) record.Record {
	const network = "norvale"
	return record.Record{
		Thing: m.thing, Attribute: m.attribute, Teller: record.Intern(network, source, boot, "test", treaty.ExampleLevel(network, grade)), Value: record.TextValue(value),
		Stamp: record.Stamp{Era: 1, Earliest: minute * ticksPerMinute, Latest: minute*ticksPerMinute + 4}, ObservedAt: record.NoReading, Extra: extra,
	}
}

// The row leaves out the second telling. Once the others' lowly sources are revoked, no other reason would queue the fact.
func TestRevokedTellerMayHaveHiddenARetelling(t *testing.T) {
	m, bulletin := plainMerge(t), &record.Extra{Bulletin: "urn:bulletin:1"}
	records := []record.Record{m.says("s1", "a", 0, "closed", 1, bulletin), m.says("s2", "a", 0, "closed", 2, bulletin), m.says("s3", "a", 0, "closed", 3, bulletin)}
	if err := m.fetch(records); err != nil || len(m.rows["norvale"]) != 2 {
		t.Fatal(err, m.rows)
	}
	m.policy = m.with(func(b *verdict.Basis) {
		b.Revoked = []verdict.Source{{Network: "norvale", Name: "s1"}, {Network: "norvale", Name: "s3"}}
	})
	if err := m.hidesNoHazard(records); err != nil || !m.decide(records).Hazard {
		t.Error(err, gist(m.decide(records)))
	}
}

// Which of two equal tellings stands for a bulletin goes by boot, which a row lacks, and a ruling may name only that one.
func TestRowKeepsTheOrderOfBoots(t *testing.T) {
	for _, grades := range [][2]int{{1, 3}, {3, 1}} {
		m, bulletin := plainMerge(t), &record.Extra{Bulletin: "urn:bulletin:1"}
		records := []record.Record{m.says("s1", "a", grades[0], "closed", 1, bulletin), m.says("s1", "b", grades[1], "closed", 1, bulletin)}
		records = append(records, m.says("officer", "a", 4, "open", 2, &record.Extra{Ruling: record.NewTimedRuling([]record.ID{records[0].ID()}, 0)}))
		if err := errors.Join(m.fetch(records), m.equalsWhole(records)); err != nil || m.early().Rule != verdict.Ruled {
			t.Error(grades, err, gist(m.early()))
		}
	}
}

// The copy's stamp is false, and the whole merge goes by the narrower one.
func TestARetryBesideARowAnswersNoHazard(t *testing.T) {
	m := plainMerge(t)
	records := []record.Record{m.says("s1", "a", 3, "open", 1, nil), m.says("s2", "a", 3, "closed", 2, nil), m.says("s1", "a", 3, "open", 60, nil)}
	records[2].Stamp.Latest += 100
	err := m.fetch(records[:2])
	m.beside = records[2:]
	if v := m.early(); err != nil || !m.decide(records).Hazard || !m.early().Hazard || v.Inputs[0].Role != verdict.RoleAwaiting {
		t.Error(err, gist(m.early()), gist(m.decide(records)))
	}
}

func TestOnlyGraverNewsCountsBesideARow(t *testing.T) {
	for _, c := range []struct {
		was, news, shown string
		queued           bool
	}{
		{"open", "closed", "closed", true},
		{"open", "restricted", "restricted", true},
		{"open", "open", "open", false},
		{"closed", "open", "closed", false},
	} {
		m := plainMerge(t)
		err := m.fetch([]record.Record{m.says("s1", "a", 3, c.was, 1, nil)})
		m.beside = []record.Record{m.says("s2", "a", 3, c.news, 60, nil)}
		if v := m.early(); err != nil || v.Value.Text != c.shown || (v.Rank > 0) != c.queued {
			t.Errorf("%+v: %v, %s, rank %d", c, err, gist(v), v.Rank)
		}
	}
}

func TestARetryBesideARowHidesNoNewHazard(t *testing.T) {
	m := plainMerge(t)
	records := []record.Record{m.says("s1", "a", 4, "open", 12, nil), m.says("s1", "a", 4, "open", 60, nil), m.says("s2", "a", 2, "closed", 10, nil)}
	records[1].Stamp.Latest += 100
	err := m.fetch(records[:1])
	if m.beside = records[1:]; errors.Join(err, m.hidesNoHazard(records)) != nil || !m.decide(records).Hazard {
		t.Error(err, gist(m.early()), gist(m.decide(records)))
	}
}

func TestALowerLimitBesideARowCountsOrIsQueued(t *testing.T) {
	for _, c := range []struct {
		tonnes     int64
		confidence uint8
		queued     bool
	}{{3, 0, true}, {3, 1, true}, {40, 0, false}, {60, 0, false}} {
		m := plainMerge(t)
		m.thing, m.attribute = "bridge/1", "load_limit_t"
		was, news := m.says("s1", "a", 3, "40", 1, nil), m.says("s1", "a", 3, fmt.Sprint(c.tonnes), 2, nil)
		news.Seq, news.Confidence = 1, c.confidence
		err := m.fetch([]record.Record{was})
		m.beside = []record.Record{news}
		if v := m.early(); err != nil || (v.Rank > 0) != c.queued {
			t.Errorf("%+v: %v, %s, rank %d", c, err, gist(v), v.Rank)
		}
	}
}

func TestAnEntrysOwnRecordIsNotListedBesideIt(t *testing.T) {
	m := plainMerge(t)
	records := []record.Record{m.says("s1", "a", 3, "open", 1, nil), m.says("s2", "a", 3, "open", 2, nil)}
	err := errors.Join(m.fetch(records[:1]), m.patch("norvale", records[:1], records, verdict.Question{}))
	if m.beside = records[1:]; err != nil || m.early().Inputs[0].Role != verdict.RoleCopy {
		t.Error(err, m.early().Inputs)
	}
}

// An officer rules on rows alone, by the likenesses of some of their entries. The records then give the same verdict.
func TestRulingByLikenessGivesTheWholeMerge(t *testing.T) {
	t.Parallel()
	ruled := 0
	eachFederation(t, func(m *merge, records []record.Record) error {
		if err := m.fetch(records); err != nil {
			return err
		}
		m.beside = from(m.home, records)
		claims, idOf := m.held()
		var weighed []record.ID
		for i, c := range claims {
			if by := c.Teller; c.Marks == 0 {
				weighed = append(weighed, idOf(i))
			} else if m.IntN(10) > 0 {
				like := record.LikenessOf(by.Network, by.Source, by.WitnessName, by.Authority, by.Level, c.Ref, c.Value, c.Confidence, c.Stamp.Era)
				weighed = append(weighed, like.Until(c.Stamp.Latest-pick[int32](m.world, 0, 0, 0, 1)))
			}
		}
		after := append(slices.Clip(records), record.Record{
			Thing: m.thing, Attribute: m.attribute, Teller: record.Intern(m.home, "officer", "a", "test", treaty.ExampleLevel(m.home, 4)),
			Value: m.value(), Stamp: m.stamp(), ObservedAt: record.NoReading, Extra: &record.Extra{Ruling: record.NewTimedRuling(weighed, 0)},
		})
		m.beside = from(m.home, after)
		err := m.ask(after)
		if v := m.early(); v.Rule == verdict.Ruled && v.Opposition > 0 {
			ruled++
		}
		return errors.Join(err, m.equalsWhole(after))
	})
	if ruled == 0 {
		t.Error("no ruling settled a fact")
	}
}
