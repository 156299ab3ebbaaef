package store_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

func isForDocuments(r *http.Request) bool { return strings.Contains(r.URL.Path, "/docs") }

func isPartnersForDocuments(r *http.Request) bool {
	return isForDocuments(r) && r.Header.Get(route.CallerHeader) != ""
}

// withLateDocuments boots networks that are linked in a row. Once late is set, their stores are slow to exchange documents with partners.
func (w *world) withLateDocuments(row ...*network) (late *atomic.Bool) {
	late = new(atomic.Bool)
	for i, n := range row {
		n.delayCalls(5*time.Second, func(r *http.Request) bool { return late.Load() && isPartnersForDocuments(r) })
		if i > 0 {
			w.link(row[i-1], n)
		}
	}
	w.boot()
	w.await(time.Minute, row[len(row)-1].imported(row[0], time.Time{}))
	return late
}

// opensABridge has a source called crew save an all-clear.
func (n *network) opensABridge() {
	if !n.takesReportFrom(n.crewAt(n.stores[0])) {
		n.Fatal("the report was not saved")
	}
}

func (n *network) revokesCrew() (by time.Time) {
	n.must(n.api().Revoke(n.Context(), "crew"))
	return n.now()
}

// clearsUntil reads the bridge at every store until each has an origin's import point after a time.
// It reports whether any showed it clear before that, and whether any did so then.
func (n *network) clearsUntil(origin *network, after time.Time) (before, then bool) {
	for start, reached := time.Now(), map[*machine]bool{}; len(reached) < len(n.stores); time.Sleep(20 * time.Millisecond) {
		for _, m := range n.stores {
			fact, err := n.at(m).Fact(n.Context(), "bridge/1", "status", client.Stale())
			if err != nil {
				continue
			}
			if point := fact.Imports[origin.name].AsOf; point != nil && point.After(after) {
				reached[m], then = true, then || mayBeClearButForAge(fact)
			} else {
				before = before || fact.Clear
			}
		}
		if time.Since(start) > 5*time.Minute {
			n.Fatalf("%d stores have an import point after %v", len(reached), after)
		}
	}
	return before, then
}

func TestARevocationInACutCrossesAheadOfTheReportsAndTheirPoint(t *testing.T) {
	for story, c := range map[string]struct {
		names  []string
		others int
	}{
		"by link":         {[]string{"norvale", "tessaly"}, 0},
		"among many":      {[]string{"norvale", "tessaly"}, 1000},
		"through a relay": {[]string{"norvale", "tessaly", "ostia"}, 0},
	} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				var row []*network
				for _, name := range c.names {
					row = append(row, w.found(name, 3))
				}
				late, origin := w.withLateDocuments(row...), row[0]
				w.cut(origin, row[1], memnet.Reset)
				origin.opensABridge()
				var others []metadata.Document
				for i := range c.others {
					others = append(others, metadata.NewRevocation(origin.identity(), fmt.Sprint("tablet ", i)))
				}
				origin.publish(others...)
				revoked := origin.revokesCrew()
				late.Store(true)
				time.Sleep(6 * time.Second)
				w.cut(origin, row[1], memnet.Whole)
				if before, then := row[len(row)-1].clearsUntil(origin, revoked); before || then {
					w.Errorf("the bridge was clear before the point passed the revocation: %t; and after: %t", before, then)
				}
				if got, want := len(row[len(row)-1].state().Revoked()), len(origin.state().Revoked()); got != want {
					w.Errorf("%d of %d revocations have crossed", got, want)
				}
			})
		})
	}
}

func TestAnImportPointWaitsForARevocationOfWhatHasCrossed(t *testing.T) {
	for story, found := range map[string]func(w *world) []*network{
		"by link": func(w *world) []*network { return []*network{w.found("norvale", 3), w.found("tessaly", 3)} },
		"through a relay": func(w *world) []*network {
			return []*network{w.found("norvale", 3), w.found("tessaly", 3), w.found("ostia", 3)}
		},
	} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				row := found(w)
				origin, far := row[0], row[len(row)-1]
				late := w.withLateDocuments(row...)
				origin.opensABridge()
				if _, cleared := far.clearsUntil(origin, origin.now()); !cleared {
					w.Fatal("the bridge is not clear to begin with")
				}
				late.Store(true)
				if _, cleared := far.clearsUntil(origin, origin.revokesCrew()); cleared {
					w.Error("the bridge is clear under a point that is later than the revocation")
				}
			})
		})
	}
}

func TestAReplicaTakesARevocationBeforeTheReportsThatCameWithIt(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.found("norvale", 1), w.found("tessaly", 3)
		n.delayCalls(time.Second, func(r *http.Request) bool { return isForDocuments(r) && !isPartnersForDocuments(r) })
		w.link(origin, n)
		w.boot()
		replicas := n.stores[1:]
		for _, m := range replicas {
			w.sever(m, n.gateway, memnet.Reset)
		}
		time.Sleep(30 * time.Second)
		origin.publish(metadata.NewRevocation(origin.identity(), "crew"))
		origin.save(origin.report("crew", 2, "bridge/1", "open"))
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
			if i := slices.IndexFunc(replicas, func(m *machine) bool { return m.Store.HasImported("bridge/1") }); i >= 0 {
				if len(replicas[i].Board.Saved().Revoked()) == 0 {
					w.Errorf("%s has the report on its disk, and not the revocation", replicas[i].name)
				}
				return
			}
		}
		w.Error("the report has reached no replica")
	})
}

