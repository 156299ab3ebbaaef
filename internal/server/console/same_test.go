package console_test

import (
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAProposedLinkIsAccepted(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	report(t, l, "norvale", "crew", 1, status("bridge/1", "open"))
	report(t, l, "tessaly", "patrol", 1, status("bridge/t-9", "closed"))
	proposer := l.Operator("tessaly").As(enrol(t, l, "tessaly", "ivo", "officer", 0))
	if _, err := proposer.Same(t.Context(), client.Statement{Say: "same", Pairs: [][]string{{"bridge/t-9", "bridge/1"}}}); err != nil {
		t.Fatal(err)
	}
	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "maria", "officer", 0))
	b.why("bridge/1", "status")
	b.see("article", "May be the same thing as bridge/t-9", "only warns")
	b.click("nav a", "Linked ids")
	b.see("table", "bridge/t-9", "proposed", "tessaly")
	b.run(`document.querySelector("thead input").click()`)
	b.until(`!document.querySelector("article button").disabled`)
	b.click("button", "Accept")
	b.see("dialog", "Accept 1 pair?")
	b.shoot("accept-link")
	b.click("dialog button", "Accept 1 pair")
	b.gone("dialog")
	b.see("article", "0 of 0 pairs")
	b.why("bridge/1", "status")
	b.see("article", "Also known as bridge/t-9")
	b.see(".verdict", "closed")
	b.shoot("linked-verdict")
}
