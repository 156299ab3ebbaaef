package store_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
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
		"copied with its addresses": func(n *network) (_, _ *network) { return n, n.closedCopy() },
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

// closedCopy starts the stores' disks in a room that has the network's addresses, and no way out.
func (n *network) closedCopy() *network {
	w := &world{T: n.T, net: memnet.New(2, func(_, _ string) memnet.Path { return n.between })}
	room := &network{world: w, name: n.name, operator: n.operator, clients: w.net.Start("room-clients", rpc.Peer{}), gateway: new(machine)}
	for _, m := range n.stores {
		to := &machine{name: m.name, disk: emptyDisk(0)}
		to.disk.Restore(m.disk.Copy())
		room.stores = append(room.stores, to)
	}
	n.networks = append(n.networks, room) // so that it ends with the story
	room.comeBack(n.operator.State.Documents())
	return room
}

// withoutSerial returns the token that an earlier release's store would have signed.
func (n *network) withoutSerial(role, name string, grade int) string {
	token, err := n.identity().Token(trust.Claims{Role: role, Name: name, Authority: "Roads", Level: treaty.ExampleLevel(n.name, grade)})
	n.must(err)
	return token
}

// enrolAsBefore records an enrolment as releases up to 0.4.0 did, with a serial if one is given.
func (n *network) enrolAsBefore(random *rand.Rand, role, name, serial string) {
	entry := record.Record{
		Thing: store.PrivatePrefix + "source/" + name, Attribute: "standing 1", Seq: 1 + random.Uint64N(1<<53),
		Value:  record.TextValue(strings.Join([]string{role, name, "Roads", treaty.ExampleLevel(n.name, 2)}, "\n")),
		Teller: record.Intern(n.name, "roster", "1", "", ""), ObservedAt: record.NoReading, HomeOnly: true,
	}
	entries := []record.Record{entry}
	if serial != "" {
		entry.Attribute, entry.Value, entry.Seq = "serial 1", record.TextValue(serial), 0
		entries = append(entries, entry)
	}
	n.must(cmp.Or(n.stores[0].Store.Save(n.Context(), entries)...))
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
	var neverEnrolled []string
	for i, role := range roles[1:] {
		name := fmt.Sprint(role, "-veteran")
		n.enrolAsBefore(random, role, name, "")
		for _, since := range []string{name, role + "-recruit"} {
			for i := 0; i < random.IntN(3) && role == trust.RoleRelay; i++ { // release 0.4.0 gave serials to those who read
				n.enrolAsBefore(random, role, since, fmt.Sprintf("0 %d %016x", time.Now().Unix(), random.Uint64()))
			}
			n.anyToken(random, since)
		}
		honest[n.withoutSerial(role, name, 2)] = true
		neverEnrolled = append(neverEnrolled, n.withoutSerial(role, role+"-recruit", 2))
		neverEnrolled = append(neverEnrolled, n.withoutSerial(role, name, 3), n.withoutSerial(roles[1+(i+1)%3], name, 2), n.withoutSerial(role, role+"-unknown", 2))
	}
	n, other := part(n)
	for _, token := range neverEnrolled {
		honest[token] = len(n.state().Losses()) > 0 // with no backup, they look like the veterans'
	}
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

// Two sites enrol in turns, among backups and losses. The network's own tokens always work. Another site's
// work only if they were issued before a loss, after the newest backup that was then restored, and under addresses that it had not left.
func TestALossExcusesOnlyTheTokensThatItMayHaveTaken(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) { tokensAmongLosses(w, rand.New(rand.NewPCG(seed, 5)), seed%2 == 0) })
		})
	}
}

