package picture

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

const idA, idB, idC, twinOfA = "bridge/a", "bridge/b", "bridge/c", "bridge/A"

var threeNetworks = []string{"norvale", "tessaly", "ormond"}

// A saga is what three networks have said of one attribute of some ids, an hour apart.
type saga struct {
	*testing.T
	attribute string
	records   []record.Record
	treaties  []*treaty.Treaty
	revoked   []verdict.Source
}

func newSaga(t *testing.T, attribute string) *saga {
	s := &saga{T: t, attribute: attribute}
	s.sign(threeNetworks...)
	return s
}

func (s *saga) sign(names ...string) { s.treaties = append(s.treaties, s.draft(names)) }

// draft returns the next treaty: the example after some edits, each old text then new.
func (s *saga) draft(names []string, edits ...string) *treaty.Treaty {
	var members []treaty.Member
	for _, name := range names {
		members = append(members, treaty.Member{Name: name, RootKey: name})
	}
	terms, err := treaty.Parse([]byte(strings.NewReplacer(edits...).Replace(string(treaty.Example(members)))))
	if err != nil {
		s.Fatal(err)
	}
	terms.Version = len(s.treaties) + 1
	return terms
}

func (s *saga) add(network int, source string, grade int, r record.Record) *record.Record {
	name, at := threeNetworks[network], int32(len(s.records))*60*240
	r.Teller, r.ObservedAt = record.Intern(name, source, "b", "roads", treaty.ExampleLevel(name, grade)), record.NoReading
	r.Seq, r.Stamp = uint64(len(s.records)+1), record.Stamp{Era: eraOf(network, 0), Earliest: at, Latest: at + 4}
	s.records = append(s.records, r)
	return &s.records[len(s.records)-1]
}

func valueFor(value any) record.Value {
	switch v := value.(type) {
	case string:
		return record.TextValue(v)
	case int:
		return record.NumberValue(int64(v), 0)
	}
	return record.Value{Kind: record.Withdrawn}
}

func (s *saga) say(network int, id string, value any) *record.Record {
	return s.add(network, "crew", 3, record.Record{Thing: id, Attribute: s.attribute, Value: valueFor(value)})
}

// rule names all that the id shows, as a store does.
func (s *saga) rule(id string, value any) { s.ruleAs(0, "chief", id, value) }

func (s *saga) ruleAs(network int, author, id string, value any) {
	var named []record.ID
	for _, in := range s.read(id).Inputs {
		named = append(named, in.ID)
	}
	cites, _ := json.Marshal(answer.RuledWith{SameAs: s.group(id).SameAs()})
	s.add(network, author, 4, record.Record{Thing: id, Attribute: s.attribute, Value: valueFor(value), Extra: &record.Extra{Cites: string(cites), Ruling: record.NewRuling(named)}})
}

func (s *saga) link(author, word, a, b string, networks ...int) {
	for _, network := range networks {
		generation := s.members(a).Node(a).Of(b, threeNetworks[network]).Next()
		s.add(network, author, 4, sameas.Record(a, b, word, generation))
		s.add(network, author, 4, sameas.Record(b, a, word, generation))
	}
}

func (s *saga) policy() *verdict.Policy {
	var e timeline.Evidence
	for _, pair := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
		key := func(n int) timeline.EraKey { return timeline.EraKey{Network: threeNetworks[n], Era: eraOf(n, 0)} }
		e.Crossings = append(e.Crossings, timeline.Crossing{A: key(pair[0]), B: key(pair[1]), Earliest: 50, Latest: 50, Back: 100})
	}
	last := len(s.treaties) - 1
	return verdict.NewPolicy(verdict.Basis{Treaty: s.treaties[last], Earlier: s.treaties[:last], Revoked: s.revoked, Order: timeline.NewOrder(e)})
}

