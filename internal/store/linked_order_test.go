package store_test

import (
	"errors"
	"fmt"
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
	"example.org/entente/internal/platform/trust"
)

// The first word on a pair is held up between its store's look at what stands and its write, so the second does not see it.
func TestAHeldUpWordOnIDsOutranksNoLaterOne(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 6)
		var holding atomic.Bool
		n.delayCalls(200*time.Millisecond, func(r *http.Request) bool { return holding.Load() && strings.HasSuffix(r.URL.Path, "store/write") })
		w.boot()
		var officers []string
		for _, name := range []string{"chief", "deputy"} {
			officers = append(officers, n.enrol(client.Enrolment{Name: name, Role: trust.RoleOfficer, Authority: "Roads", Level: treaty.ExampleLevel(n.name, 4)}))
		}
		time.Sleep(time.Minute)
		for seed := range uint64(24) {
			random, id := rand.New(rand.NewPCG(seed, 4)), fmt.Sprint("bridge/a", seed)
			pair := []string{id, besides(id, fmt.Sprint("bridge/b", seed, "-"))}
			at := slices.IndexFunc(n.stores, func(m *machine) bool { return !n.state().Map(n.name).Holds(m.name, record.PartitionOf(id)) })
			say := func(by int, word string) error {
				_, err := n.client(officers[by], n.stores[at]).Same(w.Context(), client.Statement{Say: word, Pairs: [][]string{pair}})
				return err
			}
			words := [][2]string{{"apart", "same"}, {"undo", "same"}, {"same", "apart"}}[seed%3]
			time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
			holding.Store(true)
			held := make(chan error, 1)
			go func() { held <- say(0, words[0]) }()
			time.Sleep(time.Duration(50+random.IntN(100)) * time.Millisecond)
			holding.Store(false)
			w.must(errors.Join(say(random.IntN(2), words[1]), <-held))
			list, err := n.api().Pairs(w.Context(), client.About(id))
			if w.must(err); len(list.Pairs) != 1 || list.Pairs[0].State != strings.Replace(words[1], "same", "agreed", 1) {
				w.Errorf("seed %d: after %v the pair is %+v", seed, words, list.Pairs)
			}
		}
	})
}
