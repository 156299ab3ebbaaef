package console_test

import (
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

const markup = `<img src=x onerror="troubles.push('ran')"><b>deck</b> gone & </script>`

func TestCutConflictHealRuleReopen(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	norvale := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	tessaly := signedIn(t, l, "tessaly", enrol(t, l, "tessaly", "night-duty", "officer", 1))
	both := []*tab{norvale, tessaly}
	norvale.see("[data-partner=tessaly]", "Link up", "Complete up to")

	norvale.click("button", "Cut the link")
	for _, b := range both {
		b.see(".partner", "Link down", "may be missing")
	}
	closed := status("bridge/1207", "closed")
	closed.Note = markup
	report(t, l, "norvale", "crew-7", 1, closed)
	report(t, l, "tessaly", "patrol-2", 1, status("bridge/1207", "open"))
	norvale.click(".rows a", "bridge/1207")
	norvale.see(".verdict", `Settled as "closed"`, "Reports from tessaly since")
	tessaly.click(".rows a", "bridge/1207")
	tessaly.see(".verdict", `Settled as "open"`, "Reports from norvale since")

	norvale.click("button", "Heal the link")
	for _, b := range both { // first, since a banner says so for only half a minute
		b.see(".partner", "Link up", "Merged: 1 report arrived")
	}
	for _, b := range both {
		// By keyboard: the queue, its first row, and why.
		b.press("c")
		b.see(".queue .rows tr", "bridge/1207")
		b.press("j\r")
		b.see(".verdict", "Contested", `most cautious value, "closed"`)
		b.see(".inputs .role-supports", "crew-7", "NORVALE Works", "officer", "counts as professional", "5,000")
		b.see(".inputs .role-opposes", "patrol-2", "TESSALY Works", "supervisor")
		b.see(".inputs .lane", "this network", "on its own timeline")
		b.see(".inputs blockquote", markup)
		b.see(".history blockquote", markup)
		b.gone("main img, blockquote *")
	}

	tessaly.rule("open", "Walked the deck at 03:10")
	for _, b := range both {
		b.see(".verdict", `Settled as "open" by a ruling`)
		b.see(".inputs", "night-duty", "Walked the deck at 03:10", "A ruling that weighed 2 inputs", "crew-7")
		b.gone(".badge")
	}

	report(t, l, "norvale", "crew-9", 2, status("bridge/1207", "closed"))
	for _, b := range both {
		b.see(".verdict", "Contested", "the ruling did not weigh")
		b.see(".inputs .role-reopened", "night-duty")
		b.see(".badge", "1")
	}

	l.Do("cut")
	for _, b := range both {
		b.see(".partner", "Link down")
	}
	norvale.rule("closed", "Second crew confirms")
	tessaly.rule("open", "Walked it again")
	norvale.see(".verdict", `Settled as "closed" by a ruling`)
	tessaly.see(".verdict", `Settled as "open" by a ruling`)
	l.Do("heal")
	for _, b := range both {
		b.see(".verdict", "Contested", "the rulings on it oppose each other", `"closed"`)
		b.see(".inputs .role-ruling", "operator (operator, as officer)", "night-duty")
		b.see(".history", "Walked the deck at 03:10", "Walked it again", "Second crew confirms")
	}
	if s := l.Settle(); s.Contested != 1 {
		t.Errorf("%d facts are contested once all is merged, want 1", s.Contested)
	}
}
