package picture

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
)

func TestAnUnlinkedIDDoesNotHideTheLinksOfTheNext(t *testing.T) {
	t.Parallel()
	unlinked, linked := "road/a", "road/b"
	for n := 0; record.PartitionOf(linked) != record.PartitionOf(unlinked); n++ {
		linked = fmt.Sprint("road/b", n)
	}
	statement := sameas.Record(linked, "road/c", "same", 1)
	statement.Teller = tellerOf(0, 0, 4)
	report := statement
	report.Thing, report.Attribute = unlinked, "status"
	members := filled(policyWith(t, "1", inStep()), report, statement).Members([]string{unlinked, linked}, Wanted{None: true, IfLinked: true}, 1<<20)
	if len(members) != 2 || len(members[0].Links) != 0 || len(members[1].Links) != 1 {
		t.Errorf("the linked id has %+v", members[len(members)-1].Links)
	}
}
