package query

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/maptile"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// Limits on tiles.
const (
	MaxZoom       = 24
	MaxTileThings = 2000          // a tile with more has cells instead
	TileCells     = 1 << cellZoom // along each side

	cellZoom = 5
	mostWide = 500

	tileDetail        = 2048 // steps along each side
	mostOutlinePoints = 256  // so a tile's shapes come to 8 MiB at most
)

// A TileRequest asks for one Web Mercator tile, numbered from the north-west.
type TileRequest struct {
	Filter
	Z, X, Y int
	Names   bool // as in ListRequest
	Shapes  bool // give each thing its Geometry, without the detail that the tile is too coarse to show
	Stale   bool
}

// Tile returns the things in a tile that have a fact which passes the filter: each
// one, in order of name, if there are at most MaxTileThings, and otherwise counts
// by status in a grid of cells. A point is in exactly one tile at each zoom, unless
// it is nearer a pole than the projection reaches. A line or area is in each tile that
// it enters, with a position on its part there. A thing with no place is in none, and is counted by all unless it is known to be harmless.
func (r *Reader) Tile(ctx context.Context, req TileRequest) (answer.Tile, error) {
	if req.Z < 0 || req.Z > MaxZoom || min(req.X, req.Y) < 0 || max(req.X, req.Y) >= 1<<req.Z {
		return answer.Tile{}, fmt.Errorf("%w: tile: z must be from 0 to %d, and x and y from 0 to below 2^z", rpc.ErrRefused, MaxZoom)
	}
	filter, err := r.compile(ctx, req.Filter, req.Stale)
	if err != nil {
		return answer.Tile{}, err
	}
	ask := tileAsk{Filter: filter, Shapes: req.Shapes, Names: req.Names || filter.Text != "", Tile: maptile.New(uint32(req.X), uint32(req.Y), maptile.Zoom(req.Z))}
	part, fresh, err := tileQuery.ask(ctx, r, nil, req.Stale, ask)
	tile := answer.Tile{Things: []answer.Summary{}, Cells: []answer.Cell{}, Total: part.Total, Unplaced: part.Unplaced, Freshness: fresh}
	if part.Total <= MaxTileThings {
		tile.Things = filled(part.Things)
		slices.SortFunc(tile.Things, func(a, b answer.Summary) int { return compareKeys(a.Key, b.Key) })
		return tile, err
	}
	for _, w := range part.Wide {
		tile.Wide = append(tile.Wide, w.Summary)
	}
	for _, c := range part.Cells {
		n := c.ByStatus
		things := float64(n[0]+n[1]+n[2]+n[3]) * microdegrees
		tile.Cells = append(tile.Cells, answer.Cell{
			Position: answer.Point{Lon: float64(c.Lon) / things, Lat: float64(c.Lat) / things},
			Counts:   answer.Counts{Settled: n[verdict.Settled], Hearsay: n[verdict.Hearsay], Unknown: n[verdict.Unknown], Contested: n[verdict.Contested]},
			Hazards:  c.Hazards, Overdue: c.Overdue, Partial: c.Partial,
		})
	}
	return tile, err
}

type tileAsk struct {
	Filter picture.Filter
	Tile   maptile.Tile
	Names  bool
	Shapes bool `cbor:",omitempty"`
}

type tilePart struct {
	Things   []answer.Summary // complete only while Total is at most MaxTileThings
	Cells    []cell           // those that are not empty, in order
	Wide     []wideThing      // the widest first
	Total    int64
	Unplaced int64
	HomeOnly bool // some thing's fact or place is, or its kind is restricted
}

// A wideThing is a line or area that must be drawn even among cells, since a view may hold a part of it and not its cell.
type wideThing struct {
	Summary answer.Summary
	Width   float64 // of its bound, across and down together
}

func widerFirst(a, b wideThing) int {
	return cmp.Or(cmp.Compare(b.Width, a.Width), compareKeys(a.Summary.Key, b.Summary.Key))
}

// Positions are summed in whole numbers, so that a mean does not depend on which
// store added what.
const microdegrees = 1e6

type cell struct {
	_        struct{} `cbor:",toarray"`
	At       int
	ByStatus [4]int64
	Hazards  int64
	Overdue  int64
	Partial  int64
	Lon, Lat int64
}

// A grid adds up a tilePart.
type grid struct {
	tilePart
	cells [TileCells * TileCells]cell
	wide  *topn.Set[wideThing]
}

func newGrid() *grid { return &grid{wide: topn.New(mostWide, widerFirst)} }

func (g *grid) add(c cell) {
	sum := &g.cells[c.At]
	sum.At, sum.Lon, sum.Lat = c.At, sum.Lon+c.Lon, sum.Lat+c.Lat
	sum.Hazards, sum.Overdue, sum.Partial = sum.Hazards+c.Hazards, sum.Overdue+c.Overdue, sum.Partial+c.Partial
	for status, n := range c.ByStatus {
		sum.ByStatus[status] += n
		g.Total += n
	}
}

