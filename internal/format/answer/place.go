package answer

import (
	"github.com/paulmach/orb"

	"example.org/entente/internal/model/geometry"
)

// Place returns where the fact's thing is.
func (s *Summary) Place() geometry.Place {
	if s.Position == nil {
		return geometry.Place{}
	}
	return geometry.Place{Point: orb.Point{s.Position.Lon, s.Position.Lat}, Shape: s.Geometry}
}
