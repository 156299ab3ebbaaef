package console_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/evidence"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/linksim"
	"example.org/entente/internal/tool/admin"
)

func TestASlowMergeAfterAShortCutIsShownAsOne(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	patrol := l.Reporter("tessaly", "patrol", "Police")
	var open, backlog []client.Observation
	for i := range 20 {
		open = append(open, status(fmt.Sprint("road/", i), "open"))
	}
	for i := range 10_000 {
		backlog = append(backlog, client.Observation{Thing: fmt.Sprint("pole/", i), Value: client.Text("safe"), Note: rand.Text()})
	}
	patrol.Say(open...)
	l.Settle()
	// The merge must outlast a poll of the page on a crowded machine, and yet be too short for a summary.
	if err := l.Rewire(t.Context(), linksim.Profile{Name: "thin", BitsPerSecond: 150_000}); err != nil {
		t.Fatal(err)
	}
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	b.fill("[name=kind]", "road\r")
	b.see(".pager", "20 facts")
	l.Do("cut")
	b.see(".partner", "Link down")
	patrol.Say(backlog...)
	for _, o := range open {
		patrol.Say(status(o.Thing, "closed"))
	}
	b.run(`new MutationObserver(() => {
		if (document.querySelector(".rows tr:has(.icon.clear):not(:has(.tag.stale))")) troubles.push("a closed road is shown open, and not stale");
		const merged = document.querySelector(".merged")?.textContent;
		if (merged && !merged.includes("10,020")) troubles.push(merged);
	}).observe(document.body, {subtree: true, childList: true, characterData: true})`)
	l.Do("heal")
	b.step("merging", func() { b.see(".partner.hatched", "Merging") })
	b.see(".partner:not(.hatched)", "Merged: 10,020 reports")
	b.until(`document.querySelectorAll(".rows tr:has(.icon.hazard):not(:has(.tag.stale))").length === 20`)
}

func TestASummaryIsShownAndRuledOn(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	patrol := l.Reporter("tessaly", "patrol", "Police")
	l.Settle()
	if err := l.Rewire(t.Context(), linksim.Profile{Name: "thin", BitsPerSecond: 200_000}); err != nil {
		t.Fatal(err)
	}
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	b.fill("[name=kind]", "road\r")
	l.Do("cut")
	b.see(".partner", "Link down")
	var backlog []client.Observation
	for i := range 10_000 {
		o := status(fmt.Sprint("road/", i%40), []string{"open", "closed"}[i/9_000])
		for range 20 {
			o.Note += rand.Text()
		}
		backlog = append(backlog, o)
	}
	patrol.Say(backlog...)
	l.Do("heal")
	b.step("on the summary", func() {
		b.see(".summarised", "the picture is complete up to", "of history still to come")
		b.until(`document.querySelectorAll(".rows tr:has(.icon.hazard):not(:has(.tag.stale))").length === 40`)
	})
	b.step("a ruling fetches its records", func() {
		b.click(".rows a", "road/17")
		b.see(".verdict", "closed")
		// The dialog opens at once unless the records replace a summary on the page. Then they are shown first.
		b.click("button", "Rule on this")
		b.until(`document.querySelector("dialog .choice") || document.querySelector(".decide").textContent.includes("Its reports have come")`)
		if b.run(`!document.querySelector("dialog .choice")`) == "true" {
			b.until(`!document.querySelector(".verdict").textContent.includes("signed summary")`)
			b.click("button", "Rule on this")
		}
		b.click("dialog .choice", "closed")
		b.save("inspected")
		b.gone("dialog")
		b.see("footer", "Rule ruled")
	})
}

