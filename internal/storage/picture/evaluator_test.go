package picture

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
)

func TestTheWorkOnEachLinkToOneIDDoesNotGrowWithTheOthers(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	each := func(links int) float64 {
		p, ids := Open(Config{}, policy).Partition(0), []string{"road/none"}
		for n := range links {
			ids = append(ids, fmt.Sprint("road/", n))
			closed := report(tellerOf(0, 1, 4), 1, 1, "closed")
			closed.Thing = ids[n+1]
			for _, r := range []record.Record{closed, sameas.Record(ids[0], ids[n+1], "same", 1), sameas.Record(ids[n+1], ids[0], "same", 1)} {
				r.Teller, r.Stamp = closed.Teller, closed.Stamp
				p.Apply([]record.Record{r})
			}
		}
		slices.Sort(ids)
		packedBatch, _ := p.Pack(ids, 1<<30, true)
		evaluator := NewGroupEvaluator(policy, func(id string) *Packed {
			at, _ := slices.BinarySearch(ids, id)
			return &packedBatch.Members[at]
		})
		defer evaluator.Close()
		return testing.AllocsPerRun(1, func() {
			evaluator.Reset()
			for i := range links {
				if amendments, _, _ := evaluator.Judge(&packedBatch.Members[i]); len(amendments) != 1 || amendments[0].rows[0].marks&showsHazard == 0 {
					t.Fatalf("%s gets %+v", ids[i], amendments)
				}
			}
		}) / float64(links)
	}
	if few, many := each(100), each(1000); many > 2*few {
		t.Errorf("each of 1,000 links makes %.0f objects, and each of 100 makes %.0f", many, few)
	}
}
