package picture

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
)

func isBorrowed(in answer.Input) bool { return slices.Contains(in.Flags, "borrowed") }

func TestAWholeKeepsItsOwnInputsBesideAPartsHazard(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.part(idB, idA, 0)
	s.say(0, idA, "closed")
	s.rule(idA, "open")
	s.say(1, idB, "closed")
	s.shows(idA, "closed", false)
	v := s.read(idA)
	var got []string
	for _, in := range v.Inputs {
		got = append(got, fmt.Sprint(in.Thing, " ", in.Role, " ", isBorrowed(in)))
	}
	if want := []string{"bridge/b supports true", "bridge/a ruling false", "bridge/a supports false"}; !slices.Equal(got, want) || v.Network != "tessaly" {
		t.Errorf("the inputs are %q, led by %s", got, v.Network)
	}
	if s.say(2, idA, "restricted"); s.read(idA).InputsDigest == v.InputsDigest {
		t.Error("a report on the whole leaves its digest as it was")
	}
}

func TestAPartsHazardHidesNoEntryOfItsWhole(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.part(idB, idA, 0)
	s.say(0, idA, "open")
	s.rule(idA, "open")
	s.say(2, idA, "restricted")
	s.say(1, idB, "closed")
	s.shows(idA, "closed", true)
	s.rule(idA, "restricted")
	s.shows(idA, "closed", false)
	s.say(1, idB, "open")
	s.shows(idA, "restricted", false)
}

func TestAPreviewListsWhatALinkOpensBeneathAPartsHazard(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.part(idC, idA, 0)
	s.say(0, idA, "closed")
	s.say(0, idC, "closed")
	s.say(1, idB, "open")
	before := s.group(idA)
	s.link("duty", "same", idA, idB, 0, 1)
	if opened := before.Opened(s.group(idA)); len(opened) != 1 {
		t.Errorf("the preview lists %v", opened)
	}
}

func TestAHomeOnlyClosureOfAPartIsWithheldOnItsWhole(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.part(idB, idA, 0)
	s.say(0, idA, "open")
	s.say(0, idB, "closed").HomeOnly = true
	s.shows(idA, "closed", true)
	v := s.read(idA)
	if v.Withheld == nil || v.Withheld.Abroad != valueFor("open") {
		t.Fatal(v.Sentence)
	}
	ack := s.add(0, "chief", 4, record.Record{Thing: idA, Attribute: "status", Value: valueFor(nil), HomeOnly: true, Extra: &record.Extra{Ruling: record.NewRuling(nil)}})
	ack.Teller = record.Intern("norvale", "chief", record.AcknowledgementBoot+"\xff"+v.Withheld.Mark, "roads", ack.Teller.Level)
	s.shows(idA, "closed", false)
}

func TestARulingOnASharedPartStopsWhatPassesThroughIt(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.part(idB, idA, 0)
	s.part(idB, idC, 0)
	s.say(1, idC, "open")
	s.say(0, idA, "closed")
	s.shows(idC, "open", true)
	s.rule(idB, "open")
	s.shows(idB, "open", false)
	s.shows(idC, "open", false)
}

// writeBack has a relay write back under an id what a read of it shows.
func (s *saga) writeBack(id string) {
	v := s.read(id)
	s.add(2, "relay", 2, record.Record{Thing: id, Attribute: s.attribute, Value: v.Value, Extra: &record.Extra{
		Repeats: fmt.Sprintf(`{"network":%q,"source":%q,"boot":%q,"seq":%d}`, v.Network, v.Source, v.Boot, v.Seq),
	}})
}

func TestAnEchoOfARelativesHazardAddsNothing(t *testing.T) {
	t.Parallel()
	for _, end := range []any{"open", nil} {
		for _, closed := range []string{idA, idB} {
			s := newSaga(t, "status")
			s.part(idB, idA, 0)
			s.part(idC, idA, 0)
			s.say(0, closed, "closed")
			s.writeBack(idA)
			s.writeBack(idB)
			if closed == idB {
				s.shows(idC, nil, false)
			}
			if s.say(0, closed, end); closed == idB {
				s.shows(idA, "closed", true) // as it must if the original was of the whole, and has not come
				continue
			}
			for _, id := range []string{idA, idB, idC} {
				if v := s.read(id); v.Hazard || v.Rank > 0 {
					t.Errorf("after %v on %s, %s is %s", end, closed, id, v.Sentence)
				}
			}
		}
	}
}

func TestARepeatWhoseOriginalNoRelativeHasStillWarns(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.part(idB, idA, 0)
	s.part(idC, idA, 0)
	s.say(0, idB, "open")
	s.say(0, idC, "open")
	s.add(2, "relay", 2, record.Record{Thing: idA, Attribute: "status", Value: valueFor("closed"), Extra: &record.Extra{Repeats: `{"network":"norvale","source":"crew","boot":"b","seq":99}`}})
	s.shows(idA, "closed", true)
	s.shows(idB, "open", true)
}

