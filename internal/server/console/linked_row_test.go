package console_test

import (
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestALinkedThingIsOneRowWithBothIDs(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	report(t, l, "norvale", "crew", 1, status("bridge/nv-mill", "closed"))
	pairs := [][]string{{"bridge/nv-mill", "bridge/tg-mill"}}
	if _, err := l.Operator("norvale").As(enrol(t, l, "norvale", "ivo", "officer", 0)).Same(t.Context(), client.Statement{Say: "same", Pairs: pairs}); err != nil {
		t.Fatal(err)
	}
	b := signedIn(t, l, "norvale", l.Networks["norvale"].OperatorToken)
	for _, search := range []string{"", "mill", "tg-mill"} {
		b.run(`location.hash = "#/?text=` + search + `"`)
		b.until(`document.querySelectorAll(".facts tbody tr").length === 1 && document.querySelector(".facts [data-row]").title.includes("` + search + `")`)
		b.see(".facts tbody tr", "bridge/nv-mill", "bridge/tg-mill", "closed")
		b.see(".pager", "1 fact")
	}
	b.shoot("linked-row")
}
