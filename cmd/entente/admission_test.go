package main

import (
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestANewcomerJoinsAsTheGuideSays(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	operators, _ := newOperators(t, "norvale", "tessaly", "gulf")
	steps := append(stepsToConnect(t), stepsOf(t, "state.md")...)
	for i, script := range onLoopback(t, steps) {
		operators[steps[i][0]].must(script)
	}
	status := operators["gulf"].must("until entente treaty status gulf | grep 'gulf.*in force' | grep -v partial; do sleep 1; done")
	if !strings.Contains(status, "signed by norvale, tessaly; its levels are caller=unverified, crew=trained") {
		t.Errorf("its status is %s", status)
	}
	operators["tessaly"].must("entente partner pause tessaly gulf")
	operators["gulf"].must("until entente treaty status gulf | grep 'paused by tessaly'; do sleep 1; done")
	operators["gulf"].refused("entente treaty admit gulf nobody", "no request under that name")
}
