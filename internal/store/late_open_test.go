package store_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAHeldUpRequestWithNoDateUndoesNoLaterChange(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		proxy := &delayer{RoundTripper: n.clients, stuck: true}
		area := n.replaceables(proxy)[1]
		_ = area.set(1) // the proxy has it
		proxy.stuck = false
		time.Sleep(time.Minute)
		w.must(area.set(2))
		time.Sleep(time.Minute)
		proxy.kept[0].Header.Del(answer.MadeHeader)
		late, err := n.clients.RoundTrip(proxy.kept[0])
		w.must(err)
		late.Body.Close()
		knownissue.Shows(w.T, "undated-request-undoes-a-later-one", area.get() == 1, "the area is of version %d", area.get())
	})
}

// The parting is held up between its store's look at what stands and its write.
func TestAHeldUpPartingOutranksNoLaterFirstLink(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 6)
		var holding atomic.Bool
		n.delayCalls(200*time.Millisecond, func(r *http.Request) bool { return holding.Load() && strings.HasSuffix(r.URL.Path, "store/write") })
		w.boot()
		pair := []string{"bridge/a", besides("bridge/a", "bridge/b")}
		at := slices.IndexFunc(n.stores, func(m *machine) bool { return !n.state().Map(n.name).Holds(m.name, record.PartitionOf(pair[0])) })
		officer := n.client(n.enrol(client.Enrolment{Name: "chief", Role: trust.RoleOfficer, Authority: "Roads", Level: treaty.ExampleLevel(n.name, 4)}), n.stores[at])
		say := func(word string) error {
			_, err := officer.Same(w.Context(), client.Statement{Say: word, Pairs: [][]string{pair}})
			return err
		}
		time.Sleep(time.Minute)
		holding.Store(true)
		parted := make(chan error, 1)
		go func() { parted <- say("apart") }()
		time.Sleep(100 * time.Millisecond)
		holding.Store(false)
		w.must(errors.Join(say("same"), <-parted))
		list, err := n.api().Pairs(w.Context())
		w.must(err)
		knownissue.Shows(w.T, "held-up-parting-outranks-a-first-link", len(list.Pairs[0].Apart) > 0, "the pair is %+v", list.Pairs[0])
	})
}
