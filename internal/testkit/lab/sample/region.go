package sample

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"

	"example.org/entente/client"
)

// The region is an invented river valley, laid out on a grid of junctions.
const (
	columns, rows = 18, 12
	west, south   = 9.60, 60.40
	width, height = 0.90, 0.30 // degrees
)

type kind struct {
	gauge  string
	states []string // from all-clear to worst
	calm   float64  // the gauge's reading in good weather
	rough  float64  // and at the height of the storm
}

var kinds = map[string]kind{
	"road":    {"water_depth_cm", []string{"open", "restricted", "flooded", "closed"}, 0, 90},
	"line":    {"load_amps", []string{"energized", "de-energized", "down"}, 420, 0},
	"bridge":  {"load_limit_t", []string{"open", "restricted", "closed"}, 44, 4},
	"shelter": {"free_beds", []string{"open", "full", "closed"}, 240, 0},
}

type thing struct {
	name     string
	kind     kind
	x, y     float64 // from 0 to 1 across the region
	frailty  float64
	location json.RawMessage
}

// region returns the same things every time.
func region() (things []thing) {
	r := rand.New(rand.NewPCG(1, 2))
	var junctions [columns][rows][2]float64
	for c := range columns {
		for row := range rows {
			junctions[c][row] = [2]float64{(float64(c) + 0.7*r.Float64()) / columns, (float64(row) + 0.7*r.Float64()) / rows}
		}
	}
	river := func(p [2]float64) bool { return p[1] > 0.5+0.18*math.Sin(7*p[0]) }
	add := func(kind string, points ...[2]float64) {
		t := thing{name: fmt.Sprintf("%s/%d", kind, 1000+len(things)), kind: kinds[kind], frailty: 0.3 + 0.7*r.Float64()}
		var places []string
		for _, p := range points {
			t.x, t.y = t.x+p[0]/float64(len(points)), t.y+p[1]/float64(len(points))
			places = append(places, fmt.Sprintf("[%.5f,%.5f]", west+width*p[0], south+height*p[1]))
		}
		if t.location = fmt.Appendf(nil, `{"type":"Point","coordinates":%s}`, places[0]); len(places) > 1 {
			t.location = fmt.Appendf(nil, `{"type":"LineString","coordinates":[%s,%s]}`, places[0], places[1])
		}
		things = append(things, t)
	}
	for c := range columns - 1 {
		for row := range rows - 1 {
			here := junctions[c][row]
			for _, there := range [][2]float64{junctions[c+1][row], junctions[c][row+1]} {
				if river(here) != river(there) {
					add("bridge", [2]float64{(here[0] + there[0]) / 2, (here[1] + there[1]) / 2})
				} else if r.IntN(4) > 0 {
					add("road", here, there)
				}
			}
			if r.IntN(3) > 0 {
				add("line", here, junctions[c+1][row+1])
			}
			if r.IntN(7) == 0 {
				add("shelter", here)
			}
		}
	}
	return things
}

// harm is how badly a thing is hit, from 0 to under 1, as the storm's eye circles the region.
func (t *thing) harm(seconds float64) float64 {
	const lap = 6 * 3600 // a faster storm leaves most facts contested
	angle := 2 * math.Pi * seconds / lap
	distance := math.Hypot(t.x-0.5-0.3*math.Cos(angle), t.y-0.5-0.3*math.Sin(angle))
	return min(0.999, 1.3*t.frailty*math.Exp(-distance*distance/0.12))
}

var notes = []string{
	"Seen from the north approach", "Crew on site, debris across one lane", "Water still rising",
	"Reported by a resident", "Checked on foot", "Generator running, fuel for six hours",
}

// report is what a source of some grade says of a thing. The lower grades often guess.
func (t *thing) report(r *rand.Rand, seconds float64, grade int) client.Observation {
	o, harm := client.Observation{Thing: t.name, Attribute: "status"}, t.harm(seconds)
	if r.IntN(4) == 0 {
		reading := t.kind.calm + (t.kind.rough-t.kind.calm)*harm
		o.Attribute, o.Value = t.kind.gauge, client.Number(int64(reading*(1+0.02*r.NormFloat64())), 0)
		return o
	}
	if r.IntN(100) < [...]int{16, 10, 4, 2, 1}[grade] {
		harm, o.Confidence = r.Float64(), 50+r.IntN(40)
	}
	o.Value = client.Text(t.kind.states[int(harm*float64(len(t.kind.states)))])
	if r.IntN(8) == 0 {
		o.Note = notes[r.IntN(len(notes))]
	}
	return o
}
