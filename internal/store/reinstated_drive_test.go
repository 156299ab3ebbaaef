package store_test

import (
	"testing"
	"time"
)

func TestAPartnersDriveReinstatesWhatHasCrossed(t *testing.T) {
	inWorld(t, func(w *world) {
		s, partner := w.recalledThoughCrossed()
		partner.carryIn(s.home.carryOut(partner, false))
		s.home.carryIn(partner.carryOut(s.home, false))
		w.await(30*time.Second, s.home.raised("secret_exposed", true))
		if here, there := s.home.status(), partner.status(); here.HoldingsDigest != there.HoldingsDigest {
			w.Errorf("home has %v, and the partner %v", here.Observations, there.Observations)
		}
	})
}
