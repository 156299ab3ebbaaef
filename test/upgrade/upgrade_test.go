// Package upgrade_test takes a network from this program to a made-up next release, one node at a time, under traffic.
package upgrade_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/base/version"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/linksim"
)

// A story is one upgrade.
type story struct {
	*testing.T
	old, next     string // the programs
	home, partner *network
	link          *linksim.Link
	writers       [2]*crew
	asFounded     string // a copy of the home nodes' folders
}

func TestANetworkIsUpgradedOneNodeAtATime(t *testing.T) {
	old := filepath.Join(labtest.Install(t), "entente")
	next := buildNext(t)
	t.Run("linked", func(t *testing.T) {
		t.Parallel()
		s := begin(t, old, next, linksim.Profile{})
		s.link.Heal()
		s.linkIDs()
		end := s.traffic()
		for _, m := range s.home.stores {
			s.home.replace(m, next)
		}
		s.refusesToFinish("gateway-1 has yet to be upgraded")
		s.home.replace(s.home.stores[1], old)
		for _, m := range s.home.gateways {
			s.home.replace(m, next)
		}
		s.refusesToFinish("store-2 has yet to be upgraded")
		s.home.replace(s.home.stores[1], next)
		s.finish()
		end(false)
		s.holdsEverything()
		s.shutsOutTheOldProgram()
	})
	t.Run("in a merge, with a store killed", func(t *testing.T) {
		t.Parallel()
		s := begin(t, old, next, linksim.Profile{BitsPerSecond: 500_000})
		const backlog = 60_000
		for batch := range slices.Chunk(names("road/far-", backlog), 10_000) {
			check(t, s.writers[1].say(t.Context(), "closed", batch...))
		}
		end := s.traffic()
		for _, m := range slices.Concat(s.home.stores[:2], s.home.gateways[:1]) {
			s.home.replace(m, next)
		}
		s.link.Heal()
		operator, killed := s.home.client(s.home.OperatorToken()), s.home.stores[2]
		var imported int64
		labtest.Await(t, "the merge to begin", func() bool {
			imported = must(operator.Status(t.Context()))(t).Observations["tessaly"]
			return imported > 0
		})
		killed.stop(syscall.SIGKILL)
		t.Logf("%s was killed with %d reports of %d merged", killed.name, imported, backlog)
		s.refusesToFinish(killed.name + " does not answer")
		for _, m := range slices.Concat(s.home.stores[2:], s.home.gateways[1:]) {
			s.home.replace(m, next)
		}
		s.finish()
		end(true)
		s.holdsEverything()
	})
}

func begin(t *testing.T, old, next string, link linksim.Profile) *story {
	t.Helper()
	labtest.TakeTurn(t)
	s := &story{T: t, old: old, next: next, asFounded: t.TempDir()}
	s.home, s.partner, s.link = foundPair(t, old, link)
	for _, m := range []*node{s.home.stores[0], s.home.gateways[0]} {
		check(t, os.Mkdir(filepath.Join(s.asFounded, m.name), 0o700))
		for _, file := range []string{"node.toml", "node.key", "documents"} {
			check(t, os.WriteFile(filepath.Join(s.asFounded, m.name, file), must(os.ReadFile(filepath.Join(m.folder, file)))(t), 0o600))
		}
	}
	s.writers = [2]*crew{{Client: s.home.enrol("crew", trust.RoleSource)}, {Client: s.partner.enrol("crew", trust.RoleSource)}}
	return s
}

// linkIDs has both networks agree that some things have a second id, so that their claims must cross between stores of either program.
func (s *story) linkIDs() {
	var pairs [][]string
	for _, thing := range append(names("bridge/", 10), "spillway/1") {
		pairs = append(pairs, []string{thing, thing + "-theirs"})
	}
	for _, n := range []*network{s.home, s.partner} {
		must(n.enrol("registrar", trust.RoleOfficer).Same(s.Context(), client.Statement{Say: "same", Pairs: pairs}))(s.T)
	}
	operator := s.home.client(s.home.OperatorToken())
	labtest.Await(s.T, "the links to be agreed", func() bool {
		agreed := slices.DeleteFunc(must(operator.Pairs(s.Context()))(s.T).Pairs, func(p answer.Pair) bool { return p.State != "agreed" })
		return len(agreed) == len(pairs)
	})
}

// traffic returns the function that ends it, and checks its calls.
func (s *story) traffic() (end func(mayLapse bool)) {
	allClear := names("bridge/", 31)
	check(s.T, s.writers[0].say(s.Context(), "open", append(allClear, "spillway/1")...))
	operator := s.home.client(s.home.OperatorToken())
	labtest.Await(s.T, "the new network to be confirmed", func() bool { return !must(operator.Status(s.Context()))(s.T).Unconfirmed })
	stop := traffic(s.home, s.partner, s.writers, allClear)
	return func(mayLapse bool) {
		atHome, atPartner := stop()
		var slowest call
		for _, c := range atHome {
			if c.took > slowest.took {
				slowest = c
			}
			if c.err != nil && (!mayLapse || !errors.Is(c.err, errLapsed)) || c.took > limitFor(c, atPartner) {
				s.Errorf("%s at %s took %v, of at most %v: %v", c.what, c.began.Format("15:04:05.000"), c.took, limitFor(c, atPartner), c.err)
			}
		}
		for _, c := range atPartner {
			check(s.T, c.err)
		}
		s.Logf("of %d calls, the slowest was %s, which took %v of at most %v", len(atHome), slowest.what, slowest.took, limitFor(slowest, atPartner))
	}
}

