package main

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

// listStore returns a command that adds a store to a file of nodes. Nothing is to run at its address.
func listStore(file string, number int, zone string) string {
	return fmt.Sprintf(`printf '[[store]]\nname="store-%[1]d"\nzone="%[2]s"\naddress="127.0.0.1:%[1]d"\nurl="http://127.0.0.1:1%[1]d"\n' >> %[3]s`+"\n", number, zone, file)
}

func wantAll(t *testing.T, out string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(out, want) {
			t.Errorf("it prints %s, without %q", out, want)
		}
	}
}

func TestNoMapGivesAZoneAMajorityUnasked(t *testing.T) {
	t.Parallel()
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	for i, zone := range []string{"north", "south", "coast", "north", "south"} {
		person.must(listStore("five.toml", i+1, zone))
	}
	person.must(listStore("spare.toml", 6, "north") + `entente found zoned five.toml`)
	wantAll(t, person.must(`! entente node drain zoned store-3 --offline`), "one zone would stop 256 partitions")
	wantAll(t, person.must(`! entente node replace zoned store-3 spare.toml --offline`), "one zone would stop 256 partitions")
	wantAll(t, person.must(`entente node drain zoned store-5 --offline`), "Map 2 has 4 stores")
	wantAll(t, person.must(`entente node drain zoned store-3 --offline --share-zones`), "Map 3 has 3 stores", "one zone would stop")
	wantAll(t, person.must(`entente node add zoned spare.toml --offline`), "Map 4 has 4 stores", "one zone would stop")
}

func TestARecoveryNamesTheStoresOfItsMapThoughTheirKeysAreRetired(t *testing.T) {
	t.Parallel()
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.must(listStore("one.toml", 1, "north") + `entente found lost one.toml --recovery-key key
		rm -r lost/nodes; entente node retire lost store-1 --stolen --offline`)
	wantAll(t, person.must(`entente recover found key lost/documents`), "rekey, move and start these nodes of map 1: store-1.")
	wantAll(t, person.must(`entente node list found --offline`), "store-1", "in use, needs a key")
}

func TestNoFileReplacesASalvage(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "S="+l.Networks["norvale"].Folder+"/nodes/norvale-store-1")
	l.Do("kill", "norvale-store-1")
	person.must(`entente node salvage $S saved; cp saved first`)
	wantAll(t, person.must(`! entente node salvage $S saved`), "give another name")
	person.must(`cmp saved first`)
}
