package picture

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestTheAgreedIDOfAWholeWithLongTextsShowsItsPartsClosure(t *testing.T) {
	t.Parallel()
	s := newSaga(t, "status")
	s.say(0, idA, "open")
	s.say(1, idC, "open")
	s.say(0, idB, "closed")
	s.link("duty", "same", idA, idC, 0, 1)
	s.part(idB, idA, 0)
	for n := range 2 {
		s.add(0, "crew", 3, record.Record{Thing: idA, Attribute: fmt.Sprint("note_", n), Value: valueFor(strings.Repeat("x", 40_000))})
	}
	s.shows(idA, "closed", false)
	s.shows(idC, "closed", false)
}
