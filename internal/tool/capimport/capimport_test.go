package capimport_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/capalert"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/capimport"
)

func TestAnyOrderOfUpdatesLeavesOnlyTheLastInForce(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	sources := []*client.Client{l.Reporter("norvale", "a", "EOC").Client, l.Reporter("norvale", "b", "EOC").Client, l.Reporter("tessaly", "c", "Grid").Client}
	load := func(source *client.Client, now time.Time, messages ...capalert.Message) {
		loader := capimport.Loader{Source: source, Issuer: "urn:bulletin:"}
		plan, err := loader.Plan(t.Context(), messages, now, now)
		if err == nil {
			err = loader.Send(t.Context(), plan)
		}
		if again, _ := loader.Plan(t.Context(), messages, now, now); err != nil || len(again) > 0 {
			t.Fatalf("%v, and a second poll would add %v", err, again)
		}
	}
	now, want := time.Now().Truncate(time.Second), map[string]string{}
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		var chain []capalert.Message
		for n, sent := 0, now.Add(-10*time.Hour); n < 4; n, sent = n+1, sent.Add(time.Duration(random.IntN(2))*time.Hour) {
			m := capalert.Message{Sender: "w@x", Identifier: fmt.Sprint(seed, ".", n), Sent: sent, Actual: true, Public: true, Event: "Flood", Expires: now.Add(time.Hour)}
			if want[m.Identifier] = "superseded"; n > 0 {
				m.References = []string{chain[n-1].Identifier}
			}
			chain = append(chain, m)
		}
		last := &chain[3]
		switch want[last.Identifier] = []string{"unsafe", "expired", "ended", "", ""}[seed%5]; seed % 5 {
		case 1:
			last.Expires = now.Add(-time.Hour)
		case 2:
			last.AllClear = true
		case 3:
			last.Cancels, want[chain[2].Identifier] = true, "cancelled"
		case 4:
			last.Actual, want[chain[2].Identifier] = false, "unsafe"
		}
		for _, i := range slices.Concat(random.Perm(4), random.Perm(4)[:2]) {
			load(sources[random.IntN(len(sources))], now, chain[i])
		}
	}
	check := func() {
		t.Helper()
		l.Settle()
		page, err := l.Operator("tessaly").Facts(t.Context(), client.Param("limit", "1000"))
		if err != nil {
			t.Fatal(err)
		}
		got := map[string]string{}
		for _, f := range page.Facts {
			if id := f.Thing[strings.LastIndex(f.Thing, "/")+1:]; f.Attribute == "status" {
				got[id] = f.Value.Text
			}
			if f.Clear || f.Rank > 0 || f.Hazard != (f.Value.Text == "unsafe") {
				t.Errorf("%s %s is %+v", f.Thing, f.Attribute, f)
			}
		}
		for id, status := range want {
			if got[id] != status {
				t.Errorf("%s is %q, want %q", id, got[id], status)
			}
		}
	}
	check()

	// A feed drops what has expired, and the watchers have restarted meanwhile.
	l.Do("advance", "2h")
	for _, source := range sources {
		load(source, now.Add(2*time.Hour))
	}
	for id, status := range want {
		want[id] = strings.Replace(status, "unsafe", "expired", 1)
	}
	check()
}