func TestMarksAreTheStores(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	crew, operator := l.Reporter("norvale", "crew", "Roads"), l.Operator("norvale")
	at := json.RawMessage(`{"type":"Point","coordinates":[10,60]}`)
	crew.Say(client.Observation{Thing: "bridge/1", Value: client.Text("collapsed"), Location: at},
		client.Observation{Thing: "bridge/1", Attribute: "approach", Value: client.Text("open")},
		client.Observation{Thing: "gauge/2", Attribute: "water_depth_cm", Value: client.Number(25, 0)},
		client.Observation{Thing: "bridge/3", Value: client.Text("closed"), Note: "secret note", HomeOnly: true},
		client.Observation{Thing: "road/4", Value: client.Text("open"), Witness: "sensors/east"})
	l.Reporter("tessaly", "patrol", "Police").Say(status("bridge/3", "open"))
	l.Settle()
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)

	b.step("a thing is all clear only if all its facts are", func() {
		b.hoverOverTheMap()
		b.see(".hover:not(:has(.icon.clear))", "bridge/1")
	})
	b.step("files leave home-only reports out, and say so", func() {
		b.click("button", "CSV")
		if csv := b.saved(func() { b.click("button", "Our own crews") }); !strings.Contains(csv, "closed") {
			b.t.Errorf("the crews' table lacks a closure:\n%s", csv)
		}
		b.click("button:enabled", "CSV")
		if csv := b.saved(func() { b.click("button", "Another network") }); strings.Contains(csv, "closed") {
			b.t.Errorf("the table has a home-only value:\n%s", csv)
		}
		b.see(".pager .notice", "home-only")
		b.why("bridge/3", "status")
		b.see(".verdict", "Contested")
		save := func(file, choice string) string {
			return b.saved(func() {
				b.gone("dialog")
				b.click("header button:enabled", file)
				b.shoot("the choice")
				b.click("dialog button", choice)
			})
		}
		without, err := evidence.Verify([]byte(save("Evidence", "Without them")))
		if err != nil || without.HomeOnly || without.Omission != nil || without.Verdicts[0].Status == "contested" {
			b.t.Errorf("the bundle shows a partner that there are home-only reports: %+v, %v", without, err)
		}
		if with, err := evidence.Verify([]byte(save("Evidence", "With them"))); err != nil || with.Verdicts[0].Status != "contested" {
			b.t.Errorf("the whole bundle gave %+v, %v", with, err)
		}
		if strings.Contains(save("All reports", "Without them"), "secret") || !strings.Contains(save("All reports", "With them"), "secret") {
			b.t.Error("the choice does not decide whether the home-only note is saved")
		}
	})
	b.step("a draft that moves a hazard", func() {
		b.click("nav a", "Treaty")
		b.see("h1", "version 1")
		text, path := b.run(`document.querySelector("textarea").value`), filepath.Join(b.t.TempDir(), "draft.toml")
		for _, draft := range []struct{ at, want string }{{"29", "0 of 5 facts"}, {"20", "1 in whether they are a hazard"}} {
			if err := os.WriteFile(path, []byte(strings.Replace(text, "hazard_at = 30", "hazard_at = "+draft.at, 1)), 0o600); err != nil {
				b.t.Fatal(err)
			}
			b.do(chromedp.SetUploadFiles("[type=file]", []string{path}))
			b.until(`document.querySelector("textarea").value.includes(%s)`, "hazard_at = "+draft.at)
			b.click("button", "Preview")
			b.see(".differences", draft.want)
		}
		b.see(".differences tr:has(td:last-child .icon.hazard):not(:has(td:nth-child(3) .icon.hazard))", "gauge/2")
	})
	b.step("a fact judged under that draft", func() {
		b.why("gauge/2", "water_depth_cm")
		b.see(".verdict.other", "25")
		digest := sign(b.t, l, "norvale", "hazard_at = 30", "hazard_at = 20")
		b.run(`location.hash += "&treaty=" + %s`, digest)
		b.see(".verdict.hazard", "25")
		b.see(".inputs tr:has(.icon.hazard)", "crew")
	})
	b.step("why a fact that is not contested is queued", func() {
		if err := operator.Revoke(b.t.Context(), "crew"); err != nil {
			b.t.Fatal(err)
		}
		b.why("road/4", "status")
		b.see(".inputs .role-revoked", "witness sensors/east", "has revoked the source")
		b.see(".verdict", "queued because a source that spoke")
		b.press("c")
		b.see(".queue .rows tr:has(.status.contested)", "road/4", "A source has been revoked")
	})
	b.step("alarms", func() {
		l.Do("kill", "norvale-gateway-1")
		b.see(".alarms", "norvale-gateway-1 does not answer")
	})
}

// sign has one network sign a draft with one change, and returns the draft's digest.
func sign(t *testing.T, l labtest.Lab, network, old, replacement string) string {
	t.Helper()
	n, err := admin.Load(l.Networks[network].Folder)
	if err != nil {
		t.Fatal(err)
	}
	text, err := n.Draft()
	text = bytes.Replace(text, []byte(old), []byte(replacement), 1)
	if err := errors.Join(err, n.Sign(text), admin.Publish(t.Context(), l.Operator(network), n.State.Documents())); err != nil {
		t.Fatal(err)
	}
	return treaty.Digest(text)
}

func TestALossIsShown(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	l.Reporter("norvale", "crew", "Roads").Say(status("bridge/1", "closed"))
	l.Do("kill", "norvale-store-1")
	if err := os.RemoveAll(l.Select("norvale", lab.Store)[0].Dir); err != nil {
		t.Fatal(err)
	}
	l.Do("start", "norvale-store-1")
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	b.step("open loss", func() { b.see(".banner [role=alert]", "This network lost its data") })

	if err := l.Operator("norvale").AcceptLoss(t.Context()); err != nil {
		t.Fatal(err)
	}
	l.Reporter("norvale", "second crew", "Roads").Say(status("bridge/1", "open"))
	b.see(".banner", "Reports from before then may be missing")
	b.why("bridge/1", "status")
	b.see(".tabs", "open")
	bundle, err := evidence.Verify([]byte(b.saved(func() { b.click("header button", "Evidence") })))
	if err != nil || bundle.Loss == nil || bundle.Loss.Ended != "accepted" {
		t.Errorf("a bundle made after the loss gave %+v, %v", bundle, err)
	}
}
