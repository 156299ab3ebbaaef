package console_test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/linksim"
)

func TestARulingWeighsOnlyWhatWasShown(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	b, p := behindProxy(t, l, "norvale", enrol(t, l, "norvale", "berg", "officer", 1))

	b.step("a closure that comes behind a long list of inputs", func() {
		var crowd []client.Observation
		for i := range 60 {
			o := status("bridge/1", "open")
			o.Witness = fmt.Sprint("caller-", i)
			crowd = append(crowd, o)
		}
		report(b.t, l, "norvale", "switchboard", 1, crowd...)
		b.why("bridge/1", "status")
		b.see(".pager", "1 to 50 of 60")
		thaw := p.freeze(b)
		report(b.t, l, "norvale", "crew-9", 0, status("bridge/1", "closed"))
		b.rule("open", "All the callers agree")
		thaw()
		b.see(".verdict", "Contested", "the ruling did not weigh")
	})
	b.step("a closure that the treaty sets aside must be read first", func() {
		report(b.t, l, "norvale", "chief", 0, status("bridge/9", "open"))
		b.why("bridge/9", "status")
		b.choose("open")
		b.fill("[name=reason]", "Walked it")
		late := status("bridge/9", "closed")
		late.Age, late.Note = 1200, "scour at the east pier"
		report(b.t, l, "norvale", "lineworker", 2, late)
		b.see("dialog .news", "lineworker", "set aside", late.Note)
		b.see("dialog button.primary:disabled", "Save")
		b.click("dialog .news button:enabled", "I have weighed")
		b.save("Walked the east pier too")
		b.see(".inputs", "A ruling that weighed 2 inputs")
	})
	b.step("a twin's doubt ends only for the reports that the dialog showed", func() {
		report(b.t, l, "norvale", "crew-4", 1, status("road/a1", "open"))
		report(b.t, l, "norvale", "crew-5", 1, status("road/A1", "closed"))
		rule := func(weighsTwins, wantClear bool, meanwhile func()) {
			b.choose("open")
			b.see("dialog .twins", "road/A1", "closed", "crew-5")
			if meanwhile(); weighsTwins {
				b.click("dialog .twins .check", "weighed these too")
			}
			b.save("Another road")
			b.gone("dialog")
			fact, err := l.Operator("norvale").Fact(b.t.Context(), "road/a1", "status")
			if err != nil || fact.Clear != wantClear {
				b.t.Fatalf("with the twins weighed %t it gives %+v, %v", weighsTwins, fact, err)
			}
			b.until(`[...document.querySelectorAll(".inputs td[title]")].some((cell) => cell.title.includes(%s))`, fact.Inputs[0].ID.String())
		}
		b.why("road/a1", "status")
		b.see(".verdict", "It is queued while")
		rule(false, false, func() {})
		rule(true, false, func() { report(b.t, l, "norvale", "crew-6", 1, status("road/A1", "closed")) })
		rule(true, true, func() { b.see("dialog .twins", "crew-6") })
	})
	b.step("long values can be told apart", func() {
		same := strings.Repeat("a steel truss, ", 40)
		for source, end := range map[string]string{"crew-1": "which is sound", "crew-2": "which has fallen"} {
			report(b.t, l, "norvale", source, 1, client.Observation{Thing: "bridge/2", Attribute: "description", Value: client.Text(same + end)})
		}
		b.why("bridge/2", "description")
		b.choose("has fallen")
		b.see("dialog .choice", "is sound")
		b.click("button", "Cancel")
	})
	b.step("a ruling whose answer was lost is saved again, and counts once", func() {
		report(b.t, l, "norvale", "crew-3", 1, status("bridge/3", "open"))
		b.why("bridge/3", "status")
		b.choose("closed")
		mend := p.with(func(w http.ResponseWriter, r *http.Request) bool {
			if !isSaving(r) {
				return false
			}
			p.store.ServeHTTP(httptest.NewRecorder(), r)
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"detail":"no majority"}`)
			return true
		})
		b.save("Scour")
		b.see("dialog", "no majority", "may yet take effect")
		b.see(".verdict", "by a ruling")
		b.until(`!/Working out|weighed/.test(document.querySelector("dialog .result").textContent)`)
		mend()
		b.click("dialog button.primary:enabled", "Save")
		b.gone("dialog")
		if fact, err := l.Operator("norvale").Fact(b.t.Context(), "bridge/3", "status"); err != nil || fact.InputCount != 2 {
			b.t.Errorf("want a report and one ruling, and got %+v, %v", fact, err)
		}
	})
}

func TestARulingOnASummaryWeighsOnlyWhatWasShown(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	b, p := behindProxy(t, l, "norvale", enrol(t, l, "norvale", "berg", "officer", 1))
	rewire := func(bitsPerSecond int64) {
		if err := l.Rewire(t.Context(), linksim.Profile{BitsPerSecond: bitsPerSecond}); err != nil {
			t.Fatal(err)
		}
	}
	l.Do("cut")
	b.see(".partner", "Link down")
	history, noise := make([]client.Observation, 500), make([]byte, 30_000)
	for i := range history {
		rand.Read(noise)
		history[i] = status("bridge/1", "restricted")
		history[i].Note = base64.StdEncoding.EncodeToString(noise)
	}
	report(t, l, "tessaly", "patrol", 2, history...)
	time.Sleep(10 * time.Second) // or the reports would be news
	rewire(1e6)
	l.Do("heal")
	b.why("bridge/1", "status")
	b.see(".verdict", "rests on a signed summary", `"restricted"`)
	b.see(".partner", "By its summary")
	b.gone(".merged")

	thaw := p.freeze(b)
	report(t, l, "tessaly", "chief", 0, status("bridge/1", "closed"))
	l.Do("cut")
	rewire(0)
	l.Do("heal")
	l.Settle()
	b.click("button", "Rule on this")
	b.see(".decide", "Its reports have come")
	b.gone("dialog")
	thaw()
	b.see(".inputs", "chief")
	b.rule("closed", "The chief has seen it")
	b.see(".verdict", `Settled as "closed" by a ruling`)
}
