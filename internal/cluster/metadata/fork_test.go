package metadata_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

// Members accuse tessaly with random pairs of heads, most of which prove nothing. The documents come in any order.
func TestOnlyAProvenForkOverdraws(t *testing.T) {
	t.Parallel()
	a, b := allies()
	c := network("ostia")
	check(admin.Agree(nil, a, b, c))
	late := must(b.Root.Certify("late", trust.RoleStore))
	keys := []*trust.Identity{store(b), late, store(c)}
	convictions := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		type choice struct{ key, life, from, value int }
		draw := func() choice {
			return choice{random.IntN(5) % 3, random.IntN(6) / 5, random.IntN(4) / 3, random.IntN(2)}
		}
		head := func(x choice) block.Head {
			log := frontier.Log{Origin: "tessaly", Life: frontier.Life(10 + x.life), Lane: frontier.Bulk}
			span := frontier.Span{Log: log, Range: frontier.Range{From: uint64(x.from), To: uint64(x.from + 1)}}
			r := record.Record{Thing: "road/1", Attribute: "status", Teller: record.Intern("tessaly", "crew", "b", "", ""), Value: record.TextValue([]string{"open", "closed"}[x.value])}
			return block.Head{Span: span, Seal: block.Sort(span, []record.Record{r}).Sign(keys[x.key])}
		}
		docs, stolen, want, forged, proven := slices.Clone(late.Proof.Documents), random.IntN(3) == 0, false, false, false
		if stolen {
			docs = append(docs, b.State.Retire(b.Root, late.PublicKey(), true))
		}
		for range 3 {
			x, y, accuser := draw(), draw(), []*admin.Network{a, c, c, c}[random.IntN(4)]
			docs = append(docs, metadata.NewFork(store(accuser), head(x), head(y)), metadata.NewFork(store(accuser), head(x)))
			sound := max(x.key, y.key) == 0 || max(x.key, y.key) == 1 && !stolen
			want = want || sound && x.life == y.life && (accuser == a || x.from == y.from && x.value != y.value)
			theft := stolen && max(x.key, y.key) == 1 && x.life == y.life
			proven = proven || theft && x.from == y.from && x.value != y.value
			forged = forged || proven || theft && accuser == a
		}
		random.Shuffle(len(docs), func(i, j int) { docs[i], docs[j] = docs[j], docs[i] })
		ours, theirs := a.State, b.State
		for _, doc := range docs {
			ours, theirs = must(ours.Add(doc)), must(theirs.Add(doc))
		}
		if got := slices.Equal(ours.Overdrawn(), []string{"tessaly"}); got != want || len(theirs.Overdrawn()) > 0 {
			t.Fatalf("seed %d: %v are overdrawn, and in the forker's eyes %v; want tessaly: %t", seed, ours.Overdrawn(), theirs.Overdrawn(), want)
		}
		if (len(metadata.TheftsOf(ours).Forged()) > 0) != forged || (len(metadata.TheftsOf(theirs).Forged()) > 0) != proven || forged && !metadata.TheftsOf(theirs).HasForked() {
			t.Fatalf("seed %d: %v are forged, and in the forker's eyes %v; want tessaly: %t and %t", seed, metadata.TheftsOf(ours).Forged(), metadata.TheftsOf(theirs).Forged(), forged, proven)
		}
		if changed := ours.PolicyVersionOf(6, nil) != a.State.PolicyVersionOf(6, nil); changed != want {
			t.Fatalf("seed %d: the policy version of rule 6 has changed: %t", seed, changed)
		}
		if changed := ours.PolicyVersion(nil) != a.State.PolicyVersion(nil); changed != (want || forged) || ours.PolicyVersionOf(4, nil) != a.State.PolicyVersionOf(4, nil) {
			t.Fatalf("seed %d: the policy version has changed: %t, or that of an old bundle has", seed, changed)
		}
		if want {
			convictions++
		}
	}
	if convictions < 50 || convictions > 350 {
		t.Errorf("%d of 400 seeds convict", convictions)
	}
}
