package store_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

func TestTwoHubsThatDeclineAKindStillCarryIt(t *testing.T) {
	inWorld(t, func(w *world) {
		row := []*network{w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1), w.found("aldmoor", 1)}
		for i := range row[1:] {
			w.link(row[i], row[i+1])
		}
		w.bootWithOptionalMeters()
		row[1].declineMeters(true)
		row[2].declineMeters(true)
		time.Sleep(time.Minute)
		row[0].saveMeters(30, "closed")
		w.await(3*time.Minute, row[3].imported(row[0], row[0].now()))
		w.must(row[3].holds(counts{row[0].name: 30})())
	})
}

func TestADeclinerTakesNoSummaryOfItsKindFromAHub(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(time.Minute)
		hub, utility, county := w.found("norvale", 1), w.found("tessaly", 3), w.found("ostia", 1)
		w.link(utility, hub)
		w.link(county, hub)
		w.bootWithOptionalMeters()
		county.declineMeters(true)
		w.await(time.Minute, county.imported(utility, utility.now()))
		w.cut(utility, hub, memnet.Reset)
		utility.saveMeters(300, "closed")
		utility.populate(300)
		time.Sleep(10 * time.Second)
		w.cut(utility, hub, memnet.Whole)
		w.await(5*time.Minute, county.imported(utility, utility.now()))
		time.Sleep(time.Minute)
		for i := range 300 {
			if status, body := county.get(county.stores[0], fmt.Sprintf("/v1/fact?thing=meter/%d&attribute=status", i)); status != 404 {
				w.Fatalf("the county has made up %s", body)
			}
		}
		w.must(county.raised("summary_unproven", false)())
	})
}

// The history is heavy for its few records, and the hub has the later tiers as one piece.
func TestAHubLendsWhateverSummaryItHasOfAMemberThatIsCutOff(t *testing.T) {
	inWorld(t, func(w *world) {
		w.summaries = summarysync.Limits{Linger: 10 * time.Minute}
		hub, utility, county := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
		w.link(utility, hub)
		w.link(county, hub)
		w.boot()
		w.await(time.Minute, county.imported(utility, utility.now()))
		w.cut(utility, hub, memnet.Reset)
		w.cut(county, hub, memnet.Reset)
		utility.survey("road/1", 300)
		utility.save(utility.report("engineer", 3, "road/1", "closed"))
		time.Sleep(10 * time.Second)
		thin := memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 16 << 10, Fair: true}
		w.net.Set(utility.gateway.name, hub.gateway.name, thin)
		w.net.Set(hub.gateway.name, utility.gateway.name, thin)
		w.cut(utility, hub, memnet.Whole)
		showsClosure := func(n *network) func() error {
			return func() error {
				f, err := n.api().Fact(w.Context(), "road/1", "status")
				if err == nil && (!f.Hazard || !f.OnSummary()) {
					return fmt.Errorf("%s says %q", n.name, f.Sentence)
				}
				return err
			}
		}
		w.await(time.Minute, showsClosure(hub))
		time.Sleep(10 * time.Second)
		w.cut(utility, hub, memnet.Reset)
		w.cut(county, hub, memnet.Whole)
		w.await(time.Minute, showsClosure(county))
	})
}

// survey saves reports with long notes, which add little to a summary.
func (n *network) survey(thing string, count int) {
	random := rand.NewChaCha8([32]byte{})
	for range count {
		note := make([]byte, 6000)
		_, _ = random.Read(note) // it never fails
		r := n.report("surveyor", 2, thing, "open")
		r.Extra = &record.Extra{Note: base64.StdEncoding.EncodeToString(note)}
		n.save(r)
	}
}
