package main

import (
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestARehearsalTellsTheRealNetworkOfNoMove(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person, n := operators["norvale"], l.Networks["norvale"]
	person.env = append(person.env, "N="+n.Folder, "REAL="+n.URLs[0])
	person.must(`printf '[[store]]\nname="norvale-store-1"\naddress="127.0.0.1:1"\nurl="http://127.0.0.1:2"\n' > room.toml; cp -r $N copy`)
	for _, script := range []string{
		`entente node move copy room.toml --rehearsal`,
		`entente node move copy room.toml --rehearsal --offline; entente sync copy --url $REAL`,
	} {
		if out := person.must(script + " 2>&1 || true"); !strings.Contains(out, "may be of the real network") {
			t.Fatalf("%s says %s", script, out)
		}
	}
	if out := person.must(`entente node list $N`); strings.Contains(out+"\n", "127.0.0.1:1 ") {
		t.Errorf("the real network has moved: %s", out)
	}
}
