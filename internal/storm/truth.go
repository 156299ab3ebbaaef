package storm

import "math/rand/v2"

// NextCoverage is the first true time, from trueMS on, at which a source can upload.
func (c Config) NextCoverage(source int, trueMS int64) int64 { return c.coverage(source, trueMS) }

// Covered reports whether a source can upload at a true time.
func (c Config) Covered(source int, trueMS int64) bool { return c.coverage(source, trueMS) == trueMS }

// RandomThing draws a thing as Each does, so busy things come up as often.
func (c Config) RandomThing(r *rand.Rand) int {
	if r.IntN(5) == 0 {
		return r.IntN(c.Things)
	}
	return skewed(r.Float64(), c.Things, 0.9)
}

// ThingsByName undoes ThingName, for the things whose names keep accepts.
func (w Workload) ThingsByName(keep func(name string) bool) map[string]int {
	things := map[string]int{}
	for i := range w.Things {
		if name := w.ThingName(i); keep(name) {
			things[name] = i
		}
	}
	return things
}
