package fieldagent

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAWithdrawalTakesTheOlderPlacesAndNoOthers(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	a, now := d.open(), time.Now()
	mustAccept(t, a, located(dated("bridge/older", "restricted", now)), located(dated("bridge/newer", "closed", time.Time{})))
	d.pass(l, time.Minute)
	mustAccept(t, a, dated("bridge/older", "closed", time.Time{}))
	mustAccept(t, a, dated("bridge/older", "", time.Time{}), dated("bridge/newer", "", now.Add(-10*time.Minute)))
	d.pass(l, time.Hour)
	must(t, a.Send(t.Context()))
	for thing, placed := range map[string]bool{"bridge/older": false, "bridge/newer": true} {
		fact, err := l.Operator("norvale").Fact(t.Context(), thing, "status")
		if must(t, err); fact.Hazard != placed || (fact.Position != nil) != placed {
			t.Errorf("%s is %s, at %v", thing, fact.Status, fact.Position)
		}
	}
}
