package store_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

func TestOfTwoRacingEnrolmentsExactlyOneStands(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		winners := map[string]string{}
		for i := range 100 {
			name := fmt.Sprint("crew", i)
			rivals := []client.Enrolment{n.source(name), {Name: name, Role: "reader"}}
			var errs [2]error
			var race sync.WaitGroup
			for r := range rivals {
				race.Go(func() {
					time.Sleep(time.Duration(r*(i%50)) * 200 * time.Microsecond)
					_, errs[r] = n.at(n.stores[r]).Enrol(w.Context(), rivals[r])
				})
			}
			race.Wait()
			winner := slices.Index(errs[:], nil)
			if winner < 0 || !hasStatus(errs[1-winner], http.StatusConflict) {
				w.Fatalf("race %d: %v", i, errs)
			}
			winners[name] = []string{"source", "reader"}[winner]
			n.enrol(rivals[winner])
		}
		listed, err := n.api().Sources(w.Context())
		w.must(err)
		for _, s := range listed {
			if s.Clash || s.Role != winners[s.Name] || len(listed) != len(winners) {
				w.Fatalf("%+v is among the %d listed, and the %s won", s, len(listed), winners[s.Name])
			}
		}
	})
}

func (n *network) code(e client.Enrolment) string {
	codes, err := n.api().Codes(n.Context(), []client.Enrolment{e})
	n.must(err)
	return codes[0].Code
}

func (n *network) redeem(m *machine, code, device string) error {
	_, err := n.client("", m).Redeem(n.Context(), client.Redemption{Code: code, Secret: device + " 0123456789abcdef"})
	return err
}

func TestOfTwoDevicesThatRaceForACodeExactlyOneGetsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		for i := range 40 {
			code := n.code(n.source(fmt.Sprint("crew", i)))
			var errs [2]error
			var race sync.WaitGroup
			for r := range errs {
				race.Go(func() {
					time.Sleep(time.Duration(r*i) * 200 * time.Microsecond)
					errs[r] = n.redeem(n.stores[r], code, fmt.Sprint(r))
				})
			}
			race.Wait()
			winner := slices.Index(errs[:], nil)
			if winner < 0 || errs[1-winner] == nil || n.redeem(n.stores[2], code, fmt.Sprint(winner)) != nil {
				w.Fatalf("race %d: %v", i, errs)
			}
		}
	})
}

func TestANewCodeVoidsTheOlderOnes(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		other, lost, mislaid, last := n.code(n.source("other")), n.code(n.source("crew")), n.code(n.source("crew")), n.code(n.source("crew"))
		for _, code := range []string{lost, mislaid} {
			if err := n.redeem(n.stores[1], code, "finder"); !hasStatus(err, http.StatusConflict) {
				w.Errorf("an older code gave %v", err)
			}
		}
		w.must(errors.Join(n.redeem(n.stores[1], last, "crew"), n.redeem(n.stores[1], other, "other")))
	})
}

// twice does something at two majorities that share only a store whose disk is rolled back in between.
func (n *network) twice(act func(at *machine, turn int)) {
	a, b, c := n.stores[0], n.stores[1], n.stores[2]
	time.Sleep(5 * time.Second)
	image := b.disk.Copy()
	n.isolate(c, memnet.Reset)
	time.Sleep(2 * time.Second)
	act(a, 0)
	b.stop()
	b.disk.Restore(image)
	n.isolate(c, memnet.Whole)
	n.isolate(a, memnet.Reset)
	n.launch(b, n.operator.State.Documents())
	time.Sleep(20 * time.Second)
	act(c, 1)
	n.isolate(a, memnet.Whole)
	n.await(2*time.Minute, n.raised("enrolment_clash", true))
}

func TestAClashIsListedAndCanBeEnded(t *testing.T) {
	for _, by := range []string{"enrolling", "revoking"} {
		t.Run(by, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				rivals := []client.Enrolment{n.source("crew"), {Name: "crew", Role: "reader"}}
				var tokens [2]string
				n.twice(func(at *machine, turn int) {
					var err error
					tokens[turn], err = n.at(at).Enrol(w.Context(), rivals[turn])
					w.must(err)
				})
				listed, err := n.api().Sources(w.Context())
				if w.must(err); len(listed) != 2 || !listed[0].Clash || !listed[1].Clash {
					w.Errorf("listed as %+v", listed)
				}
				if by == "enrolling" {
					n.enrol(rivals[0])
					if listed, err = n.api().Sources(w.Context()); err != nil || len(listed) != 1 || listed[0].Clash || listed[0].Role != "source" {
						w.Errorf("listed afterwards as %+v, %v", listed, err)
					}
				} else {
					w.must(n.api().Revoke(w.Context(), "crew"))
					for i, token := range tokens {
						if _, err := n.client(token, n.stores...).Me(w.Context()); !hasStatus(err, http.StatusUnauthorized) {
							w.Errorf("the token of %+v gave %v", rivals[i], err)
						}
					}
				}
				w.await(time.Minute, n.raised("enrolment_clash", false))
			})
		})
	}
}

// grantTwice checks that a code is refused while one holder of its grant is rolled back and the other is away.
// It then saves the second grant, as an earlier release would have.
func (n *network) grantTwice(code string) {
	var grant record.Record
	n.twice(func(at *machine, turn int) {
		err := n.redeem(at, code, fmt.Sprint(turn))
		if turn > 0 {
			if !hasStatus(err, http.StatusServiceUnavailable) {
				n.Fatalf("a second device that has the code gets %v", err)
			}
			grant.Value, grant.Seq = record.TextValue("another device"), grant.Seq+1
			n.must(errors.Join(at.Store.Save(n.Context(), []record.Record{grant})...))
			return
		}
		n.must(err)
		time.Sleep(20 * time.Second) // until the two lead every partition
		for _, shard := range append(at.Store.LedShards(), n.stores[1].Store.LedShards()...) {
			n.must(shard.Scan(store.PrivatePrefix+"code/", func(run []record.Record) bool {
				if i := slices.IndexFunc(run, func(r record.Record) bool { return r.Attribute == "holder 1" }); i >= 0 {
					grant = run[i]
					grant.Thing, grant.Attribute = strings.Clone(grant.Thing), strings.Clone(grant.Attribute)
				}
				return true
			}))
		}
	})
}

func TestACodeThatWasGrantedTwiceRaisesAnAlarm(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		code := n.code(n.source("crew"))
		n.grantTwice(code)
		w.must(n.redeem(n.stores[0], n.code(n.source("crew")), "the crew"))
		w.await(time.Minute, n.raised("enrolment_clash", false))
	})
}

func TestACodeThatIsGrantedTwiceRaisesAnAlarmThatNamesIt(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		code := n.code(n.source("crew"))
		n.grantTwice(code)
		w.must(n.alarmed(`Two devices have redeemed the code of "crew"`)())
		w.must(n.api().Revoke(w.Context(), "crew"))
		w.await(time.Minute, n.raised("enrolment_clash", false))
	})
}
