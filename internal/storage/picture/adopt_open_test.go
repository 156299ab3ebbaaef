package picture

import (
	"testing"

	"entente/internal/testkit/knownissue"
)

// The importer judges by another treaty than its stance says, as a faulty one might.
func TestAReplicaShowsNoWrongVerdictBeforeItsAudit(t *testing.T) {
	importer, r, imported := pair(t)
	importer.edition.Load().policy = policies(t)[0].WithTreaty(new(*r.Policy().Treaty), "faulty")
	importer.edition.Load().policy.Treaty.Grain *= 1000
	r.offers.Store(1) // so that this one is not sampled
	r.adopt(imported)
	s, wrong := look(r.read()), 0
	for key, v := range s.Verdicts {
		if stored := s.Stored[key]; stored.Value != v.Value || stored.Rank != v.Rank {
			wrong++
		}
	}
	knownissue.Shows(t, "adopted-verdicts", wrong > 0, "%d listed verdicts are not what its own records give", wrong)
}
