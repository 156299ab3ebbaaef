package store_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/storage/picture"
)

func TestAReplicaWhosePictureDiffersPagesKeepsItsFilesAndRebuilds(t *testing.T) {
	for _, homeOnly := range []bool{false, true} {
		for wrong := range 3 {
			t.Run(fmt.Sprintf("store %d, home-only %t", wrong, homeOnly), func(t *testing.T) {
				inWorld(t, func(w *world) {
					n := w.found("norvale", 3)
					w.boot()
					n.save(n.report("crew", 2, "bridge/1", "closed"))
					time.Sleep(5 * time.Second)
					m, allClear := n.stores[wrong], n.report("crew", 2, "bridge/1", "open")
					allClear.HomeOnly = homeOnly
					m.Store.Imagine(allClear)
					closed := func() error {
						page, err := n.at(m).Facts(w.Context())
						if err == nil && page.Facts[0].Value != client.Text("closed") {
							err = fmt.Errorf("%s lists %+v", m.name, page.Facts)
						}
						return err
					}
					if closed() == nil {
						w.Fatal("the picture is not wrong")
					}
					time.Sleep(2*time.Minute + 10*time.Second)
					w.must(closed())
					w.must(n.alarmed(m.name + " has rebuilt it")())
					names := slices.Collect(maps.Keys(m.disk.Copy()))
					if len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, picture.WrongPrefix) })) < 3 {
						w.Errorf("it has not kept a manifest, a layer and a verdict run: %q", names)
					}
				})
			})
		}
	}
}

func TestReplicasThatLagOrChangePolicyFindNoPictureWrong(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		for i := range 260 {
			for _, n := range []*network{a, b} {
				r := n.report(fmt.Sprint("crew-", i%7), i%5, fmt.Sprint("bridge/", i%9), []string{"open", "closed", "restricted"}[i%3])
				r.HomeOnly = i%11 == 0
				n.save(r)
			}
			switch time.Sleep(time.Second); i {
			case 100:
				a.stores[2].stop()
			case 110:
				a.launch(a.stores[2], a.operator.State.Documents())
			case 105, 118, 239:
				name := fmt.Sprint("crew-", i%6)
				_, err := b.api().Enrol(w.Context(), client.Enrolment{Name: name, Authority: name, Level: treaty.ExampleLevel(b.name, 2)})
				w.must(errors.Join(err, b.api().Revoke(w.Context(), name)))
			}
		}
		w.must(a.raised("picture_wrong", false)())
		w.must(b.raised("picture_wrong", false)())
	})
}
