package main

import (
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestReportingAndReadingFromATerminal(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "LEVEL="+l.Networks["norvale"].Levels[2])
	expect := func(script string, wants ...string) {
		t.Helper()
		out := person.must(script)
		for _, want := range wants {
			if !strings.Contains(out, want) || strings.Contains(out, "\x1b") {
				t.Errorf("%s\nprinted %q, want %q and no control codes", script, out, want)
			}
		}
	}

	l.Do("cut")
	expect(`entente report bridge/1 status closed && entente report bridge/1 status open --at=-77.04,38.91`, "saved ")
	expect(`entente why bridge/1 status`, "open (SETTLED")
	expect(`entente report --network tessaly bridge/1 status closed && entente report bridge/1 sign $'\e[2J'`, "saved ")
	expect(`entente report --text shelter/1 code 12 && entente why shelter/1 --json`, `"value":"12"`)
	expect(`! entente report bridge/1 status open --confidence 0`, "confidence: ")
	expect(`! ENTENTE_URL=https://127.0.0.1:1 entente report --dir "$ENTENTE_DIR" bridge/1 status open`, "is not a store of")
	expect(`mkfifo endless; timeout -k 20 1 entente treaty check endless || echo "status $?"`, "status 124")
	expect(`! entente why $'\e[2J'`, "nothing has been reported")

	expect(`printf 'name,authority,level\ncrew-7,Roads,%s\n' "$LEVEL" | entente field codes - > codes
		entente field enrol --state agent --code "$(cut -d ' ' -f 1 codes)"
		! entente field enrol --state thief --code "$(cut -d ' ' -f 1 codes)"`, "enrolled as crew-7", "already taken")
	stores := []string{"norvale-store-1", "norvale-store-2", "norvale-store-3"}
	for _, store := range stores {
		l.Do("kill", store)
	}
	expect(`entente field report --state agent gauge/1 depth 2.4 && entente field status --state agent --json`, "accepted as report 1", "not sent yet", `"waiting":1`)
	for _, store := range stores {
		l.Do("start", store)
	}
	l.Do("heal")
	l.Settle()
	expect(`echo '{"thing": "gauge/1", "attribute": "depth", "value": 3}' | entente field pipe --state agent`, `{"line":1,"seq":2}`)

	l.Settle()
	expect(`entente why --network tessaly gauge/1`, "3 (SETTLED", "crew-7")
	expect(`entente why --network tessaly bridge/1`, "closed (CONTESTED", `\x1b[2J`, "import from norvale")
	expect(`entente status --json`, `"observations":{"norvale":6,"tessaly":1}`)
	expect(`entente status`, "picture digest", "import from tessaly", "age of tessaly's data", "at least")

	expect(`entente report road/2 status closed && entente report road/2 status open --ago 2h && entente report road/2 status open --time "$(date -u -d '-3 hours' +%FT%TZ)"
		entente why road/2`, "seen from", "status: closed")
	expect(`entente report Shelter/2 free_beds -40`, "WARNING: value: should be a number, at least 0", `saved as "shelter/2"`)
}