func TestAPlanUnderARelatedIDMakesEarlierAllClearsFallDue(t *testing.T) {
	t.Parallel()
	for name, relate := range map[string]func(*saga) string{
		"a part":      func(s *saga) string { s.part(idB, idA, 0); return idB },
		"a whole":     func(s *saga) string { s.part(idA, idB, 0); return idB },
		"shared part": func(s *saga) string { s.part(idC, idA, 0); s.part(idC, idB, 0); return idB },
		"a proposal":  func(s *saga) string { s.link("duty", "same", idA, idB, 0); return idB },
		"a twin":      func(*saga) string { return twinOfA },
	} {
		s := newSaga(t, "status")
		other := relate(s)
		start := eraOf(0, 0).Label(0).Add(time.Duration(len(s.records)+3) * time.Hour).Truncate(time.Second)
		plan := s.add(0, "clerk", 0, record.Record{Thing: other, Attribute: "status", Value: valueFor(nil), Extra: &record.Extra{Cites: `["until=` + start.UTC().Format(time.RFC3339) + `"]`}})
		plan.Teller = record.Intern("norvale", "clerk", record.ListBoot+"works", "roads", plan.Teller.Level)
		s.say(0, idA, "open")
		if due := s.read(idA).Due; due == nil || !due.Equal(start) {
			t.Errorf("beside %s it is due at %v, want %v", name, due, start)
		}
		for range 3 {
			s.say(0, idA, "open")
		}
		if due := s.read(idA).Due; due == nil || !due.After(start.Add(time.Hour)) {
			t.Errorf("beside %s a report after the start is due at %v", name, due)
		}
	}
}

func TestAnIDThatIsCutShortIsQueuedWithNoReport(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	for _, id := range segmentsOf(sameas.MaxRelatives + 1) {
		for _, r := range sameas.Records([2]string{id, theRoad}, "part", 1, 0, record.Intern("", "", "", "", ""))[2:] {
			s.add(1, "duty", 4, r)
		}
	}
	s.shows(theRoad, nil, true)
	if v := s.read(theRoad); !strings.Contains(v.Sentence, "too many") || !slices.ContainsFunc(s.records, func(r record.Record) bool { return r.ID() == v.Inputs[0].ID }) {
		t.Errorf("it is %+v", v)
	}
	s.rule(theRoad, "closed")
	s.shows(theRoad, "closed", false)
}

func TestFormerLinksCrowdOutNoRuledClosure(t *testing.T) {
	t.Parallel()
	for _, former := range []int{40, sameas.MaxKin + 1} {
		for _, networks := range [][]int{{0}, {0, 1}} {
			s := newSaga(t, "status")
			for n := range former {
				for _, network := range networks {
					other := fmt.Sprint("bridge/a-", n)
					s.add(network, "duty", 4, sameas.Record(idA, other, "undo", 3))
					s.add(network, "duty", 4, sameas.Record(other, idA, "undo", 3))
				}
			}
			s.link("duty", "same", idA, idB, 0, 1)
			s.say(0, idA, "open")
			s.rule(idB, "closed")
			s.link("duty", "undo", idA, idB, 0, 1)
			if former > sameas.MaxKin && len(networks) > 1 {
				s.shows(idA, "open", true)
			} else {
				s.shows(idA, "closed", false)
			}
		}
	}
}

func TestAPartWithNoReportsIsQueuedWhileASummaryMayHideItsWholesClosure(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.part(idB, idA, 1)
	s.say(1, idA, "open")
	s.link("duty", "same", idA, idC, 0, 1)
	s.rule(idC, "closed")
	s.link("duty", "undo", idA, idC, 0, 1)
	s.shows(idB, "closed", true)
	if v := s.readIn(s.summarised(0, idB).Group(idB, false)); !slices.Contains(v.Reasons, "incomplete-summary") {
		t.Errorf("on a summary it is %+v", v.Summary)
	}
}

func TestAQueuedHazardOfAPartStillNamesAGraverOneOfItsWhole(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "water_depth_cm")
	s.part(idB, idA, 0)
	s.say(0, idA, 150)
	s.say(1, idB, 80)
	s.add(2, "gauge", 3, record.Record{Thing: idB, Attribute: s.attribute, Value: valueFor(5)}).Stamp.Earliest = record.NoEarliest
	if v := s.read(idB); !slices.Equal(v.Reasons, []string{"contested", "link"}) {
		t.Errorf("it is queued for %v", v.Reasons)
	}
}