// behindASilentRelay boots three networks in a row. Once lying is set, the middle one exchanges no documents with the last.
func (w *world) behindASilentRelay() (origin, far *network, lying *atomic.Bool) {
	defer w.boot()
	return w.beforeASilentRelay()
}

// beforeASilentRelay only founds them.
func (w *world) beforeASilentRelay() (origin, far *network, lying *atomic.Bool) {
	origin, relay, far := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
	lying = new(atomic.Bool)
	exchangesNothing := withoutDocuments(http.NewServeMux())
	for _, n := range []*network{relay, far} {
		n.wrap = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if lying.Load() && isPartnersForDocuments(r) && r.Header.Get(route.CallerHeader) != origin.name {
					exchangesNothing.ServeHTTP(out, r)
				} else {
					honest.ServeHTTP(out, r)
				}
			})
		}
	}
	w.link(origin, relay)
	w.link(relay, far)
	return origin, far, lying
}

// retiresAThief retires a key of the network as stolen.
func (n *network) retiresAThief() (by time.Time) {
	thief, err := n.operator.Root.Certify("thief", trust.RoleStore)
	n.must(err)
	n.publish(append(thief.Proof.Documents, n.state().Retire(n.operator.Root, thief.PublicKey(), true))...)
	return n.now()
}

func TestARelayCannotPassOnAPointWithoutItsRevocations(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, far, lying := w.behindASilentRelay()
		origin.opensABridge()
		far.clearsUntil(origin, origin.now())
		lying.Store(true)
		revoked := origin.revokesCrew()
		time.Sleep(time.Minute)
		if far.imported(origin, revoked)() == nil {
			w.Fatalf("the point has passed a revocation, and %d have crossed", len(far.state().Revoked()))
		}
		lying.Store(false)
		if _, cleared := far.clearsUntil(origin, revoked); cleared {
			w.Error("the bridge is clear under a point that is later than the revocation")
		}
	})
}

func TestANameThatIsRevokedInSecretHoldsUpNoRelayedPoint(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, relay, far := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
		w.withLateDocuments(origin, relay, far)
		origin.crewAt(origin.stores[0])
		w.await(time.Minute, far.imported(origin, origin.revokesCrew()))
		if !origin.state().SourceRevoked(origin.name, "crew") || far.state().SourceRevoked(origin.name, "crew") {
			w.Errorf("the origin has revoked %v, and the far network knows of %v", origin.state().Revoked(), far.state().Revoked())
		}
	})
}

func TestARelaysDriveCannotPassOnAPointWithoutItsRevocations(t *testing.T) {
	for name, revoke := range map[string]func(origin *network) time.Time{
		"of a source":     (*network).revokesCrew,
		"of a stolen key": (*network).retiresAThief,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, relay, far := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
				w.link(origin, relay)
				w.boot()
				origin.opensABridge()
				revoked := revoke(origin)
				time.Sleep(time.Second)
				relay.carryIn(origin.carryOut(relay, true))
				file := relay.carryOut(far, true)
				_, _ = far.api().CarryIn(w.Context(), bytes.NewReader(rewrite(relay, file, func(all []archive.Entry) []archive.Entry {
					return slices.DeleteFunc(all, func(e archive.Entry) bool { return e.Documents != nil })
				})))
				if w.must(far.shows("bridge/1")()); far.imported(origin, revoked)() == nil {
					w.Error("the point has passed a revocation that was withheld")
				}
				far.carryIn(file)
				w.must(far.imported(origin, revoked)())
			})
		})
	}
}

func TestManyRevocationsCrossAThinLinkThatKeepsBreaking(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 10 * time.Millisecond, BytesPerSecond: 200_000 / 8, Fair: true}
		n, origin := w.pair(3)
		w.await(time.Minute, n.imported(origin, time.Time{}))
		w.cut(origin, n, memnet.Reset)
		var revocations []metadata.Document
		for i := range 600 {
			revocations = append(revocations, metadata.NewRevocation(origin.identity(), fmt.Sprint("tablet ", i)))
		}
		origin.publish(revocations...)
		revoked := origin.now()
		time.Sleep(10 * time.Second)
		for spell := 0; n.imported(origin, revoked)() != nil; spell++ {
			if spell == 20 {
				w.Fatalf("no import point after %d spells; %d revocations have crossed", spell, len(n.state().Revoked()))
			}
			w.cut(origin, n, memnet.Whole)
			w.await(time.Minute, func() error {
				if _, up := n.stores[0].Store.Puller.LinkedFor(origin.name); !up {
					return fmt.Errorf("the link is down")
				}
				return nil
			})
			time.Sleep(7 * time.Second)
			w.cut(origin, n, memnet.Reset)
			time.Sleep(time.Second)
		}
	})
}
