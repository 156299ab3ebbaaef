package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
)

// Each thing gets a random story: what was said of it before the backup, in the time that the loss takes, beside the withdrawal and after it.
// The withdrawal must cross if, and only if, its source has an earlier shareable report on the fact that some network still holds.
func TestAWithdrawalAfterALossCrossesOnlyWithWhatItTakesBack(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(3)
				random := rand.New(rand.NewPCG(seed, 0))
				desk, crew := a.sender(w, "desk"), a.sender(w, "crew")
				const things, withdrawalsFrom = 80, 10_000
				due := map[string]bool{}
				// say draws one report on some of the things, and returns each source's.
				say := func(from uint64) (ofDesk, ofCrew []client.Observation) {
					for i := range uint64(things) {
						o := closureOf(from+i, fmt.Sprint("refuge/", i), nil)
						o.Value = client.Text([]string{"open", "closed"}[random.IntN(2)])
						switch random.IntN(8) {
						case 0:
							ofDesk, due[o.Thing] = append(ofDesk, o), due[o.Thing] || from < withdrawalsFrom
						case 1:
							o.Attribute = "description"
							ofDesk = append(ofDesk, o)
						case 2, 3:
							ofCrew = append(ofCrew, o)
						}
					}
					return ofDesk, ofCrew
				}
				send := func(ofDesk, ofCrew []client.Observation) {
					_, err := crew("b", ofCrew...)
					w.must(err)
					results, err := desk("b", ofDesk...)
					w.must(err)
					if i := slices.IndexFunc(results, func(r client.Result) bool { return !r.Saved() }); i >= 0 {
						w.Fatalf("%+v gets %+v", ofDesk[i], results[i])
					}
				}

				send(say(1000))
				file := a.backup()
				ofDesk, ofCrew := say(2000)
				var withdrawals []client.Observation
				for i := range uint64(things) {
					secret := closureOf(3000+i, fmt.Sprint("refuge/", i), nil)
					secret.HomeOnly = true
					ofDesk = append(ofDesk, secret)
					withdrawals = append(withdrawals, client.Observation{Seq: withdrawalsFrom + i, Thing: secret.Thing, Attribute: "status", Withdrawn: true})
				}
				send(ofDesk, ofCrew)
				w.await(time.Minute, b.imported(a, a.now()))
				a.loseEveryDisk()
				a.refusesAsLost("may have lost")
				a.restore(file)

				ofDesk, ofCrew = say(4000)
				later, _ := say(20_000)
				send(slices.Concat(ofDesk, withdrawals, later), ofCrew)
				send(say(5000)) // these were overtaken
				send(say(30_000))
				send(withdrawals, ofCrew)
				time.Sleep(2 * time.Minute)

				crossed := map[string]bool{}
				w.must(b.api().Observations(w.Context(), func(o *client.Saved) error {
					crossed[o.Thing] = crossed[o.Thing] || o.Withdrawn
					return nil
				}))
				for _, o := range withdrawals {
					if crossed[o.Thing] != due[o.Thing] {
						w.Errorf("the withdrawal on %s has crossed: %t", o.Thing, crossed[o.Thing])
					}
				}
			})
		})
	}
}