func (s *saga) members(ids ...string) *Members {
	p := filled(s.policy(), s.records...)
	all := NewMembers(p.Policy(), timeline.Instant{}, 0)
	for missing := ids; len(missing) > 0; missing = all.Missing(ids, true) {
		m := p.Members(missing[:1], Wanted{}, 1)[0]
		if m.Thing == idA && slices.ContainsFunc(s.records, func(r record.Record) bool { return r.Thing == twinOfA }) {
			m.Twins = []string{twinOfA}
		}
		all.Add(m)
	}
	return all
}

func (s *saga) group(id string) *Group { return s.members(id).Group(id, false) }

func (s *saga) read(id string) answer.Verdict { return s.readIn(s.group(id)) }

func (s *saga) readIn(g *Group) answer.Verdict {
	for _, v := range g.Verdicts(g.Attributes(), allOf) {
		if g.Heed(&v); v.Attribute == s.attribute {
			return v
		}
	}
	return answer.Verdict{Summary: answer.Summary{Value: valueFor(nil)}}
}

// shows checks a read of the id, and its row in a list.
func (s *saga) shows(id string, value any, queued bool) {
	s.Helper()
	if v := s.read(id); v.Value != valueFor(value) || v.Rank > 0 != queued || queued && v.Clear {
		s.Errorf("%s shows %v for the reasons %v, want %v and queued %v: %s", id, v.Value, v.Reasons, value, queued, v.Sentence)
	}
	if !slices.ContainsFunc(s.group(id).Amendments()[0].rows, func(r amendedRow) bool {
		return r.attribute == s.attribute && r.value == valueFor(value) && r.rank > 0 == queued && (r.inputs > 0 || !queued)
	}) {
		s.Errorf("a list shows %s otherwise", id)
	}
}

func TestARuledWarningOrLimitHoldsForEachIDAfterAParting(t *testing.T) {
	t.Parallel()
	for attribute, values := range map[string][2]any{"status": {"open", "closed"}, "load_limit_t": {40, 3}} {
		for _, word := range []string{"apart", "undo"} {
			s := newSaga(t, attribute)
			s.say(0, idA, values[0])
			s.say(0, idB, values[0])
			s.link("duty", "same", idA, idB, 0, 1)
			s.link("duty", "same", idB, idC, 0, 2)
			s.rule(idA, values[1])
			s.link("duty", word, idA, idB, 0, 1)
			s.link("duty", word, idB, idC, 0, 2)
			s.shows(idB, values[1], false)
			s.shows(idC, values[1], attribute != "status") // nothing else bears out a limit there
			s.rule(idB, nil)
			s.shows(idB, values[0], false)
			s.shows(idA, values[1], false)
		}
	}
}

func TestAWithdrawalHoldsForEachIDAfterAParting(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	for network, id := range []string{idA, idB} {
		s.say(network, id, "closed")
		s.rule(id, "open")
	}
	s.link("duty", "same", idA, idB, 0, 1)
	s.rule(idA, nil)
	s.link("duty", "undo", idA, idB, 0, 1)
	s.shows(idA, "closed", false)
	s.shows(idB, "closed", false)
}

func TestARulingThatLoosensPassesToNoOtherID(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "load_limit_t")
	s.say(0, idA, 40)
	s.say(1, idB, 3)
	s.link("duty", "same", idA, idB, 0, 1)
	s.rule(idA, 10)
	s.link("duty", "apart", idA, idB, 0, 1)
	s.shows(idA, 10, false)
	s.shows(idB, 3, false)
}

func TestRevokingWhoSaidApartJoinsNothing(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.say(0, idA, "closed")
	s.link("duty", "same", idA, idC, 0, 1)
	s.link("duty", "same", idB, idC, 0, 2)
	s.link("engineer", "apart", idA, idB, 0)
	s.add(0, "other crew", 3, record.Record{Thing: idB, Attribute: "status", Value: valueFor("open")})
	s.revoked = []verdict.Source{{Network: "norvale", Name: "engineer"}}
	s.shows(idA, "closed", false)
	s.link("duty", "undo", idA, idB, 0)
	s.shows(idA, "open", false)
}

