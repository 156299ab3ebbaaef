package console_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func answerWith(w http.ResponseWriter, status int, contentType, body string) bool {
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
	_, _ = io.WriteString(w, body) // the page asks again
	return true
}

func noMajority(w http.ResponseWriter) bool {
	return answerWith(w, http.StatusServiceUnavailable, "application/problem+json", `{"detail":"no majority"}`)
}

// These are the stories of the Go client's tests of Flush.
func TestNoReportHoldsUpTheJavaScriptClientsOthers(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	front := newProxy(t, l, "norvale")
	b, token := browse(t, front.url+"/field/"), enrol(t, l, "norvale", "crew", "source", 1)

	// A story has an outbox of its own. The things of the reports that its script leaves unsaved must be those that are given.
	story := func(name string, upload func(w http.ResponseWriter, r *http.Request, body string) bool, script, unsaved string) {
		b.step(name, func() {
			defer front.with(func(w http.ResponseWriter, r *http.Request) bool {
				return r.URL.Path == "/v1/observations" && upload != nil && upload(w, r, bodyOf(r))
			})()
			if got := b.await(`const name = %s, box = new Outbox(name), flush = () => box.flush().catch(() => {});
				const close = (thing, more) => box.report({thing, attribute: "status", value: "closed", ...more});
				await box.useToken([origin], %s);`+script+`;
				return (await box.reports()).filter((r) => r.state !== "saved").map((r) => r.state + " " + r.observation.thing)`, name, token); got != unsaved {
				b.t.Errorf("got %.200q, want %q", got, unsaved)
			}
		})
	}
	deadPartition := func(w http.ResponseWriter, _ *http.Request, body string) bool {
		return strings.Contains(body, "road/dead") && noMajority(w)
	}
	story("a partition with no majority", deadPartition, `for (const thing of ["road/dead", "road/1", "road/2"]) { await close(thing); await flush() }`, "waiting road/dead")

	putOffHomeOnly := func(w http.ResponseWriter, _ *http.Request, body string) bool {
		return strings.Contains(body, "home_only") && answerWith(w, http.StatusOK, "application/json", `{"results":[{"error":"not yet","retry":true}]}`)
	}
	story("nothing overtakes the report that keeps it at home", putOffHomeOnly, `await close("shelter/7", {home_only: true}); await flush();
		for (const thing of ["shelter/7", "Shelter/ 007", "shelter/8"]) await box.report({thing, attribute: "status", withdrawn: true});
		await close("shelter/7", {bulletin: "urn:bulletin:1"}); await flush()`, "waiting shelter/7,waiting shelter/7,waiting Shelter/ 007,waiting shelter/7")
	story("nor what cites it on another thing", putOffHomeOnly, `await close("dam/3", {home_only: true}); await flush();
		const [{seq}] = await box.reports();
		await close("road/7", {cites: {network: "norvale", source: "crew", boot: "b", seq}}); await close("road/8"); await flush()`, "waiting dam/3,waiting road/7")
	story("a report that must wait is no change", putOffHomeOnly, `await close("shelter/9", {home_only: true});
		let changed; box.addEventListener("change", () => changed = true);
		await flush(); if (changed) return "a page would flush again at once"`, "waiting shelter/9")

	closureIsLost := func(w http.ResponseWriter, _ *http.Request, body string) bool {
		return strings.Contains(body, "closed") && noMajority(w)
	}
	story("no correction overtakes what it corrects", closureIsLost, `await close("road/wrong"); await flush();
		for (const thing of ["road/other", "road/wrong"]) await close(thing, {value: "open"}); await flush()`, "waiting road/wrong,waiting road/wrong")
	var uploads atomic.Int32
	story("and one upload takes both", func(w http.ResponseWriter, _ *http.Request, body string) bool {
		return (!strings.Contains(body, `"open"`) || uploads.Add(1) > 1) && noMajority(w)
	}, `await close("road/both"); await flush(); await close("road/both", {value: "open"}); await flush()`, "")

	backlog := `await close("road/huge", {note: "x".repeat(40000)}); for (let i = 0; i < 20; i++) await close("road/" + i, {note: "x".repeat(1000)}); await flush()`
	story("a proxy's limit", func(w http.ResponseWriter, _ *http.Request, body string) bool {
		return len(body) > 3000 && answerWith(w, http.StatusRequestEntityTooLarge, "text/html", "too large")
	}, backlog, "waiting road/huge")
	story("a link that breaks under long uploads", func(_ http.ResponseWriter, _ *http.Request, body string) bool {
		if len(body) > 3000 {
			panic(http.ErrAbortHandler)
		}
		return false
	}, backlog, "waiting road/huge")

	slow := make(chan struct{})
	story("a closure passes a long upload", func(_ http.ResponseWriter, _ *http.Request, body string) bool {
		if len(body) > 20000 {
			<-slow
		}
		return false
	}, `await close("road/long", {note: "x".repeat(40000)});
		for (const thing of ["bridge/1", "bridge/2", "bridge/3"]) {
			await close(thing);
			await new Promise((saved) => { box.addEventListener("change", saved); flush() });
		}`, "waiting road/long")
	close(slow)

	var tries atomic.Int32
	story("an address that says OK to everything", func(w http.ResponseWriter, _ *http.Request, _ string) bool {
		return tries.Add(1) == 1 && answerWith(w, http.StatusOK, "application/json", `{}`)
	}, `await box.setStores([origin, origin]); await close("road/1"); await flush()`, "")

	story("a value that JSON cannot hold", nil, `for (const value of [4n, NaN]) await close("shelter/1", {value}).catch(() => {});
		const old = await close("shelter/2"), opening = indexedDB.open(name);
		old.observation.value = 4n; // as an earlier release would have stored it
		await new Promise((done) => opening.onsuccess = () => opening.result.transaction("reports", "readwrite").objectStore("reports").put(old).onsuccess = done);
		await close("road/1"); await flush()`, "refused shelter/2")
}
