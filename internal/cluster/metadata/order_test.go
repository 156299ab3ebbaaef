package metadata_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/testkit/flood"
	"example.org/entente/internal/tool/admin"
)

// history returns all that three networks sign in a random story, with stale folders and stolen keys.
func history(random *rand.Rand) (home *admin.Network, docs []metadata.Document) {
	a, b := allies()
	c := network("ostia")
	check(admin.Agree(nil, a, b, c))
	stale := map[*admin.Network][]admin.Network{}
	for step := range 25 {
		n := []*admin.Network{a, b, c}[random.IntN(3)]
		stale[n] = append(stale[n], *n)
		old, name := stale[n][random.IntN(len(stale[n]))], fmt.Sprint("crew-", step)
		var signed []metadata.Document
		switch random.IntN(11) {
		case 0:
			signed = append(signed, old.State.NewPause(n.Root, []string{"tessaly", "ostia"}[random.IntN(2)], random.IntN(2) == 0))
		case 1:
			signed = append(signed, old.State.NewRateCap(store(n), "tessaly", random.Int64N(3)),
				old.State.NewLimits(n.Root, "tessaly", quota.Amount{Bytes: random.Int64N(3), Eras: random.Int64N(3)}))
		case 2:
			signed = append(signed, metadata.NewRevocation(store(n), name), metadata.NewRevocation(old.Root, name+"-by-an-old-root"))
		case 3:
			_ = n.Add(n.State.HomeRevocation(store(n), name, true)) // the store's key may be void
			signed = n.State.Disclosure(store(n), name, random.IntN(2) == 0)
		case 4:
			signed = append(signed, metadata.NewStatement(store(n), "note", []byte(name), true), metadata.NewSourceRetirement(store(n), name))
		case 5:
			key := store(n).PublicKey()
			check(n.Rekey("s1"))
			signed = append(signed, old.State.Retire(n.Root, key, random.IntN(2) == 0))
		case 6:
			// It keeps only what a stale folder holds.
			root, rotation := old.State.Rotate(n.Root)
			n.Root, signed = root, append(signed, rotation)
		case 7:
			if n != a {
				root, rival := old.State.Rotate(old.Root)
				docs = append(docs, rival, metadata.NewRevocation(root, name), must(root.Certify(name, "store")).Proof.Documents[0])
			}
		case 8:
			check(n.Change(admin.Change{Add: []admin.Spec{storeSpec(name)}}))
			signed = append(signed, metadata.NewSettled(store(n), placement.IDFromWord(2)))
		case 9:
			text := draft(n, name)
			for _, member := range []*admin.Network{a, b, c}[:1+random.IntN(3)] {
				signRegardless(member, text)
			}
		case 10:
			if n != a && random.IntN(4) == 0 {
				for i := range 5 {
					docs = append(docs, must(flood.New(n)).Document("retirement", step*10+i))
				}
			}
		}
		_ = n.Add(signed...) // some are void
		docs = slices.Concat(docs, signed, n.State.Documents())
	}
	slices.SortFunc(docs, slices.Compare)
	return a, slices.CompactFunc(docs, slices.Equal)
}

func TestNoOrderOfArrivalChangesTheState(t *testing.T) {
	t.Parallel()
	for seed := range uint64(25) {
		random := rand.New(rand.NewPCG(seed, 0))
		home, docs := history(random)
		whole, _ := metadata.Build(home.Root.Anchor(), docs...)
		want := describe(whole)
		for range 3 {
			random.Shuffle(len(docs), func(i, j int) { docs[i], docs[j] = docs[j], docs[i] })
			s := must(metadata.Build(home.Root.Anchor()))
			// What was left out is offered again, as gossip does: it may rest on a rotation that came later.
			for range 2 {
				for batch := range slices.Chunk(docs, 1+random.IntN(8)) {
					s, _ = s.Add(batch...)
				}
			}
			if describe(s) != want {
				t.Fatalf("seed %d gives another State", seed)
			}
		}
	}
}

// Each document enters by one of three stores, which gossip now and then.
func TestStoresAgreeWhicheverDoorADocumentCameBy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 1))
		home, docs := history(random)
		random.Shuffle(len(docs), func(i, j int) { docs[i], docs[j] = docs[j], docs[i] })
		stores := slices.Repeat([]*metadata.State{must(metadata.Build(home.Root.Anchor()))}, 3)
		pass := func(from, to int) { stores[to], _ = stores[to].Add(stores[from].Documents()...) }
		version := 0
		for _, doc := range docs {
			at := random.IntN(3)
			if stores[at], _ = stores[at].Admit(doc); random.IntN(5) == 0 {
				pass(random.IntN(3), random.IntN(3))
			}
			if inForce := stores[0].Treaty(); inForce != nil && inForce.Version >= version {
				version = inForce.Version
			} else if version > 0 {
				t.Fatalf("seed %d: version %d of the treaty was taken back", seed, version)
			}
		}
		for pair := range 27 {
			pass(pair%3, pair/3%3)
		}
		if describe(stores[0]) != describe(stores[1]) || describe(stores[1]) != describe(stores[2]) {
			t.Fatalf("seed %d: the stores differ for good", seed)
		}
	}
}
