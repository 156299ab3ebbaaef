package store_test

import (
	"errors"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/memnet"
)

func TestAnAgeAcrossAPowerCutIsUnknown(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		w.await(time.Minute, a.imported(b, b.now()))
		time.Sleep(10 * time.Second)
		w.cut(a, b, memnet.Reset)
		time.Sleep(time.Minute)
		partner := func() answer.Partner { return a.stores[0].API.Links().Partners["tessaly"] }
		if p := partner(); p.Now == nil || *p.LeastAge < 55 {
			w.Fatalf("with the power on: %+v", p)
		}
		a.halt()
		time.Sleep(10 * time.Minute)
		a.start()
		time.Sleep(time.Minute)
		if p := partner(); p.AsOf == nil || p.Now != nil || p.LeastAge == nil || *p.LeastAge > 13*60 {
			w.Fatalf("after the power cut: %+v", p)
		}
		w.cut(a, b, memnet.Whole)
		w.await(2*time.Minute, func() error {
			if partner().Now == nil {
				return errors.New("the age is still unknown")
			}
			return nil
		})
	})
}
