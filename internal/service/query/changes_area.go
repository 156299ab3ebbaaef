package query

import (
	"slices"
	"strings"

	"github.com/paulmach/orb"
	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/geometry"
)

// A ground is what a cursor remembers of its follower's areas.
type ground struct {
	_          struct{}  `cbor:",toarray"`
	Boundaries uint64    // a digest of them, or zero for everywhere
	Reach      orb.Bound // of all areas whose things the follower may still hold
}

func groundOf(areas *geometry.Atlas) ground {
	g := ground{Reach: areas.Reach()}
	if areas != nil {
		g.Boundaries = xxh3.HashString(strings.Join(slices.Sorted(slices.Values(areas.IDs)), " "))
	}
	return g
}

// follow fits a feed to the boundaries that its areas now have.
func (f *feed) follow(areas *geometry.Atlas) {
	now := groundOf(areas)
	for p := range f.Marks {
		if now.Boundaries != f.Ground.Boundaries {
			f.Marks[p] = f.Marks[p].Redrawn()
		}
		if f.Marks[p].Pass.Redrawn {
			now.Reach = now.Reach.Union(f.Ground.Reach)
		}
	}
	f.Ground = now
}
