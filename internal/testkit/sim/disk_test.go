package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

// withBadDisk tells a story once for each way in which a disk can stop taking
// writes. The store of b that it befalls still answers pings.
func withBadDisk(t *testing.T, story func(w *world, a, b *network, well *machine)) {
	sideBySide(t)
	for name, spoil := range map[string]func(*machine) (mend func()){
		"hung": func(m *machine) func() { m.disk.Pause(true); return func() { m.disk.Pause(false) } },
		"full": func(m *machine) func() { m.disk.SetRoom(0); return func() { m.disk.SetRoom(-1) } },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world, a, b *network) {
				w.converge()
				ill := w.random.IntN(len(b.stores))
				defer b.trouble(b.stores[ill])()
				defer spoil(b.stores[ill])()
				story(w, a, b, b.stores[(ill+1)%len(b.stores)])
			})
		})
	}
}

func TestImportsGoOnPastADiskThatTakesNoWrites(t *testing.T) {
	withBadDisk(t, func(w *world, a, b *network, well *machine) {
		// The first backlog may reach the other replicas before its importer tries its own disk.
		for round := range 3 {
			w.cutLinks(memnet.Reset)
			a.devices[0].report(1000)
			before, err := b.status(w.ctx, well)
			w.must(err)
			w.cutLinks(memnet.Whole)
			w.must(w.await(time.Minute, func() error {
				now, err := b.status(w.ctx, well)
				if err != nil {
					return err
				}
				want, asOf := w.history.shareable(), now.Imports[a.name].AsOf
				if !maps.Equal(now.Observations, want) || !asOf.After(*before.Imports[a.name].AsOf) {
					return fmt.Errorf("round %d: %s counts %v of %v, as of %v", round, well.name, now.Observations, want, asOf)
				}
				return nil
			}))
		}
	})
}

func TestClientsGoOnPastADiskThatTakesNoWrites(t *testing.T) {
	withBadDisk(t, func(w *world, _, _ *network, _ *machine) {
		defer w.load()()
		w.sleep(40 * time.Second)
	})
}
