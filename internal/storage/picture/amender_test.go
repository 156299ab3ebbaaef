package picture

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
)

var mirroredIDs = []string{"bridge/1", "bridge/2", "bridge/3", "bridge/4"}

func TestAMirrorAmendedFromPackedBatchesShowsWhatOneMadeAfreshFromMembersDoes(t *testing.T) {
	t.Parallel()
	policy := policyWith(t, "1", inStep())
	for seed := range uint64(60) {
		var all []record.Record
		for _, id := range mirroredIDs { // which joins nothing, but has every id mirrored from the start
			all = append(all, sameas.Record(id, id, "undo", 1))
			all[len(all)-1].Teller = tellerOf(0, 9, 4)
		}
		rng, p := rand.New(rand.NewPCG(seed, 46)), filled(policy, all...)
		for round := range uint32(12) {
			records := append(tangle(rng, rng.IntN(25), 4), someStatements(rng, round+1)...)
			for i := range records {
				if !record.IsLink(records[i].Attribute) {
					records[i].Thing = pick(rng, mirroredIDs...)
				}
				p.Apply(records[i : i+1])
			}
			all = append(all, records...)
			model := filled(policy, all...)
			if got, want := mirrorOf(t, p, byEvaluator(t, p, seed%3 == 0)), mirrorOf(t, model, byGroups(model)); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, round %d: the mirror shows\n%+v\nwant\n%+v", seed, round, got, want)
			}
		}
	}
}

// someStatements has most networks say one word of a pair, under most of its ids.
func someStatements(rng *rand.Rand, generation uint32) (records []record.Record) {
	pair, word := rng.Perm(len(mirroredIDs)), pick(rng, "same", "same", "same", "undo", "undo", "apart")
	for i := range 4 {
		r := sameas.Record(mirroredIDs[pair[i%2]], mirroredIDs[pair[1-i%2]], word, generation)
		if r.Teller, r.Stamp.Era = tellerOf(i/2, 9, 4), eraOf(i/2, 0); rng.IntN(12) > 0 {
			records = append(records, r)
		}
	}
	return records
}

func byEvaluator(t *testing.T, p *Partition, sent bool) (amendments []Amendment) {
	packedBatch, _ := p.Pack(mirroredIDs, 1<<30, true)
	if sent {
		if err := wire.Unmarshal(wire.MustMarshal(packedBatch), packedBatch); err != nil {
			t.Fatal(err)
		}
	}
	evaluator := NewGroupEvaluator(p.Policy(), func(id string) *Packed { return &packedBatch.Members[slices.Index(mirroredIDs, id)] })
	defer evaluator.Close()
	for i := range packedBatch.Members {
		if m := &packedBatch.Members[i]; !m.Amended() {
			given, _, _ := evaluator.Judge(m)
			amendments = append(amendments, given...)
		}
	}
	return amendments
}

func byGroups(p *Partition) (amendments []Amendment) {
	members := NewMembers(p.Policy(), timeline.Instant{}, 0)
	for _, m := range p.Members(mirroredIDs, Wanted{}, 1<<30) {
		members.Add(m)
	}
	for _, id := range mirroredIDs {
		amendments = append(amendments, slices.DeleteFunc(members.Group(id, false).Amendments(), func(a Amendment) bool { return a.Thing != id })...)
	}
	return amendments
}

// A reflection is all that a mirror lets a reader learn.
type reflection struct {
	Totals Totals
	State  uint64
	Facts  []answer.Summary
	Pairs  map[string][]sameas.Pair
}

func mirrorOf(t *testing.T, own *Partition, amendments []Amendment) (r reflection) {
	p := own.picture.Partition(own.number)
	var inOrder []*Amendment
	for i := range amendments {
		inOrder = append(inOrder, &amendments[i])
	}
	slices.SortFunc(inOrder, func(a, b *Amendment) int { return strings.Compare(a.Thing, b.Thing) })
	p.Settle()
	if err := p.Amend(inOrder); err != nil {
		t.Fatal(err)
	}
	p.Read(func(v View) {
		r = reflection{Totals: v.Totals(), State: v.Now().State, Pairs: map[string][]sameas.Pair{}}
		for row := range v.Facts(Filter{}) {
			r.Facts = append(r.Facts, row.Summary())
		}
		for id, pair := range v.Pairs("") {
			r.Pairs[id] = append(r.Pairs[id], pair)
		}
	})
	return r
}
