package main

import (
	"strings"
	"testing"

	"entente/internal/lab"
	"entente/internal/lab/labtest"
)

func TestBackupCarryAndVerifyFromATerminal(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "DATA="+l.Select("norvale", lab.Store)[0].Dir)
	expect := func(script string, wants ...string) {
		t.Helper()
		out := strings.Join(strings.Fields(person.must(script)), " ")
		for _, want := range wants {
			if !strings.Contains(out, want) {
				t.Errorf("%s\nprinted %q, want %q", script, out, want)
			}
		}
	}

	l.Do("cut")
	expect(`entente report bridge/1 status closed; entente carry export tessaly drive; entente verify drive`, `carried from "norvale" to "tessaly"`, "INTACT")
	expect(`entente carry import drive --network tessaly; entente why bridge/1 --network tessaly`, "records added 1", "unordered", "closed (SETTLED", "carried by hand")
	expect(`entente backup monday; entente verify monday --json; stat -c %a monday`, `"problems":[]`, "600")
	expect(`head -c -20 monday > short; ! entente verify short`, "cut short")
	expect(`! entente restore drive`, "not a backup")
	expect(`! entente carry export ostia drive; entente verify drive`, "no treaty in force", "INTACT")
	expect(`! entente verify $DATA`, "stop the store first")
	expect(`mkdir empty; ! entente verify empty`, "not the data directory")

	digest, err := l.Operator("norvale").Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	l.Do("kill", "norvale-store-1")
	expect(`entente verify $DATA`, "observations from norvale 1", digest.HoldingsDigest, "INTACT")
	expect(`truncate -s 9 $DATA/state; ! entente verify $DATA; rm $DATA/*`, "state is damaged")
	l.Do("start", "norvale-store-1")
	expect(`until entente status; do sleep 0.2; done; entente restore monday; entente status`, "records added", digest.HoldingsDigest)
}
