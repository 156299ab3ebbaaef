package store_test

import (
	"testing"
	"time"

	"entente/internal/testkit/knownissue"
)

func TestAFormerSiteGivesNoOldAnswers(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.loseSite()
		n.populate(5)
		defer old.comeBack(known)()
		time.Sleep(2 * time.Minute)
		s, err := old.api().Status(w.Context())
		knownissue.Shows(t, "former-site-serves-until-told", err == nil && s.Observations[n.name] < 5, "its status is %+v, %v", s, err)
	})
}

func TestWhatAFormerSiteConfirmsArrives(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.loseSite()
		defer old.comeBack(known)()
		old.populate(5)
		time.Sleep(2 * time.Minute)
		err := n.holds(counts{n.name: 5})()
		knownissue.Shows(t, "former-site-serves-until-told", err != nil, "%v", err)
	})
}
