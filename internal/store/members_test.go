package store_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// without returns the next treaty, with no entry for a member.
func (n *network) without(leaver *network) []byte {
	text, err := n.operator.Draft()
	n.must(err)
	blocks := strings.Split(string(text), "\n[[member]]")
	return []byte(strings.Join(slices.DeleteFunc(blocks, func(b string) bool { return strings.HasPrefix(b, "\nname = \""+leaver.name) }), "\n[[member]]"))
}

// agree has some networks sign a treaty, and tell their running stores.
func (w *world) agree(text []byte, networks ...*network) {
	var operators []*admin.Network
	for _, n := range networks {
		operators = append(operators, n.operator)
	}
	w.must(admin.Agree(text, operators...))
	for _, n := range networks {
		if n.stores[0].Node != nil {
			n.publish(n.operator.State.Documents()...)
		}
	}
}

func TestMembersComeAndGo(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b, leaver := w.triangle()
		// Only one of those that stay gets the leaver's last reports.
		w.cut(b, leaver, memnet.Reset)
		w.cut(a, b, memnet.Reset)
		leaver.populate(40)
		leaver.save(leaver.report("crew", 3, "bridge/100", "closed"))
		saved := leaver.now()
		w.await(time.Minute, a.imported(leaver, saved))
		w.agree(a.without(leaver), a, b, leaver)
		w.cut(a, b, memnet.Whole)
		w.await(2*time.Minute, b.holds(counts{leaver.name: 41}))
		w.await(time.Minute, onePicture(a, b))
		queue, err := b.api().Contested(w.Context())
		if w.must(err); len(queue.Facts) > 0 || b.fact("bridge/100").Value.Text != "closed" || b.fact("road/0").Status != "settled" {
			w.Errorf("after a member left, %d facts are queued, and its closure gives %q", len(queue.Facts), b.fact("bridge/100").Value.Text)
		}
		a.halt()
		a.start()
		w.must(a.imported(leaver, saved)())

		// The leaver counts its own, and then governs itself with nobody else's signature.
		leaver.save(leaver.report("crew", 3, "road/own", "closed"))
		if f := leaver.fact("road/own"); f.Status != "settled" || f.Value.Text != "closed" {
			w.Errorf("at home, the leaver's report gives %s %q", f.Status, f.Value.Text)
		}
		alone, err := leaver.operator.Draft()
		w.must(err)
		w.agree(alone, leaver)
		chief := leaver.client(leaver.enrol(client.Enrolment{Name: "chief", Authority: "chief", Level: treaty.ExampleLevel(leaver.name, 4), Role: "officer"}), leaver.stores...)
		_, err = chief.Rule(w.Context(), client.Decision{Thing: "road/own", Attribute: "status", Value: new(client.Text("open")), Reason: "inspected", Seen: leaver.fact("road/own").InputsDigest})
		if w.must(err); leaver.state().Treaty().Version != 3 || leaver.fact("road/own").Value.Text != "open" {
			w.Errorf("under version %d, its ruling gives %q", leaver.state().Treaty().Version, leaver.fact("road/own").Value.Text)
		}
		// That treaty is nothing to the others, even if they are shown it.
		w.must(a.operator.Adopt(leaver.operator.Public()...))

		joiner := w.found("pelagia", 1)
		w.link(joiner, b)
		w.agree(nil, a, b, joiner)
		joiner.start()
		w.await(2*time.Minute, func() error {
			return errors.Join(joiner.holds(counts{leaver.name: 41})(), onePicture(a, b, joiner)())
		})
	})
}