func (s *story) refusesToFinish(because string) {
	s.Helper()
	if said, err := s.home.run(s.next, "upgrade", "finish", s.home.folder); err == nil || !strings.Contains(said, because) {
		s.Fatalf("finish should fail, as %s, and says: %s", because, said)
	}
}

// finish raises the version. The new call and the new rule must come with that, and no sooner.
func (s *story) finish() {
	changed := func() (call, rule bool) {
		fact := must(s.home.client(s.home.OperatorToken()).Fact(s.Context(), "spillway/1", "status"))(s.T)
		return slices.ContainsFunc(s.home.stores, func(m *node) bool { return m.logged("took the made-up call") }), fact.Status == "contested"
	}
	labtest.Await(s.T, "every node to be ready for the raise", func() bool {
		return strings.Contains(must(s.home.run(s.next, "upgrade", "status"))(s.T), "Every node is ready")
	})
	if call, rule := changed(); call || rule {
		s.Fatalf("before the raise, the call has changed: %t, and the rule: %t", call, rule)
	}
	for _, want := range []string{fmt.Sprint("is now at cluster version ", version.Newest+1), "nothing to finish"} {
		if said := must(s.home.run(s.next, "upgrade", "finish", s.home.folder))(s.T); !strings.Contains(said, want) {
			s.Fatalf("finish says: %s", said)
		}
	}
	if _, rule := changed(); !rule {
		s.Fatal("the raise has left the old rule in force")
	}
	labtest.Await(s.T, "the new call", func() bool { call, _ := changed(); return call })
}

// holdsEverything checks that both networks come to hold each confirmed report once, and that home's stores agree on the picture.
func (s *story) holdsEverything() {
	confirmed := slices.Sorted(slices.Values(slices.Concat(s.writers[0].saved, s.writers[1].saved)))
	for _, n := range []*network{s.home, s.partner} {
		operator := n.client(n.OperatorToken())
		var held []string
		labtest.Await(s.T, "every report to cross", func() bool {
			if counts := must(operator.Status(s.Context()))(s.T).Observations; int(counts["norvale"]+counts["tessaly"]) < len(confirmed) {
				return false
			}
			held = nil
			check(s.T, operator.Observations(s.Context(), func(o *client.Saved) error {
				if o.Attribute == "status" { // and not a link
					held = append(held, o.Thing)
				}
				return nil
			}))
			return len(held) >= len(confirmed)
		})
		if slices.Sort(held); !slices.Equal(held, confirmed) {
			s.Errorf("%s holds %d reports, which are not the %d that were confirmed", n.Name(), len(held), len(confirmed))
		}
	}
	if fact := must(s.partner.client(s.partner.OperatorToken()).Fact(s.Context(), "spillway/1", "status"))(s.T); fact.Status != "settled" {
		s.Errorf("the partner has taken up the new rule: %+v", fact)
	}
	labtest.Await(s.T, "the stores to agree", func() bool {
		views := map[string]bool{}
		for _, m := range s.home.stores {
			status := must(s.home.client(s.home.OperatorToken(), m.url).Status(s.Context()))(s.T)
			views[status.PolicyVersion+status.PictureDigest] = true
		}
		return len(views) == 1
	})
	for _, m := range s.home.stores {
		if m.logged("picture_wrong") || m.logged("other_release") || m.logged("disk_damaged") {
			s.Errorf("%s has raised an alarm", m.name)
		}
	}
}

func (s *story) shutsOutTheOldProgram() {
	store, gateway := s.home.stores[0], s.home.gateways[0]
	data := filepath.Join(store.folder, "data")
	for _, m := range []*node{store, gateway} {
		m.stop(syscall.SIGTERM)
		m.folder = filepath.Join(s.asFounded, m.name)
	}
	// The folder knows of no raise, so only the directory can tell.
	check(s.T, os.Symlink(data, filepath.Join(store.folder, "data")))
	before := must(os.ReadFile(filepath.Join(data, "documents")))(s.T)
	if said, err := s.home.run(s.old, "serve", store.folder); err == nil || !strings.Contains(said, "start the newer program") {
		s.Errorf("on the raised directory, the old program says: %s", said)
	}
	if !bytes.Equal(before, must(os.ReadFile(filepath.Join(data, "documents")))(s.T)) {
		s.Error("the old program has rewritten the documents")
	}

	// With no directory, only its peers can.
	check(s.T, os.Remove(filepath.Join(store.folder, "data")))
	operator := s.home.client(s.home.OperatorToken(), s.home.stores[1].url)
	for _, m := range []*node{store, gateway} {
		m.start(s.old)
	}
	for _, m := range []*node{store, gateway} {
		labtest.Await(s.T, m.name+" to be refused", func() bool {
			return slices.ContainsFunc(must(operator.Alarms(s.Context()))(s.T).Alarms, func(a client.Alarm) bool {
				return a.Kind == "other_release" && a.Subject == "node "+m.name
			})
		})
	}
	labtest.Await(s.T, "the old program to refuse its peers", func() bool { return store.logged("other_release") })
	if store.isReady() {
		s.Error("the old program is ready")
	}
	check(s.T, s.writers[0].say(s.Context(), "closed", names("road/last-", 100)...))
}
