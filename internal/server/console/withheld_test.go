package console_test

import (
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAWithheldClosureIsShownAndAcknowledged(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	kept := status("bridge/1", "closed")
	kept.HomeOnly = true
	report(t, l, "norvale", "crew", 1, status("bridge/1", "open"), kept)
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	b.run(`location.hash = "#/contested"`)
	b.see("table", "bridge/1", "Other networks are not told")
	b.why("bridge/1", "status")
	b.see(".verdict", "Other networks show open")
	b.click("button", "Acknowledge")
	b.shoot("acknowledge")
	b.save("They use the north road")
	b.gone("dialog")
	b.see("article", "leaves other networks untold", "They use the north road")
	b.until(`!document.querySelector(".verdict").textContent.includes("Other networks")`)
}
