package control

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// The kinds of document. Each puts its Name in force, except as noted.
const (
	revocation = iota
	signature  // on a treaty that home has signed
	rotation   // of a partner's first root, so any two are rivals
	vouch      // a home store's word that the rotation with this Name came first
	retirement // of signer 1, as stolen, by a root that had seen none of its documents
)

// A Doc is a signed document. Its ID stands for its digest.
type Doc struct{ ID, Kind, Name, Signer, Number, Size int }

// Rules say what a store keeps. Their zero value is 0.1.0.
type Rules struct {
	Budget string // "lowest" (number, signer) in all, the lowest "of each" signer, or "overdrawn"
	Rivals string // of rotations, the "lowest" digest counts, or the lowest "vouched" for
	Resign bool   // a store signs again the revocations that a retirement voids
}

const (
	budget   = 13
	everyone = 1<<40 - 1 // the names of sources; treaties and rotations have higher ones
)

func is(kind int) func(Doc) bool { return func(d Doc) bool { return d.Kind == kind } }

func spent(held []Doc) (n int) {
	for _, d := range held {
		n += d.Size
	}
	return n
}

// take returns what a store holds after d has arrived.
func (r Rules) take(held []Doc, d Doc) (kept []Doc) {
	if r.Budget == "overdrawn" && d.Kind == signature {
		d.Size = 0 // home's own signing bounds these
	}
	if slices.Contains(held, d) {
		return held
	}
	held = append(slices.Clone(held), d)
	switch r.Budget {
	case "lowest", "of each":
		slices.SortStableFunc(held, func(a, b Doc) int { return cmp.Or(a.Number-b.Number, a.Signer-b.Signer) })
	case "overdrawn":
		slices.SortFunc(held, func(a, b Doc) int { return a.ID - b.ID })
	}
	retired, used := slices.ContainsFunc(held, is(retirement)), map[int]int{}
	for _, d := range held {
		account := 0
		if r.Budget == "of each" {
			account = d.Signer
		}
		if retired && d.Signer == 1 || r.Rivals == "" && d.Kind == rotation && slices.ContainsFunc(kept, is(rotation)) {
			continue
		}
		// The document that crosses the line is the proof of an overdraft.
		proof := r.Budget == "overdrawn" && used[account] <= budget
		if used[account] += d.Size; d.Size == 0 || used[account] <= budget || proof {
			kept = append(kept, d)
		}
	}
	return kept
}

// receive is take, and whatever the store signs because of it.
func (r Rules) receive(held []Doc, d Doc) []Doc {
	next := r.take(held, d)
	if r.Rivals == "vouched" && d.Kind == rotation && !slices.ContainsFunc(next, is(vouch)) {
		next = r.take(next, Doc{ID: d.ID, Kind: vouch, Name: d.Name})
	}
	for _, old := range held {
		if r.Resign && d.Kind == retirement && old.Kind == revocation && old.Signer == 1 {
			old.Signer = 2
			next = r.take(next, old)
		}
	}
	return next
}

// inForce returns the set of names that count.
func (r Rules) inForce(held []Doc) (set uint64) {
	root := Doc{ID: 1 << 30, Name: 63}
	for _, d := range held {
		if d.Kind == revocation || d.Kind == signature {
			set |= 1 << d.Name
		} else if d.ID < root.ID && (d.Kind == vouch || d.Kind == rotation && r.Rivals != "vouched") {
			root = d
		}
	}
	if r.Budget == "overdrawn" && spent(held) > budget {
		set |= everyone
	}
	return (set | 1<<root.Name) &^ (1 << 63)
}

// gossip has three stores pass on all that they hold, until nothing changes.
func (r Rules) gossip(stores *[3][]Doc, random *rand.Rand) {
	for changed := true; changed; {
		changed = false
		for _, pair := range random.Perm(9) {
			for _, d := range stores[pair%3] {
				next := r.receive(stores[pair/3], d)
				changed, stores[pair/3] = changed || !slices.Equal(next, stores[pair/3]), next
			}
		}
	}
}

// Try plays 1,000 random histories. The documents of one burst reach different
// stores, which then gossip. It returns the flaws that it saw:
//
//	order      two arrival orders of the same documents give different states
//	split      stores differ for good
//	undone     something that was in force everywhere no longer is
//	unbounded  a store holds over twice the budget
//	unstopped  a stolen key revoked somebody after all had heard of its retirement
func (r Rules) Try(history func(*rand.Rand) []Doc) string {
	flaws := map[string]bool{}
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		docs, ids := history(random), random.Perm(100)
		for i := range docs {
			docs[i].ID = ids[i]
		}
		var stores [3][]Doc
		var before uint64
		for burst := range slices.Chunk(docs, 1+random.IntN(3)) {
			retired := slices.ContainsFunc(stores[0], is(retirement))
			for _, d := range burst {
				s := random.IntN(3)
				stores[s] = r.receive(stores[s], d)
			}
			r.gossip(&stores, random)
			a, b, c := r.inForce(stores[0]), r.inForce(stores[1]), r.inForce(stores[2])
			flaws["split"] = flaws["split"] || a != b || b != c
			flaws["undone"] = flaws["undone"] || before&^a != 0
			flaws["unbounded"] = flaws["unbounded"] || spent(stores[0]) > 2*budget
			flaws["unstopped"] = flaws["unstopped"] || retired && a&^before != 0
			before = a & b & c
		}
		all := slices.Concat(docs, stores[0], stores[1], stores[2])
		var replays [2][]Doc
		for i := range replays {
			for _, j := range random.Perm(len(all)) {
				replays[i] = r.take(replays[i], all[j])
			}
		}
		flaws["order"] = flaws["order"] || r.inForce(replays[0]) != r.inForce(replays[1])
	}
	maps.DeleteFunc(flaws, func(_ string, seen bool) bool { return !seen })
	return strings.Join(slices.Sorted(maps.Keys(flaws)), " ")
}

// PauseIgnored reports whether an acknowledged pause can do nothing, when an offline root
// pauses and resumes, and its folder is sometimes restored from a backup. A resume names
// the pauses that the folder holds, each by its number and, if nonce is set, a random part.
func PauseIgnored(nonce bool) bool {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		var folder, backup [][2]uint64 // the documents that the root has signed; a resume is zero
		resumed := map[[2]uint64]bool{}
		for range 20 {
			switch random.IntN(4) {
			case 0:
				backup = slices.Clone(folder)
			case 1:
				folder = slices.Clone(backup)
			case 2:
				for _, pause := range folder {
					resumed[pause] = true
				}
				folder = append(folder, [2]uint64{})
			case 3:
				pause := [2]uint64{uint64(len(folder) + 1)}
				if nonce {
					pause[1] = random.Uint64()
				}
				if folder = append(folder, pause); resumed[pause] {
					return true
				}
			}
		}
	}
	return false
}
