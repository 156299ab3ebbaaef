package picture

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
)

// retellMissing has a relay repeat a closure by the first network's crew, whose own report never comes.
func (s *saga) retellMissing(id string) {
	s.add(2, "relay", 2, record.Record{Thing: id, Attribute: "status", Value: valueFor("closed"), Extra: &record.Extra{Repeats: `{"network":"norvale","source":"crew","boot":"b","seq":1}`}})
}

func TestALaterReportOnARelativeEndsNoRepeatedClosure(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		retold, opened string
		wasOpen        bool
	}{{idA, idB, true}, {idA, idC, true}, {idB, idA, true}, {idA, idB, false}, {idA, idC, false}} {
		s := newSaga(t, "status")
		s.part(idB, idA, 0)
		s.part(idB, idC, 0)
		if c.wasOpen {
			s.say(1, c.retold, "open")
		}
		s.retellMissing(c.retold)
		s.say(0, c.opened, "open")
		if v := s.read(c.retold); v.Rank == 0 || v.Clear {
			t.Errorf("with %+v it is %q", c, v.Sentence)
		}
	}
}

func TestALaterReportOnAWholeEndsTheRepeatOfAPartWithNoReports(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.part(idB, idA, 0)
	s.retellMissing(idB)
	s.say(0, idA, "open")
	knownissue.Shows(t, "report-on-a-whole-ends-a-parts-repeat", s.read(idB).Rank == 0, "the whole is %q", s.read(idA).Sentence)
}
