package charter

import (
	"errors"
	"math"
	"slices"

	"entente/internal/trust"
)

// A control pauses or caps the link to one partner. The highest turn wins, so no
// clock is needed, and between equal turns the stricter does.
type control struct {
	Partner       string `json:"partner"`
	Turn          int32  `json:"turn"`
	Paused        bool   `json:"paused,omitempty"`
	BitsPerSecond int64  `json:"bits_per_second,omitempty"`
}

type controlKey struct{ kind, partner string }

func (c *control) check() error {
	if c.Turn < 1 || c.BitsPerSecond < 0 {
		return errors.New("its turn or rate is out of range")
	}
	return trust.CheckName(c.Partner)
}

func (c *control) allows() int64 {
	switch {
	case c.Paused:
		return 0
	case c.BitsPerSecond == 0:
		return math.MaxInt64
	}
	return c.BitsPerSecond
}

func (s *State) deriveControls() {
	s.controls = map[controlKey]*control{}
	for _, e := range slices.Concat(s.byKind[kindPause], s.byKind[kindCap]) {
		c := e.body.(*control)
		key := controlKey{e.Kind, c.Partner}
		if old := s.controls[key]; old == nil || c.Turn > old.Turn || c.Turn == old.Turn && c.allows() < old.allows() {
			s.controls[key] = c
		}
	}
}

func (s *State) control(kind, partner string) control {
	if c := s.controls[controlKey{kind, partner}]; c != nil {
		return *c
	}
	return control{}
}

// NewPause returns the document that pauses, or resumes, the links to a partner.
func (s *State) NewPause(by trust.Signer, partner string, paused bool) Document {
	return by.Document(kindPause, control{Partner: partner, Turn: s.control(kindPause, partner).Turn + 1, Paused: paused})
}

// NewRateCap returns the document that sets RateCap.
func (s *State) NewRateCap(by trust.Signer, partner string, bitsPerSecond int64) Document {
	return by.Document(kindCap, control{Partner: partner, Turn: s.control(kindCap, partner).Turn + 1, BitsPerSecond: bitsPerSecond})
}

// Paused reports whether home has paused its links to a partner.
func (s *State) Paused(partner string) bool { return s.control(kindPause, partner).Paused }

// RateCap returns the bits a second that each home gateway may exchange with a
// partner in each direction, or 0 for no cap.
func (s *State) RateCap(partner string) int64 { return s.control(kindCap, partner).BitsPerSecond }
