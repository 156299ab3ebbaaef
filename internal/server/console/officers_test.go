package console_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestOfficers(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	report(t, l, "norvale", "crew-1", 1, status("bridge/1", "closed"), status("bridge/2", "closed"),
		client.Observation{Thing: "bridge/1", Attribute: "water_depth_cm", Value: client.Number(5, 0)})
	report(t, l, "norvale", "crew-2", 1, status("bridge/1", "open"), status("bridge/2", "open"))
	berg := enrol(t, l, "norvale", "berg", "officer", 1)
	b := signedIn(t, l, "norvale", berg)
	const other, blocked = "dialog [aria-label='The value']", "dialog:has(button.primary:disabled) .result"

	b.step("a slip is refused or questioned", func() {
		b.why("bridge/1", "water_depth_cm")
		b.see(".verdict", "Settled as 5")
		b.choose("Something else")
		b.fill(other, "knee deep")
		b.see(blocked, "should be a number")
		b.fill(other, "75 cm")
		b.see(".result:has(.icon.hazard)", "Settled as 75")
		b.click("button", "Cancel")

		b.why("bridge/1", "status")
		b.see(".verdict", "Contested")
		b.choose("Something else")
		b.fill(other, "  ")
		b.see(blocked, "is blank")
		b.fill(other, "clsoed")
		b.see(blocked, "does not list this value")
		b.shoot("questioned")
		b.click(".result .check", "I mean")
		b.see(".result", `Settled as "clsoed"`)
		b.fill(other, "Closed")
		b.see(".result", `Settled as "closed"`)
		b.run(`((e) => { e.value = "21600"; e.dispatchEvent(new Event("change")) })(document.querySelector("[name=lasts]"))`)
		b.save("Scour")
		b.see(".verdict.hazard", `Settled as "closed" by a ruling`)
		b.see(".inputs", "It ends 6 h after")
	})
	b.step("a ruling that is being saved cannot be cancelled", func() {
		b.why("bridge/2", "status")
		b.see(".verdict", "Contested")
		b.choose("open")
		b.see(".result", "by a ruling")
		l.Do("pause", "norvale-store-1")
		b.save("Walked it")
		b.see("dialog button", "Saving…")
		b.press(kb.Escape + kb.Escape + kb.Escape)
		b.see("dialog[open]:not(:has(button[type=button]))", "Saving…")
		b.shoot("saving")
		l.Do("resume", "norvale-store-1")
		b.gone("dialog")
		b.see(".verdict", `Settled as "open" by a ruling`)
	})
	b.step("every tab signs out", func() {
		second := openTab(b.ctx, b.t, b.url+"/#token="+berg)
		second.see(".me", "berg")
		second.url = b.url
		second.click("button", "Sign out")
		b.see(".signin", "another tab")
		b.load()
		b.see(".signin", "Your token")
	})
	b.step("an operator rules under no other's name", func() {
		b.fill("[name=token]", l.Networks["norvale"].OperatorToken+"\r")
		b.see(".me", "operator")
		b.why("bridge/2", "status")
		b.choose("closed")
		b.see("dialog", "You rule as operator (operator, as officer)")
		if b.run(`!!document.querySelector("dialog input:not([type]), dialog [value=withdraw]")`) != "false" {
			b.t.Error("the dialog takes a name, or offers to take another's ruling back")
		}
		b.save("Cracked since")
		b.see(".inputs .role-ruling", "(operator, as officer)")
		b.see(".inputs .role-overruled", "berg")
	})
	b.step("a withdrawal shows what it revives", func() {
		b.choose("Take back my ruling")
		b.see(".result:has(.icon.hazard):has(.icon.clear)", `Settled as "open" by a ruling`)
		b.shoot("withdrawing")
		b.see(".verdict", `Settled as "closed" by a ruling`)
		b.save("Wrong bridge")
		b.see(".verdict", `Settled as "open" by a ruling`)
	})
}
