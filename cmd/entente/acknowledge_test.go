package main

import (
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAcknowledgingFromATerminal(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir)
	for _, step := range [][2]string{
		{`entente report bridge/1 status open && entente report bridge/1 status closed --home-only && entente why bridge/1`, "OTHER NETWORKS SHOW open"},
		{`! entente acknowledge bridge/1 status --reason "not their road" --seen 0`, "read it again"},
		{`entente acknowledge bridge/1 status --reason "not their road" --seen "$(mark)"`, "every report that still counts agrees.\n"},
		{`entente report bridge/1 status closed --home-only && entente why bridge/1`, "QUEUED"},
		{`entente acknowledge bridge/1 status --reason "still not" --seen "$(mark)" && entente why bridge/1`, "a HAZARD\n"},
	} {
		if out := person.must(`mark() { entente why bridge/1 | sed -n 's/.*--seen //p'; }; ` + step[0]); !strings.Contains(out, step[1]) {
			t.Errorf("%s\nprinted %q, want %q", step[0], out, step[1])
		}
	}
}
