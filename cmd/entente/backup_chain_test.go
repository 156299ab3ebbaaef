package main

import (
	"testing"

	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestABackupAddsToTheLastAndARestoreReadsTheChain(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	store := l.Select("norvale", lab.Store)[0]
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_URL="+store.URL, "ENTENTE_TOKEN="+l.Networks["norvale"].OperatorToken, "DATA="+store.Dir, "LAB="+l.Dir)
	const report = `report() { entente report bridge/$1 status closed --note "$(head -c $2 /dev/urandom | base64 -w0)" --token= --dir $LAB; }; `
	person.must(report + `mkdir kept; for i in 10 11 12 29; do report $i 2400; done; entente backup monday`)
	person.must(report + `report 2 9; entente backup tuesday --after monday; report 3 9; entente backup wednesday --after tuesday`)
	person.must(`test $(stat -c %s monday) -gt $(( $(stat -c %s wednesday) + 5000 )) && mv monday first && entente verify wednesday | grep 'back to .*first'`)
	person.refused(`entente backup first --after wednesday`, "would replace a backup that it adds to")
	person.refused(`entente backup kept/thursday --after wednesday`, "must be in the same folder")
	person.refused(`head -c -9 wednesday > kept/short; cp first tuesday kept; entente backup kept/thursday --after kept/short`, "cut short")

	person.must(`rm kept/*; mv tuesday kept`)
	person.refused(`entente verify wednesday`, "not in order")
	person.refused(`entente backup thursday --after wednesday`, "not in its folder")
	l.Do("kill", store.Name)
	person.must(`rm -r $DATA/*`)
	l.Do("start", store.Name)
	person.must(`until entente status --stale; do sleep 0.2; done`)
	person.refused(`entente restore wednesday`, "not in its folder")
	person.must(`entente status --stale | grep -i accept-loss`)

	person.must(`mv kept/tuesday .; entente restore wednesday`)
	person.must(`for i in 10 29 2 3; do entente why bridge/$i status | grep closed || exit 1; done`)
	person.refused(`entente backup thursday --after wednesday`, "take a full backup")
}
