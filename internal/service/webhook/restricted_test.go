package webhook_test

import (
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAWaitingMessageNamesNoKindThatHasBeenRestrictedSince(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.refusals = 1 << 30
	p.contest("substation/9", "bridge/7")
	p.add()
	labtest.Await(t, "a refusal", func() bool { return len(p.attempts()) > 0 })
	must(t, p.lab.Withhold(t.Context(), "norvale", "substation"))
	underWay := len(p.attempts()) // the one after these may have begun before the rule
	labtest.Await(t, "another refusal", func() bool { return len(p.attempts()) > underWay })
	p.mu.Lock()
	p.refusals, p.bodies = 0, ""
	p.mu.Unlock()
	p.recorded(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if strings.Contains(p.bodies, "substation") || !strings.Contains(p.bodies, "bridge/7") {
		t.Errorf("this went out: %s", p.bodies)
	}
}
