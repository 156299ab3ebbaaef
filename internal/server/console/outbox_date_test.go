package console_test

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestTheJavaScriptClientKeepsAReportsOwnDate(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	url := l.Networks["norvale"].URLs[0]
	p := switchOn(t, labtest.Dir(t), url+"/field/")
	p.until(`location.pathname.startsWith("/field")`)
	p.run(`import("/field/outbox.js").then(async ({ Outbox }) => {
		const box = new Outbox("forms");
		await box.enrol([%s], %s);
		await box.report({ thing: "road/7", attribute: "status", value: "open", observed_at: %s });
		await box.flush();
	}).then(() => window.outcome = "sent", (e) => window.outcome = e.message)`, url, codeFor(t, l, "desk", "source"), time.Now().Add(-24*time.Hour).Format(time.RFC3339))
	p.until("window.outcome")
	if f, err := l.Operator("norvale").Fact(t.Context(), "road/7", "status"); err != nil || !f.Overdue {
		t.Errorf("yesterday's report (%s) shows %+v, %v", p.run("outcome"), f, err)
	}
}
