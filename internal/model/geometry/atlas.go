package geometry

import (
	"math"
	"slices"

	"github.com/paulmach/orb"
)

// An Atlas finds which of some regions a place touches. Only its IDs are encoded,
// so one that has been decoded needs Index before it is used.
type Atlas struct {
	IDs []string // of its regions, in order

	grid *grid
}

// A grid lists, for each of its cells, the polygons whose bounds reach that.
type grid struct {
	polygons  []*slabs
	regions   []int // of each polygon
	bound     orb.Bound
	side      int
	perDegree [2]float64
	buckets
}

// Index gives the atlas a region for each of its IDs.
func (a *Atlas) Index(regions []Region) {
	g := new(grid)
	for n, region := range regions {
		for i := range region {
			if g.polygons == nil {
				g.bound = region[i].bound
			}
			g.polygons, g.regions, g.bound = append(g.polygons, &region[i]), append(g.regions, n), g.bound.Union(region[i].bound)
		}
	}
	g.divide(1 + min(255, 4*int(math.Sqrt(float64(len(g.polygons))))))
	for g.entries() > 64*len(g.polygons) { // they lie on top of each other
		g.divide(g.side / 2)
	}
	g.buckets = bucketsOf(g.side*g.side, func(put func(int, int32)) {
		for i, p := range g.polygons {
			g.eachCell(p.bound, func(cell int) { put(cell, int32(i)) })
		}
	})
	a.grid = g
}

func (g *grid) divide(side int) {
	g.side = side
	for axis := range g.perDegree {
		g.perDegree[axis] = float64(side) / max(g.bound.Max[axis]-g.bound.Min[axis], 1e-9)
	}
}

func (g *grid) entries() (n int) {
	for _, p := range g.polygons {
		n += (g.step(p.bound.Max, 0) - g.step(p.bound.Min, 0) + 1) * (g.step(p.bound.Max, 1) - g.step(p.bound.Min, 1) + 1)
	}
	return n
}

// step returns the column or row that is nearest to a point.
func (g *grid) step(p orb.Point, axis int) int {
	return min(max(int((p[axis]-g.bound.Min[axis])*g.perDegree[axis]), 0), g.side-1)
}

func (g *grid) eachCell(b orb.Bound, visit func(cell int)) {
	for y := g.step(b.Min, 1); y <= g.step(b.Max, 1); y++ {
		for x := g.step(b.Min, 0); x <= g.step(b.Max, 0); x++ {
			visit(y*g.side + x)
		}
	}
}

// everywhere is the whole globe.
var everywhere = orb.Bound{Min: orb.Point{-180, -90}, Max: orb.Point{180, 90}}

// Reach returns a box that holds all the regions, or the globe for a nil atlas.
func (a *Atlas) Reach() orb.Bound {
	if a == nil {
		return everywhere
	}
	return a.grid.bound
}

// Reach returns a box that holds the place, or the globe if it is not known.
func (p Place) Reach() orb.Bound {
	switch {
	case p.Shape != "":
		return p.Shape.Bound().Extend(p.Point)
	case p.Known():
		return p.Point.Bound()
	}
	return everywhere
}

// Touches reports whether any part of a place is in any of the regions.
func (a *Atlas) Touches(p Place) bool {
	var room [4]int
	return len(a.Find(p, room[:0])) > 0
}

// Find returns the numbers of the regions that have any part of a place, once each. It reuses room.
func (a *Atlas) Find(p Place, room []int) []int {
	g, found := a.grid, room[:0]
	if p.Shape != "" {
		return g.findShape(p, found)
	}
	if !p.Known() || !g.bound.Contains(p.Point) {
		return found
	}
	for _, i := range g.at(g.step(p.Point, 1)*g.side + g.step(p.Point, 0)) {
		if region := g.regions[i]; !endsWith(found, region) && g.polygons[i].contains(p.Point) {
			found = append(found, region)
		}
	}
	return found
}

func endsWith(found []int, region int) bool { return len(found) > 0 && found[len(found)-1] == region }

func (g *grid) findShape(p Place, found []int) []int {
	bound, near := p.Shape.Bound(), make([]int32, 0, 16)
	g.eachCell(bound, func(cell int) { near = append(near, g.at(cell)...) })
	slices.Sort(near)
	var shape *parts // unpacked only if its point does not answer
	var figures []*figure
	for _, i := range slices.Compact(near) {
		polygon, region := g.polygons[i], g.regions[i]
		if endsWith(found, region) || !polygon.bound.Intersects(bound) {
			continue
		}
		inside := polygon.contains(p.Point)
		if !inside && shape == nil {
			shape = new(partsOf(p.Shape.Geometry()))
			figures = figuresOf(*shape)
		}
		if inside || slices.ContainsFunc(shape.points, polygon.contains) || slices.ContainsFunc(figures, polygon.touches) {
			found = append(found, region)
		}
	}
	return found
}
