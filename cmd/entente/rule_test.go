package main

import (
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestPreviewingAndRulingFromATerminal(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "FOLDER="+l.Networks["norvale"].Folder)
	person.must(`entente report bridge/1 status open && entente report bridge/1 status restricted --level volunteer
		entente treaty show "$FOLDER" > 1.toml
		entente treaty draft "$FOLDER" | sed 's/margin = 1.75/margin = 9/' > 2.toml`)
	for _, step := range [][2]string{
		{`entente treaty preview 2.toml`, "1 of 1 facts would change: 1 in value, 1 newly contested"},
		{`entente why bridge/1`, "open (SETTLED"},
		{`entente treaty sign "$FOLDER" 2.toml && entente why bridge/1`, "restricted (CONTESTED"},
		{`entente why bridge/1 --treaty "$(entente treaty check 1.toml | sed -n 's/^digest  *//p')"`, "open (SETTLED"},
		{`! entente rule bridge/1 status open --reason seen --level volunteer`, `needs class "professional"`},
		{`token=$(entente source enrol berg --role officer --authority Roads --level officer | tee berg.token)
			! entente rule bridge/1 status open --reason seen --token "$token" &&
			entente rule bridge/1 status open --reason seen --token "$token" --seen "$(mark)" && entente why bridge/1 --token "$token"`, "rule: ruled"},
		{`entente rule bridge/1 status --withdraw --reason unsure --dry-run --token "$(cat berg.token)"`, "would be:\nContested"},
		{`! entente rule bridge/1 status clsoed --reason seen --seen "$(mark)"`, "--allow-unlisted"},
		{`old=$(mark) && entente report bridge/1 status closed --level responder && ! entente rule bridge/1 status open --reason seen --seen "$old"`, "closed (hazard)"},
		{`entente rule bridge/1 status open --reason seen --seen "$(mark)" --for 6h --level officer && entente why bridge/1`, "ruling, for 6h0m0s"},
		{`entente rule bridge/1 status Closed --reason "seen again" --seen "$(mark)"`, `Settled as "closed" by a ruling`},
		{`entente rule bridge/1 status --withdraw --reason "wrong bridge"`, `Settled as "open" by a ruling`},
	} {
		if out := person.must(`mark() { entente why bridge/1 | sed -n 's/.*--seen //p'; }; ` + step[0]); !strings.Contains(out, step[1]) {
			t.Errorf("%s\nprinted %q, want %q", step[0], out, step[1])
		}
	}
}