func (g *grid) part() tilePart {
	if g.Total > MaxTileThings {
		g.Things = nil
	}
	g.Wide = g.wide.Sorted()
	g.Cells = slices.DeleteFunc(g.cells[:], func(c cell) bool { return c.ByStatus == [4]int64{} })
	return g.tilePart
}

// A ruler has the edges of a tile's cells, because projecting each of two million
// points would cost more than finding them.
type ruler struct {
	lons, lats [TileCells + 1]float64 // from the west, and negated from the north
}

func rulerOf(tile maptile.Tile) (r ruler) {
	for i := range r.lons {
		corner := maptile.New(tile.X<<cellZoom+uint32(i), tile.Y<<cellZoom+uint32(i), tile.Z+cellZoom).Bound()
		r.lons[i], r.lats[i] = corner.Left(), -corner.Top()
	}
	if r.lons[TileCells] == 180 {
		r.lons[TileCells] = math.Nextafter(180, 181) // 180° east is in the last column
	}
	return r
}

// bound returns the tile without its eastern and southern edges, which are its neighbours'.
func (r *ruler) bound() orb.Bound {
	return orb.Bound{
		Min: orb.Point{r.lons[0], math.Nextafter(-r.lats[TileCells], 90)},
		Max: orb.Point{math.Nextafter(r.lons[TileCells], -180), -r.lats[0]},
	}
}

// cellAt returns the cell that holds a point, if any does.
func (r *ruler) cellAt(p answer.Point) (int, bool) {
	x, y := between(&r.lons, p.Lon), between(&r.lats, -p.Lat)
	return y*TileCells + x, x >= 0 && y >= 0
}

// between returns the i for which edges[i] <= v < edges[i+1], or -1.
func between(edges *[TileCells + 1]float64, v float64) int {
	if v < edges[0] || v >= edges[TileCells] {
		return -1
	}
	// The edges are nearly even, so this is seldom off.
	i := min(int(TileCells*(v-edges[0])/(edges[TileCells]-edges[0])), TileCells-1)
	for v < edges[i] {
		i--
	}
	for v >= edges[i+1] {
		i++
	}
	return i
}

var tileQuery = newSurvey("tile",
	func(ask tileAsk, shards iter.Seq[store.Shard]) (tilePart, error) {
		g, edges := newGrid(), rulerOf(ask.Tile)
		bound := edges.bound()
		box := ask.Filter.Box
		ask.Filter.Box = geometry.Box{bound}
		for shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				label, repeats := labeller(v, ask.Names, &ask.Filter), repeatsIn(v, &ask.Filter)
				for row := range v.Things(ask.Filter) {
					if !row.Place().Known() && !repeats(row) {
						g.Unplaced, g.HomeOnly = g.Unplaced+1, g.HomeOnly || !row.Shared()
						continue
					}
					within, _ := row.Place().Within(bound)
					p := answer.Point{Lon: within.Lon(), Lat: within.Lat()}
					at, inside := edges.cellAt(p)
					if !inside || repeats(row) || box != nil && !box.Touches(row.Place()) {
						continue
					}
					g.HomeOnly = g.HomeOnly || !row.Shared()
					c := cell{At: at, Lon: int64(math.Round(p.Lon * microdegrees)), Lat: int64(math.Round(p.Lat * microdegrees))}
					status := row.Status()
					if row.Rank() > 0 { // as in totals
						status = verdict.Contested
					}
					if c.ByStatus[status] = 1; row.Hazard() {
						c.Hazards = 1
					} else if row.Overdue() {
						c.Overdue = 1
					} else if row.Partial() {
						c.Partial = 1
					}
					w, isWide := wideThing{Summary: answer.Summary{Key: row.Key()}}, false
					if ask.Shapes && (row.Hazard() || row.Rank() > 0) {
						reach, least := row.Place().Reach(), g.wide.Bound()
						w.Width = reach.Right() - reach.Left() + reach.Top() - reach.Bottom()
						isWide = w.Width > 0 && (least == nil || widerFirst(w, *least) < 0)
					}
					if g.add(c); g.Total > MaxTileThings && !isWide {
						continue
					}
					s := row.Summary()
					if label(&s); ask.Shapes {
						s.Geometry = row.Place().Shape.Outline(bound, tileDetail, mostOutlinePoints)
					}
					if s.Position, g.HomeOnly = new(p), g.HomeOnly || s.HomeOnly; g.Total <= MaxTileThings {
						g.Things = append(g.Things, s)
					}
					if w.Summary = s; isWide {
						g.wide.Add(w)
					}
				}
			})
		}
		return g.part(), nil
	},
	func(_ tileAsk, parts []tilePart) tilePart {
		g := newGrid()
		for _, part := range parts {
			g.Unplaced, g.HomeOnly = g.Unplaced+part.Unplaced, g.HomeOnly || part.HomeOnly
			for _, c := range part.Cells {
				g.add(c)
			}
			for _, w := range part.Wide {
				g.wide.Add(w)
			}
			if g.Total <= MaxTileThings {
				g.Things = append(g.Things, part.Things...)
			}
		}
		return g.part()
	})
