package webhook_test

import (
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAWithheldClosureIsDescribedOnlyToAReceiverAtHome(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operator, outside, inside := l.Operator("norvale"), newDesk(t, 0), newDesk(t, 0)
	inside.Name, inside.HomeOnly = "inside", true
	crew := l.Reporter("norvale", "crew", "Roads")
	crew.Say(status("bridge/7", "open", false))
	crew.Say(status("bridge/7", "closed", true))
	must(t, operator.SetWebhook(t.Context(), outside.Webhook))
	must(t, operator.SetWebhook(t.Context(), inside.Webhook))

	if m := inside.await(t, 1)[0]; len(m.Cases) != 1 || !slices.Equal(m.Cases[0].Reasons, []string{"withheld"}) {
		t.Errorf("inside, the message is %+v", m)
	}
	if m := outside.await(t, 1)[0]; len(m.Cases) != 0 || m.Withheld != 1 {
		t.Errorf("outside, the message is %+v", m)
	}
	outside.mu.Lock()
	defer outside.mu.Unlock()
	if strings.Contains(outside.bodies, "bridge") || strings.Contains(outside.bodies, "reasons") {
		t.Errorf("this went out: %s", outside.bodies)
	}
}
