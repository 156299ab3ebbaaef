package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/admin"
)

// moveUnsaid signs the move of site.toml with no flag and no store, as release 0.4.0 could.
func moveUnsaid(t *testing.T, dir, folder string) {
	t.Helper()
	specs, err := readSpecs(filepath.Join(dir, "site.toml"))
	if err == nil {
		err = (&governed{Folder: filepath.Join(dir, folder), Offline: true}).change(t.Context(), func(n *admin.Network) (string, error) { return "", n.Move(specs...) })
	}
	if err != nil {
		t.Fatal(err)
	}
}

// A move that a majority of the old machines cannot hear is signed only with word of what the new ones are.
func TestNoMoveLeavesAFormerSiteThatWouldNeverStandDown(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person, rng := operators["norvale"], rand.New(rand.NewPCG(1, 0))
	person.env = append(person.env, "N="+l.Networks["norvale"].Folder)
	l.Do("kill", "norvale-store-2")
	l.Do("kill", "norvale-store-3")
	for _, flags := range []string{"--offline", "", "--offline", "--offline --take-over", "--offline --rehearsal"} {
		person.must(`rm -rf copy site.toml; cp -r $N copy`)
		for _, i := range rng.Perm(3)[:1+rng.IntN(3)] {
			person.must(fmt.Sprintf(`printf '[[store]]\nname="norvale-store-%d"\naddress="127.0.0.1:%d"\nurl="http://127.0.0.1:%d"\n' >> site.toml`, i+1, 2*i+1, 2*i+2))
		}
		out := person.must(`entente node move copy site.toml ` + flags + ` 2>&1 || true`)
		n, err := admin.Load(filepath.Join(person.dir, "copy"))
		if err != nil {
			t.Fatal(err)
		}
		said := n.State.Site("norvale") > 0 || n.State.Rehearses()
		if moved := n.State.Moves() > 0; moved != said || moved != (len(flags) > len("--offline")) {
			t.Errorf("with %q, moved is %t, and the command says: %s", flags, moved, out)
		} else if flags == "--offline" {
			wantAll(t, out, "nothing was changed", "--take-over", "--rehearsal")
		}
	}
}
