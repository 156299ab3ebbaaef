package query

import (
	"math/rand/v2"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/maptile"

	"example.org/entente/internal/format/answer"
)

func TestRulerAgreesWithTheProjection(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		p, z := orb.Point{360*r.Float64() - 180, 170*r.Float64() - 85}, maptile.Zoom(r.IntN(MaxZoom+1))
		cell, edges := maptile.At(p, z+cellZoom), rulerOf(maptile.At(p, z))
		want := int(cell.Y%TileCells*TileCells + cell.X%TileCells)
		if got, ok := edges.cellAt(answer.Point{Lon: p[0], Lat: p[1]}); !ok || got != want {
			t.Fatalf("%v at zoom %d is in cell %d (%t), want %d", p, z, got, ok, want)
		}
	}
	// A point on an edge is in just one tile.
	for _, p := range []answer.Point{{}, {Lon: 180}, {Lon: -180}, {Lon: 90, Lat: 45}} {
		tiles := 0
		for i := range uint32(16) {
			edges := rulerOf(maptile.New(i%4, i/4, 2))
			if _, ok := edges.cellAt(p); ok {
				tiles++
			}
		}
		if tiles != 1 {
			t.Errorf("%v is in %d tiles", p, tiles)
		}
	}
}
