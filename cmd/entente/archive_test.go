package main

import (
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestBackupCarryAndVerifyFromATerminal(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "FOLDER="+l.Networks["norvale"].Folder, "DATA="+l.Select("norvale", lab.Store)[0].Dir)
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
	expect(`entente report bridge/1 status closed; entente carry export tessaly drive; entente verify drive; ! grep -c bridge/1 drive`, `carried from "norvale" to "tessaly"`, "INTACT")
	expect(`! entente verify drive --keys $FOLDER && entente verify drive --keys $FOLDER/../tessaly`, "encrypted to other keys", "sealed records 1,")
	expect(`entente carry import drive --network tessaly; entente why bridge/1 --network tessaly`, "records added 1", "unordered", "closed (SETTLED", "carried by hand")
	expect(`entente backup monday; entente verify monday --json; stat -c %a monday`, `"problems":[]`, "600")
	expect(`head -c -20 monday > short; ! entente verify short`, "cut short")
	expect(`entente backup monday; cp drive other; ! entente backup other && cmp drive other && ls other.*Z`, "it is no backup")
	expect(`! entente restore drive`, "not a backup")
	expect(`! entente carry export tessaly monday; entente verify monday`, "must not replace", `a backup of "norvale"`)
	expect(`! entente carry export ostia drive; entente verify drive`, "no treaty in force", "INTACT")
	expect(`! entente verify $DATA`, "stop the store first")
	expect(`mkdir empty; ! entente verify empty`, "not the data directory")

	digest, err := l.Operator("norvale").Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	l.Do("kill", "norvale-store-1")
	expect(`entente verify $DATA`, "observations from norvale 1", digest.HoldingsDigest, "INTACT")
	expect(`truncate -s 9 $DATA/state; ! entente verify $DATA; rm -r $DATA/*`, "state is damaged")
	l.Do("start", "norvale-store-1")
	expect(`until entente status --stale; do sleep 0.2; done; entente restore monday; entente status`, "data_lost", "(restored)", "records added", digest.HoldingsDigest)
}

func TestABackupOutlivesEveryMachineAndKey(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	store := l.Select("norvale", lab.Store)[0]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "FOLDER="+l.Networks["norvale"].Folder, "DATA="+store.Dir, "URL="+store.URL)
	const asOperator = `export ENTENTE_TOKEN=$(cat $FOLDER/operator.token); `

	person.must(`entente report refuge/1 status open --home-only; entente backup monday; ! grep -c refuge/1 monday
		entente rotate $FOLDER; entente node rekey $FOLDER norvale-store-1`)
	l.Do("kill", store.Name)
	person.must(`rm -r $DATA/*; entente provision $FOLDER/nodes/norvale-store-1`)
	l.Do("start", store.Name)

	person.must(asOperator + `until entente status; do sleep 0.2; done; cp monday before`)
	person.refused(asOperator+`entente backup monday`, "that the new backup lacks")
	person.refused(asOperator+`cmp monday before; entente restore monday`, "--keys")
	person.must(asOperator + `entente restore monday --keys $FOLDER; entente why refuge/1 | grep "open (SETTLED"; entente backup monday`)

	// A damaged file fails at the API too, and says what came of the rest.
	labtest.Need(t, "curl", "--version")
	const upload = asOperator + `curl -sS --fail-with-body "$URL/v1/restore" -H "Authorization: Bearer $ENTENTE_TOKEN" -X POST -T monday`
	person.must(upload)
	person.must(`printf 'spoilt' | dd of=monday bs=1 seek=2000 conv=notrunc`)
	person.refused(upload, `"added":0`)
}