func TestATreatyThatJoinsIDsQueuesWhatThatOpens(t *testing.T) {
	t.Parallel()
	for _, signers := range [][]int{{0, 1}, {0}} {
		s := newSaga(t, "status")
		s.say(2*(len(signers)-1), idA, "closed")
		s.link("duty", "same", idA, idB, signers...)
		s.add(0, "other crew", 3, record.Record{Thing: idB, Attribute: "status", Value: valueFor("open")})
		s.shows(idA, "closed", false)
		s.sign(threeNetworks[:len(signers)]...)
		s.shows(idA, "open", true)
		s.rule(idA, "open")
		s.shows(idA, "open", false)
	}
}

func TestASuspendedLinkLeavesItsWarningInTheQueue(t *testing.T) {
	t.Parallel()
	for attribute, value := range map[string]any{"status": "closed", "load_limit_t": 3} {
		s := newSaga(t, attribute)
		s.say(0, idA, value)
		s.link("duty", "same", idA, idB, 0)
		s.shows(idB, nil, false)
		s.link("duty", "same", idA, idB, 1)
		if attribute == "status" {
			s.say(1, idB, nil)
		}
		s.revoked = []verdict.Source{{Network: "norvale", Name: "duty"}}
		s.shows(idB, value, true)
		s.link("chief", "undo", idA, idB, 0, 1)
		s.shows(idB, nil, false)
	}
}

func TestAnEchoSuspendsNoLink(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "load_limit_t")
	s.say(1, idB, 40)
	s.link("duty", "same", idA, idB, 0, 1)
	s.say(0, idA, 3)
	s.say(2, idB, 3).Extra = &record.Extra{Repeats: `{"network":"norvale","source":"crew","boot":"b","seq":6}`}
	s.shows(idB, 3, false)
}

func TestALowerLimitUnderAnotherIDWarns(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "load_limit_t")
	s.say(0, idA, 3)
	s.link("duty", "same", idA, idB, 0)
	s.say(1, idB, 40)
	s.shows(idB, 40, true)
	before := s.group(idA)
	s.link("duty", "same", idA, idB, 1)
	if opened := before.Opened(s.group(idA)); len(opened) != 1 {
		t.Errorf("the preview of lifting the limit lists %v", opened)
	}
}

// summarised returns the members as a partner has them, while one network's rows stand in for its claims.
func (s *saga) summarised(origin int, ids ...string) *Members {
	all, b := s.members(ids...), takeWorkspace()
	defer workspaces.GiveBack(b)
	for _, m := range all.byID {
		for i, e := range m.Facts {
			b.entry.Reset(e.Key)
			m.Facts[i].Claims = nil
			for _, c := range e.Claims {
				if c.Teller.Network == threeNetworks[origin] {
					b.entry.Claims = append(b.entry.Claims, c)
				} else {
					m.Facts[i].Claims = append(m.Facts[i].Claims, c)
				}
			}
			if len(b.entry.Claims) > 0 {
				for _, entry := range b.judge.Row(all.policy, m.Thing, e.Key.Attribute, b.lay(), b.idOf, verdict.Question{}).Entries {
					c := run.Claim{Claim: entry.Claim, Extra: &run.Extra{Ruling: entry.Ref}}
					copy(c.Extra.Digest[:], entry.ID[:])
					m.Facts[i].Claims = append(m.Facts[i].Claims, c)
				}
			}
		}
	}
	return all
}

func TestOnASummaryARulingOnLinkedIDsHoldsOrSaysThatItMayNot(t *testing.T) {
	t.Parallel()
	for _, values := range [][2]string{{"closed", "open"}, {"open", "closed"}} {
		s := newSaga(t, "status")
		s.say(0, idA, values[0])
		s.link("duty", "same", idA, idB, 0, 1)
		s.rule(idB, values[1])
		for range 2 {
			if got, want := s.readIn(s.summarised(0, idA).Group(idA, false)), s.read(idA); (got.Value != want.Value || got.Status != want.Status) && !slices.Contains(got.Reasons, "incomplete-summary") {
				t.Errorf("a summary gives %q, and the records %q", got.Sentence, want.Sentence)
			}
			s.link("duty", "undo", idA, idB, 0, 1)
		}
	}
}

