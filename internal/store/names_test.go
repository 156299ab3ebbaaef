package store_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/ownprocess"
)

// withOwnNames runs a world in a process of its own, since a sweep frees the names of all.
func withOwnNames(t *testing.T, test func(*world)) {
	t.Helper()
	const mark = "ENTENTE_TEST_OWN_NAMES"
	if os.Getenv(mark) != "" {
		inWorld(t, test)
		return
	}
	t.Parallel()
	ownprocess.Run(t, func(cmd *exec.Cmd) { cmd.Env = append(cmd.Environ(), mark+"=1") })
}

// reboot has a hub of a hundred sensors start again and report, and returns how many reports were saved.
func reboot(w *world, hub func(string, ...client.Observation) ([]client.Result, error), boot int, about func(sensor int) string) (saved int64) {
	rows := make([]client.Observation, 100)
	for i := range rows {
		rows[i] = client.Observation{Seq: 1, Thing: about(i), Attribute: "remark", Value: client.Text("seen"), Witness: fmt.Sprint(i)}
	}
	results, err := hub(fmt.Sprint("boot-", boot), rows...)
	w.must(err)
	for _, r := range results {
		if r.Saved() {
			saved++
		}
	}
	return saved
}

func TestBootsThatFallSilentLeaveRoomForNewOnes(t *testing.T) {
	withOwnNames(t, func(w *world) {
		home, partner := w.withLittleForNames(1), w.withLittleForNames(1)
		w.link(home, partner)
		w.boot()
		const boots = 240 // their names come to twice a partner's share
		for boot, hub := 0, home.sender(w, "hub"); boot < boots; boot++ {
			if saved := reboot(w, hub, boot, func(int) string { return fmt.Sprint("road/", boot) }); saved != 100 {
				w.Fatalf("boot %d saved %d reports, with %d bytes of names", boot, saved, record.Footprint(home.name, ""))
			}
			time.Sleep(15 * time.Second)
		}
		w.await(time.Minute, partner.holds(counts{home.name: 100 * boots}))
		w.await(time.Minute, onePicture(home, partner))
	})
}

func TestNamesThatOnePartitionNeedsAtOnceStayOnTheAccount(t *testing.T) {
	withOwnNames(t, func(w *world) {
		home, partner := w.withLittleForNames(1), w.withLittleForNames(1)
		w.link(home, partner)
		w.boot()
		for boot := 0; home.raised("account_full", true)() != nil; boot++ {
			if boot == 20 {
				w.Fatalf("the account is still open: %+v", home.stores[0].Store.Account(partner.name))
			}
			reports := make([]record.Record, 2500)
			for i := range reports {
				reports[i] = partner.report(fmt.Sprint("source-", boot, "-", i), 2, thing, "open")
			}
			partner.save(reports...)
			time.Sleep(6 * time.Minute)
		}
		time.Sleep(15 * time.Minute)
		w.must(home.raised("account_full", true)())
	})
}

func TestARefusedBlockLeavesNoNameInMemory(t *testing.T) {
	withOwnNames(t, func(w *world) {
		victim, m := w.withMock()
		// The name is put in after sealing, so that only the victim can have interned it.
		sealed, forged := rand.Text(), rand.Text()
		b := m.seal(1, 0, m.report(sealed, 2, thing, "closed"))
		b.Body = bytes.ReplaceAll(b.Body, []byte(sealed), []byte(forged))
		record.Sweep() // so that it shares no slab with a teller in use
		m.offer(nil, b)
		w.await(time.Minute, victim.alarmed("signature is not that of"))
		before := record.Footprint(m.name, forged)
		for range 3 {
			record.Sweep()
		}
		if after := record.Footprint(m.name, forged); before == 0 || after != 0 {
			w.Errorf("the refused source took %d bytes, and now takes %d", before, after)
		}
	})
}

func TestAnAccountOfBootsIsRenewed(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		a.publish(a.state().NewLimits(a.operator.Root, b.name, quota.Amount{Sources: 1}))
		b.populate(5)
		w.await(time.Minute, a.raised("account_full", true))
		b.populate(1)
		time.Sleep(8 * time.Minute)
		w.must(a.holds(counts{b.name: 5})())
		w.await(5*time.Minute, a.holds(counts{b.name: 6}))
	})
}

// Each partition has few of them, so nothing needs them all in memory.
func TestWitnessesOfManyThingsMayOutnumberTheNamesThatFit(t *testing.T) {
	withOwnNames(t, func(w *world) {
		home, partner := w.withLittleForNames(1), w.withLittleForNames(1)
		w.link(home, partner)
		w.boot()
		const meters, batch = 30_000, 1500 // their names come to three times a partner's share
		headEnd, rows := home.sender(w, "head-end"), make([]client.Observation, batch)
		for at := 0; at < 2*meters; at += batch {
			for i := range rows {
				meter := (at + i) % meters
				rows[i] = client.Observation{Seq: uint64(at + i), Thing: fmt.Sprint("feeder/", meter%3000), Attribute: "supply", Value: client.Text("on"), Witness: fmt.Sprint("meter-", meter)}
			}
			results, err := headEnd("b", rows...)
			w.must(err)
			if i := slices.IndexFunc(results, func(r client.Result) bool { return !r.Saved() }); i >= 0 {
				w.Fatalf("report %d gives %+v", at+i, results[i])
			}
			if time.Sleep(time.Second); at%(8*batch) == 0 {
				record.Sweep()
			}
		}
		w.await(time.Minute, partner.holds(counts{home.name: 2 * meters}))
		w.await(time.Minute, onePicture(home, partner))
	})
}
