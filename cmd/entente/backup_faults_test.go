package main

import (
	"testing"

	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestNoFaultOfOneBackupCostsWhatAnotherHas(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	store := l.Select("norvale", lab.Store)[0]
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_URL="+store.URL, "ENTENTE_TOKEN="+l.Networks["norvale"].OperatorToken, "DATA="+store.Dir, "LAB="+l.Dir)
	const report = `report() { entente report bridge/$1 status closed --token= --dir $LAB; }; `
	person.must(report + `mkdir kept; report 1; entente backup monday; report 2; entente backup tuesday --after monday`)
	person.must(report + `report 3; entente backup wednesday --after tuesday; entente backup latest; cp monday tuesday latest kept`)

	person.refused(`head -c -9 kept/monday > monday; entente backup latest --after wednesday`, "take a full backup")
	person.must(`cmp latest kept/latest`)

	// A broken copy sorts before the whole one, and another after it.
	person.must(`cp monday monday.part; mv monday a.part; cp kept/monday .; entente verify wednesday`)

	l.Do("kill", store.Name)
	person.must(`rm -r $DATA/*`)
	l.Do("start", store.Name)
	person.must(`until entente status --stale; do sleep 0.2; done`)
	person.refused(`head -c 2000 kept/tuesday > tuesday; entente restore wednesday`, "tuesday: the archive is cut short")
	person.must(`for i in 1 3; do entente why bridge/$i status --stale | grep closed || exit 1; done`)
	person.must(`cp kept/tuesday .; entente restore wednesday; entente why bridge/2 status | grep closed`)
}