func TestAnOldBulletinUnderTheOtherIDEndsNoFlood(t *testing.T) {
	t.Parallel()
	for _, told := range [][]any{{5, 80}, {5, nil, 80}} {
		s := newSaga(t, "water_depth_cm")
		s.link("duty", "same", idA, idB, 0, 1)
		for i, value := range told {
			s.say(0, idA, value).Extra = &record.Extra{Bulletin: fmt.Sprint("urn:bulletin:river:", i+1)}
		}
		s.say(0, idB, 5).Extra = &record.Extra{Bulletin: "urn:bulletin:river:1"}
		s.shows(idA, 80, false)
	}
}

func TestAPointUnderOneIDDoesNotShrinkTheOthersLine(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.say(1, idB, "open").Extra = &record.Extra{Location: `{"type":"LineString","coordinates":[[10,50],[12,50]]}`}
	s.say(0, idA, "closed").Extra = &record.Extra{Location: `{"type":"Point","coordinates":[10.5,50]}`}
	s.link("duty", "same", idA, idB, 0, 1)
	if s.read(idA).Geometry == "" {
		t.Error("the bridge has lost its line")
	}
}

func TestTheFirstSignerIsShownWhatAllSignaturesWouldOpen(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.say(0, idA, "closed")
	s.link("duty", "same", idA, idB, 0)
	s.say(1, idB, "open")
	if opened := s.group(idA).Opened(s.members(idA).signed([][2]string{{idA, idB}}, threeNetworks).Group(idA, false)); len(opened) != 1 {
		t.Errorf("the preview lists %v", opened)
	}
}

func TestRevokingOneOfTwoOfficersWhoDisagreedJoinsNothing(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.say(0, idA, "closed")
	s.link("duty", "same", idA, idB, 0, 1)
	s.add(0, "engineer", 4, sameas.Record(idA, idB, "apart", 1))
	s.add(0, "engineer", 4, sameas.Record(idB, idA, "apart", 1))
	s.say(1, idB, "open")
	s.revoked = []verdict.Source{{Network: "norvale", Name: "engineer"}}
	s.shows(idA, "closed", false)
}

func TestARulingThatLoosenedEndsNoWarningOfADisputedLink(t *testing.T) {
	t.Parallel()
	for attribute, values := range map[string][2]any{"status": {"closed", "open"}, "load_limit_t": {3, 40}} {
		for _, under := range []string{idA, idB} {
			s := newSaga(t, attribute)
			s.say(0, idA, values[0])
			s.link("duty", "same", idA, idB, 0, 1)
			s.say(1, idB, values[1])
			s.rule(under, values[1])
			s.link("duty", "apart", idA, idB, 1)
			s.shows(idB, values[1], true)
			s.rule(idA, values[1])
			s.shows(idB, values[1], false)
		}
	}
}

func TestAPlaceOfALowerClassUnderTheFirstIDMovesNothing(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.say(1, idB, "closed").Extra = &record.Extra{Location: `{"type":"Point","coordinates":[10,50]}`}
	s.add(0, "passer-by", 0, record.Record{Thing: idA, Attribute: "status", Value: valueFor("closed"), Extra: &record.Extra{Location: `{"type":"Point","coordinates":[40,50]}`}})
	s.link("duty", "same", idA, idB, 0, 1)
	if at := s.read(idB).Position; at.Lon != 10 {
		t.Errorf("it is at %v", at)
	}
}

func TestARevocationThatCompletesAnAgreementQueuesWhatThatOpens(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.say(2, idB, "open")
	s.link("duty", "same", idA, idC, 0, 1)
	s.link("duty", "same", idB, idC, 0, 2)
	s.say(0, idC, "closed")
	s.add(0, "other crew", 3, record.Record{Thing: idA, Attribute: "status", Value: valueFor("open")})
	s.shows(idB, "closed", false)
	s.revoked = []verdict.Source{{Network: "ormond", Name: "duty"}}
	s.shows(idB, "open", true)
	s.shows(idC, "open", true)
}

