package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

func TestATokenThatAnotherSiteIssuesDoesNothing(t *testing.T) {
	// Each returns the network and the other site, which both run.
	for way, part := range map[string]func(n *network) (actual, other *network){
		"moved with its disks": func(n *network) (_, _ *network) {
			old, known := n.leaveSite()
			n.reachOf(old, memnet.Reset)
			old.comeBack(known)
			return n, old
		},
		"rebuilt": func(n *network) (_, _ *network) {
			old, known := n.loseSite()
			n.takeOver()
			n.reachOf(old, memnet.Reset)
			old.comeBack(known)
			return n, old
		},
		"rehearsed": func(n *network) (_, _ *network) {
			room := n.testRoom()
			for i, m := range n.stores {
				room.stores = append(room.stores, room.copyOf(m, trust.RoleStore))
				room.stores[i].disk.Restore(m.disk.Copy())
			}
			room.rehearse()
			room.comeBack(room.operator.State.Documents())
			return n, room
		},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(way, ", seed ", seed), func(t *testing.T) {
				inWorld(t, func(w *world) { tokensOfTwoSites(w, rand.New(rand.NewPCG(seed, 3)), part) })
			})
		}
	}
}

// anyToken enrols a name in the role that it begins with, directly or by a code.
func (n *network) anyToken(random *rand.Rand, name string) string {
	e := client.Enrolment{Name: name}
	if e.Role, _, _ = strings.Cut(name, "-"); e.Role != trust.RoleReader {
		e.Authority, e.Level = "Roads", treaty.ExampleLevel(n.name, 2)
	}
	if random.IntN(2) == 0 {
		return n.enrol(e)
	}
	enrolled, err := n.client("", n.stores...).Redeem(n.Context(), client.Redemption{Code: n.code(e), Secret: fmt.Sprint("a device's secret ", random.Uint64())})
	n.must(err)
	return enrolled.Token
}

func tokensOfTwoSites(w *world, random *rand.Rand, part func(*network) (actual, other *network)) {
	n := w.found("norvale", 3)
	w.boot()
	roles := []string{trust.RoleReader, trust.RoleRelay, trust.RoleSource, trust.RoleCrew}
	honest := map[string]bool{}
	// An officer's token is given only once, so each has a name of its own.
	enrol := func(at *network, officer string, isHonest bool) {
		honest[at.anyToken(random, "officer-"+officer)] = isHonest
		for _, role := range roles {
			honest[at.anyToken(random, fmt.Sprint(role, "-", random.IntN(2)))] = isHonest
		}
	}
	enrol(n, "early", true)
	withNoSerial, err := n.identity().Token(trust.Claims{Role: trust.RoleCrew, Name: "veteran", Authority: "Roads", Level: treaty.ExampleLevel(n.name, 2)})
	w.must(err)
	honest[withNoSerial] = true
	n, other := part(n)
	defer func() {
		for _, m := range other.stores {
			m.stop()
		}
	}()
	enrol(other, "stranger", false)
	enrol(n, "late", true)
	n.restart(n.stores[random.IntN(len(n.stores))], asItIs)
	time.Sleep(10 * time.Second)
	var readers []string
	for _, token := range slices.Sorted(maps.Keys(honest)) {
		claims, err := n.stores[0].Board.CheckToken(token)
		w.must(err)
		c := n.client(token, n.stores[random.IntN(len(n.stores))])
		_, err = c.Time(w.Context())
		errs := []error{err}
		if claims.Reports() {
			_, err = c.Report(w.Context(), &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{closureOf(1, "road/1", nil)}})
			errs = append(errs, err)
		}
		if claims.Role != trust.RoleSource && claims.Role != trust.RoleCrew {
			_, err = c.Status(w.Context())
			errs, readers = append(errs, err), append(readers, token)
		}
		for _, err := range errs {
			if honest[token] && err != nil || !honest[token] && !hasStatus(err, http.StatusUnauthorized) {
				w.Errorf("the token of %s, which is the network's own: %t, gets %v", claims.Name, honest[token], err)
			}
		}
	}

	for _, m := range n.stores[1:] {
		m.stop()
	}
	n.restart(n.stores[0], asItIs) // so that it remembers no token
	time.Sleep(time.Minute)
	for _, token := range readers {
		if _, err := n.client(token, n.stores[0]).Status(w.Context(), client.Stale()); (err == nil) != honest[token] {
			w.Errorf("with no lease, a token that is the network's own: %t, gets %v", honest[token], err)
		}
	}
}

func TestAfterAMoveACrewReportsThoughItsEnrolmentIsOutOfReach(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 9)
		w.boot()
		token := n.enrol(n.source("crew"))
		n.moveDisks(len(n.stores))
		time.Sleep(30 * time.Second)
		holders := n.state().Map(n.name).Partitions[record.PartitionOf(store.PrivatePrefix+"source/crew")]
		for _, name := range holders {
			n.kill("new-" + name)
		}
		time.Sleep(30 * time.Second)
		for i := range 1000 {
			thing := fmt.Sprint("road/", i)
			if slices.ContainsFunc(holders, func(name string) bool { return n.state().Map(n.name).Holds(name, record.PartitionOf(thing)) }) {
				continue
			}
			receipt, err := n.client(token, n.stores...).Report(w.Context(), &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{closureOf(1, thing, nil)}})
			if w.must(err); !receipt.Results[0].Saved() {
				w.Errorf("the receipt is %+v", receipt)
			}
			return
		}
		w.Fatal("every partition has lost a replica")
	})
}

func TestATokenThatAnotherSiteIssuedBeforeALossDoesNotWork(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.leaveSite()
		n.reachOf(old, memnet.Reset)
		defer old.comeBack(known)()
		token := old.enrol(old.source("stranger"))
		time.Sleep(10 * time.Second)
		file := n.backup()
		n.loseEveryDisk()
		n.refusesAsLost("may have lost")
		n.restore(file)
		_, err := n.client(token, n.stores...).Time(w.Context())
		knownissue.Shows(w.T, "other-sites-token-goes-unchecked", err == nil, "a call with it gives %v", err)
	})
}
