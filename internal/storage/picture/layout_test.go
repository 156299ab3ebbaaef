package picture

import (
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
)

// standLaidOut has a replica take the rows of some records, with the run that it has laid out of them.
func standLaidOut(t *testing.T, r *replica, records []record.Record) {
	t.Helper()
	run, _, err := LayOut(rowsOf(t, bodyOf(t, r.Policy(), summary.All, nil, records, nil)))
	must(t, err)
	p, rows := r.read(), rowsOf(t, bodyOf(t, r.Policy(), summary.All, nil, records, nil))
	defer p.Expect(partner, rows, run)()
	must(t, p.StandIn(partner, rows, nil, true))
}

func TestRowsThatWereLaidOutGiveTheSameVerdicts(t *testing.T) {
	policy := policyWith(t, "v1", inStep())
	for seed := range uint64(40) {
		records := of(partner, storyOf(rand.New(rand.NewPCG(seed, 2))))
		r := newReplica(2, policy)
		standLaidOut(t, r, records)
		sameGists(t, "with the importer's rows", r.read(), records)

		must(t, r.read().Audit())
		if sameGists(t, "after the audit", r.read(), records); len(r.spoiled) > 0 || r.read().Unchecked() {
			t.Fatalf("seed %d: the audit found %v, or left something unchecked", seed, r.spoiled)
		}
	}
}

func TestRecordsBesideRowsTakeOneRunHoweverOftenTheyCome(t *testing.T) {
	r, first := newReplica(1, policyWith(t, "v1", inStep())), []record.Record{report(tellerOf(1, 1, 3), 1, 0, "open")}
	standLaidOut(t, r, first)
	p := r.read()
	for seq := range uint64(20) {
		must(t, p.StandIn(partner, nil, []record.Record{report(tellerOf(1, 2, 3), seq, 0, "open")}, false))
	}
	if len(p.overlays) != 2 {
		t.Errorf("there are %d overlays, want the rows and one more", len(p.overlays))
	}
}
