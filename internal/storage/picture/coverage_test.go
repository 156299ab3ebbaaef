package picture

import (
	"testing"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
)

func TestTotalsCountTheIDOfASuspendedLinkThatHasThePlaceOrTheBeds(t *testing.T) {
	t.Parallel()
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	for _, placed := range []bool{false, true} {
		s, asked := newSaga(t, "status"), []string{"status"}
		s.link("duty", "same", idA, idB, 0, 1)
		s.say(0, idA, "open")
		if s.say(1, idB, "closed"); !placed {
			s.add(1, "crew", 3, record.Record{Thing: idB, Attribute: "free_beds", Value: valueFor(100)})
			asked = append(asked, "free_beds")
		}
		s.noteDepth(idA)
		all := s.members(idA, idB)
		if placed {
			all.byID[idB].Place = geometry.Place{Shape: "Kent"}
		}
		if first, second := all.Group(idA, false).coverage(b), all.Group(idB, false).coverage(b); first.Counts(asked) || !second.Counts(asked) || second.Settles("status") {
			t.Errorf("with a place %t, the ids have %+v and %+v", placed, first, second)
		}
	}
}
