package summarysync

import (
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/testkit/memdisk"
)

// copyFrom is a round of repair.
func (r *replica) copyFrom(peer *replica) {
	for _, own := range r.Behind(peer.Tips(), func(Key) Standing { return r.known }) {
		pieces, err := peer.After(own)
		r.must(err)
		r.keep(pieces...)
	}
}

func (r *replica) vouches(tips []Tip) bool {
	lacking, err := r.Vouch(tips, func(Key) Standing { return r.known })
	r.must(err)
	return len(lacking) == 0
}

// One importer left its tiers on a replica that was then cut off. Its successor fetched a later urgent tier, which closes the bridge.
func TestAFullerButOlderRivalDoesNotReplaceWhatWasShown(t *testing.T) {
	for _, restart := range []bool{false, true} {
		away, a, b := newReplica(t), newReplica(t), newReplica(t)
		away.keep(away.opening(Urgent, 0, 3), away.opening(Hazards, 0, 3))
		for _, r := range []*replica{a, b} {
			if r.keep(r.opening(Urgent, 0, 6)); !r.vouches(a.Tips()) {
				t.Fatal("a replica does not vouch for its own chain")
			} else if restart {
				r.start()
			}
		}
		if a.copyFrom(away); a.vouches(away.Tips()) || away.vouches(a.Tips()) {
			t.Error("a replica vouches for a chain that has more than its own")
		}
		away.copyFrom(b)
		for _, r := range []*replica{a, b, away} {
			r.claims(6, 0, true)
		}
	}
}

// The model is the tiers and the point of the last chain that was shown.
func TestNoChainIsShownThatLacksSomeOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	maker, shows := newReplica(t), 0
	var pieces []*Piece
	for n := range uint64(4) {
		pieces = append(pieces, maker.opening(Urgent, 0, 4+n), maker.opening(Hazards, 0, 4+n), maker.opening(Rest, 0, 4+n))
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var all [3]*replica
		for i := range all {
			all[i] = &replica{T: t, disk: memdisk.New(seed, 0).Mount(), policy: maker.policy}
			all[i].start()
		}
		var shown Tip
		for range 40 {
			order := random.Perm(len(all))
			r, peer := all[order[0]], all[order[1]]
			switch from := random.IntN(len(pieces)); random.IntN(5) {
			case 0, 1:
				r.keep(pieces[from-from%3*random.IntN(2) : from+1]...)
			case 2:
				r.start()
			case 3:
				r.copyFrom(peer)
			default:
				r.copyFrom(peer)
				peer = all[order[1+random.IntN(2)]]
				peer.copyFrom(r)
				if tips := r.Tips(); len(tips) > 0 && (r.IsSaved(tips[0]) || peer.vouches(tips) && r.vouches(tips)) {
					if tips[0].Tiers&shown.Tiers != shown.Tiers || tips[0].At.MS < shown.At.MS {
						t.Fatalf("seed %d: tiers %b to %d are shown after %b to %d", seed, tips[0].Tiers, tips[0].At.MS, shown.Tiers, shown.At.MS)
					}
					r.NoteSaved(tips)
					shown, shows = tips[0], shows+1
				}
			}
		}
	}
	if shows < 1000 {
		t.Errorf("only %d reads were answered", shows)
	}
}