func TestIDsThatAreTooLargeToJudgeTogetherKeepEachOthersWarnings(t *testing.T) {
	t.Parallel()
	heavy := func(s *saga, id string) {
		for n := range 20 {
			s.add(0, "passer-by", 0, record.Record{Thing: id, Attribute: fmt.Sprint("photo_", n), Value: record.TextValue(strings.Repeat("x", 60_000))})
		}
	}
	many := func(s *saga, id string) {
		for n := range sameas.MaxIDs {
			s.link("duty", "same", id, fmt.Sprint("bridge/x", n), 2)
		}
	}
	for _, of := range sagaValues {
		for _, overload := range []func(*saga, string){heavy, many} {
			for _, under := range []string{idA, idB} {
				for _, looser := range of.values[1:] {
					s := newSaga(t, of.attribute)
					s.say(0, idA, looser)
					s.say(1, idB, of.values[0])
					s.link("duty", "same", idA, idB, 0, 1)
					overload(s, under)
					s.shows(idA, of.values[0], true)
					s.rule(idA, looser)
					if v := s.read(idA); v.Value != valueFor(looser) || v.Clear {
						t.Errorf("after a ruling of %v: %s", looser, v.Sentence)
					}
				}
			}
		}
	}
}

func TestWhatALinkLiftsChangesOnlyWithAWarierReport(t *testing.T) {
	t.Parallel()
	for _, of := range sagaValues {
		s := newSaga(t, of.attribute)
		lifted := func() []record.ID { return s.group(idA).Lifted(of.attribute, valueFor(of.values[2])) }
		tell := func(source string, value any) {
			s.add(0, source, 0, record.Record{Thing: idA, Attribute: of.attribute, Value: valueFor(value)})
		}
		s.say(0, idA, of.values[0])
		seen := lifted()
		for range 2 {
			if tell("sensor", of.values[2]); len(seen) != 1 || !slices.Equal(lifted(), seen) {
				t.Errorf("a report of %v changes %v to %v", of.values[2], seen, lifted())
			}
		}
		for _, value := range []any{of.values[0], of.values[0], of.values[1], "swept away"} {
			if tell("passer-by", value); slices.Equal(lifted(), seen) {
				t.Errorf("a report of %v changes nothing", value)
			}
			seen = lifted()
		}
	}
}

func TestARevocationThatLeavesAMilderHazardQueuesIt(t *testing.T) {
	t.Parallel()
	for name, revoked := range map[string]string{"the link": "duty", "the report": "gauge", "the ruling": "chief", "a weak report": "passer-by"} {
		t.Run(name, func(t *testing.T) {
			s := newSaga(t, "water_depth_cm")
			s.add(1, "crew", 2, record.Record{Thing: idA, Attribute: s.attribute, Value: valueFor(80)})
			s.link("duty", "same", idA, idB, 0, 1)
			if revoked == "chief" {
				s.rule(idB, 150)
			} else {
				s.add(0, strings.Replace(revoked, "duty", "gauge", 1), 2*count(revoked != "passer-by"), record.Record{Thing: idB, Attribute: s.attribute, Value: valueFor(150)})
			}
			if v := s.read(idA); v.Value != valueFor(150) {
				t.Fatal(v.Sentence)
			}
			s.revoked = []verdict.Source{{Network: "norvale", Name: revoked}}
			s.shows(idA, 80, true)
			s.ruleAs(0, "deputy", idB, 80)
			s.ruleAs(0, "deputy", idA, 80)
			s.shows(idA, 80, false)
		})
	}
}

func TestAClosureThatAWithdrawalRestoredIsLentAfterAParting(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.rule(idC, "closed")
	s.ruleAs(2, "chief", idC, "open")
	s.link("duty", "same", idA, idB, 0, 1, 2)
	s.link("duty", "same", idA, idC, 0, 1, 2)
	s.link("duty", "same", idB, idC, 0, 1, 2)
	s.ruleAs(2, "chief", idA, nil)
	s.shows(idB, "closed", false)
	s.revoked = []verdict.Source{{Network: "tessaly", Name: "duty"}}
	s.shows(idB, "closed", true)
}