func tokensAmongLosses(w *world, random *rand.Rand, moved bool) {
	n := w.found("norvale", 3)
	w.boot()
	var other *network
	if moved {
		old, known := n.leaveSite()
		n.reachOf(old, memnet.Reset)
		defer old.comeBack(known)()
		other = old
	} else {
		other = n.closedCopy()
	}
	works, names := map[string]bool{}, 0
	enrol := func(excused bool) {
		time.Sleep(10 * time.Second)
		for _, at := range []*network{n, other} {
			names++
			works[at.anyToken(random, fmt.Sprint([]string{"crew-", "reader-"}[random.IntN(2)], names))] = at == n || excused
		}
		time.Sleep(10 * time.Second)
	}
	// The backups are all of a release that gives serials.
	works[n.withoutSerial(trust.RoleCrew, "unknown", 2)] = false
	for range 2 {
		enrol(false)
		file := n.backup()
		enrol(!moved)
		n.loseEveryDisk()
		n.refusesAsLost("may have lost")
		if random.IntN(2) == 0 {
			w.must(n.api().AcceptLoss(w.Context()))
		}
		n.restore(file)
		enrol(false)
		for _, token := range slices.Sorted(maps.Keys(works)) {
			_, err := n.client(token, n.stores[random.IntN(3)]).Time(w.Context())
			if claims, _ := n.stores[0].Board.CheckToken(token); works[token] && err != nil || !works[token] && !hasStatus(err, http.StatusUnauthorized) {
				w.Errorf("the token of %s, which should work: %t, gets %v", claims.Name, works[token], err)
			}
		}
	}
}

func TestACrewWhoseEnrolmentIsCutOffReportsWithoutDelay(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 9)
		w.boot()
		tokens := []string{n.enrol(n.source("crew")), n.withoutSerial(trust.RoleSource, "crew", 2)}
		holders := n.state().Map(n.name).Partitions[record.PartitionOf(store.PrivatePrefix+"source/crew")]
		var rest []*machine
		for _, m := range n.stores {
			if !slices.Contains(holders, m.name) {
				rest = append(rest, m)
			}
		}
		for _, m := range rest {
			for _, name := range holders {
				w.net.Cut(m.name, name, memnet.Silent)
				w.net.Cut(name, m.name, memnet.Silent)
			}
		}
		time.Sleep(30 * time.Second)
		for _, m := range rest {
			for _, token := range tokens {
				began := time.Now()
				if _, err := n.client(token, m).Time(w.Context()); err != nil || time.Since(began) > time.Second {
					w.Errorf("%s takes %v, and answers %v", m.name, time.Since(began), err)
				}
			}
		}
	})
}

// The look at the roster is slow, or its first calls fail, while a majority of the replicas is in reach.
func TestACopysTokenGainsNothingFromASlowLook(t *testing.T) {
	inWorld(t, func(w *world) {
		n, random := w.found("norvale", 5), rand.New(rand.NewPCG(1, 7))
		w.boot()
		other := n.closedCopy()
		for i := range 24 {
			role, isOwn := []string{"crew-", "reader-"}[random.IntN(2)], i%3 == 0
			at := other
			if isOwn {
				at = n
			}
			name := fmt.Sprint(role, i)
			token := at.anyToken(random, name)
			holders := n.state().Map(n.name).Partitions[record.PartitionOf(store.PrivatePrefix+"source/"+name)]
			m := n.stores[slices.IndexFunc(n.stores, func(m *machine) bool { return !slices.Contains(holders, m.name) })]
			delay, fails := time.Duration(random.IntN(5000))*time.Millisecond, int32(random.IntN(2)*random.IntN(20))
			var calls atomic.Int32
			m.gate.Store(new(func(r *http.Request) error {
				if !strings.HasSuffix(r.URL.Path, "roster/look-up") {
					return nil
				} else if calls.Add(1) <= fails {
					return rpc.ErrOverloaded
				}
				host.Sleep(r.Context(), delay)
				return r.Context().Err()
			}))
			_, err := n.client(token, m).Time(w.Context())
			if m.gate.Store(nil); isOwn && err != nil || !isOwn && !hasStatus(err, http.StatusUnauthorized) {
				w.Errorf("with looks of %v, of which %d fail, the token of %s, which is the network's own: %t, gets %v", delay, fails, name, isOwn, err)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

// A move after the backup leaves addresses under which the network may have issued a token that is now lost.
func TestATokenFromBetweenABackupAndAMoveOutlivesALoss(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		file := n.backup()
		token := n.enrol(n.source("crew"))
		n.moveDisks(len(n.stores))
		time.Sleep(30 * time.Second)
		n.takeOver()
		n.loseEveryDisk()
		n.refusesAsLost("may have lost")
		n.restore(file)
		_, err := n.client(token, n.stores...).Time(w.Context())
		w.must(err)
	})
}
