package main

import (
	"encoding/json"
	"regexp"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestALinkLandsOnlyOnWhatItsDryRunShowed(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir)
	person.must(`printf 'thing,same_as\nbridge/a,bridge/b\nbridge/c,bridge/d\n' > pairs.csv; entente report bridge/b status open; entente report bridge/d status open`)
	for _, step := range [][2]string{
		{`entente same load pairs.csv --dry-run`, `would open: 0`},
		{`entente report bridge/a status closed; entente same load pairs.csv`, `agreed: 2`},
		{`entente same load pairs.csv --say undo --dry-run`, `would open: bridge/b status`},
		{`entente report bridge/c status closed; ! entente same load pairs.csv --say undo 2>&1`, `(?s)line 3: .*dry run.*1 of 2 pairs failed`},
		{`entente why bridge/d`, `status: closed`},
		{`! entente same undo bridge/d bridge/c 2>&1`, `dry run`},
		{`entente same undo bridge/d bridge/c --dry-run && entente same load pairs.csv --say undo`, `(?s)would open: bridge/d status.*unlinked: 2`},
	} {
		if out := person.must(step[0]); !regexp.MustCompile(step[1]).MatchString(out) {
			t.Errorf("%s\nprinted %s\nwant a match for %s", step[0], out, step[1])
		}
	}
}

func TestIDsAreLinkedFromATerminal(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "N=--network=norvale", "T=--network=tessaly")
	person.must(`entente report $N bridge/nbi-1 status open --at 1.5,1.5; entente report $T bridge/tg-9 status closed --at 1.5001,1.5`)
	for _, step := range [][2]string{
		{`entente same suggest $N > pairs.csv && echo bridge/x,road/y,,, >> pairs.csv && cat pairs.csv`, `bridge/nbi-1,bridge/tg-9`},
		{`! entente same load $N pairs.csv --dry-run 2>&1`, `(?s)line 3: .*Nothing was saved.*1 of 2 pairs failed`},
		{`entente why $N bridge/nbi-1`, `status: open \(.*\)\n`},
		{`! entente same load $N pairs.csv`, `proposed: 1`},
		{`entente same list $T --awaiting`, `bridge/nbi-1 +bridge/tg-9 +proposed +norvale`},
		{`entente why $T bridge/nbi-1`, `status: open .*QUEUED`},
		{`entente same add $T bridge/tg-9 bridge/nbi-1`, `agreed: 1`},
		{`entente why $N bridge/nbi-1`, `(?s)status: closed.*known as bridge/tg-9.*was reported as bridge/tg-9`},
		{`entente same undo $N bridge/tg-9 bridge/nbi-1 && entente same apart $T bridge/tg-9 bridge/nbi-1`, `pairs: 1`},
		{`entente why $N bridge/nbi-1`, `status: open \(.*\)\n`},
		{`entente same suggest $N`, `with a place: 0\.`},
	} {
		l.Settle()
		if out := person.must(step[0]); !regexp.MustCompile(step[1]).MatchString(out) {
			t.Errorf("%s\nprinted %s\nwant a match for %s", step[0], out, step[1])
		}
	}
}

func TestSegmentsAreMadePartsFromATerminal(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "N=--network=norvale", "T=--network=tessaly")
	line := func(from, to string) json.RawMessage {
		return json.RawMessage(`{"type":"LineString","coordinates":[[` + from + `,1],[` + to + `,1]]}`)
	}
	l.Reporter("norvale", "crew", "Roads").Say(client.Observation{Thing: "road/mill", Attribute: "status", Value: client.Text("open"), Location: line("1", "1.02")})
	l.Reporter("tessaly", "patrol", "Grid").Say(
		client.Observation{Thing: "road/s1", Attribute: "status", Value: client.Text("closed"), Location: line("1", "1.01")},
		client.Observation{Thing: "road/s2", Attribute: "status", Value: client.Text("open"), Location: line("1.01", "1.02")})
	person.must(`printf 'county,state\nroad/mill,road/s1\nroad/mill,road/s2\n' > pairs.csv`)
	for _, step := range [][2]string{
		{`entente same suggest $N | tee suggested.csv`, `part_of\nroad/s1,,0,,,road/mill\nroad/s2,,0,,,road/mill\n`},
		{`! entente same load $N pairs.csv 2>&1`, `(?s)line 2: "road/mill" is paired with 2 ids. Are they its parts.*2 of 2 pairs failed`},
		{`for n in $N $T; do entente same add $n road/mill road/s1; entente same add $n road/mill road/s2; done`, `pairs: 1`},
		{`entente same add $N road/mill road/s2 2>&1`, `(?s)ambiguous: 1.*same add --part`},
		{`entente same list $N --awaiting`, `road/mill +road/s1 +ambiguous +norvale, tessaly`},
		{`entente why $N road/s2`, `status: open .*QUEUED`},
		{`entente same load $N pairs.csv --several parts`, `disputed: 2`},
		{`entente same list $T --awaiting`, `road/s2 +road/mill +disputed +tessaly +norvale`},
		{`entente same load $T suggested.csv --dry-run`, `(?s)would open: road/s2 status.*part: 2`},
		{`entente same add $T --part road/s1 road/mill && entente same load $T suggested.csv`, `part: 2`},
		{`entente why $N road/mill`, `(?s)status: closed.*verdict on its part "road/s1"`},
		{`entente why $N road/s2`, `status: open \(.*\)\n`},
		{`entente same list $N --state part`, `road/s1 +road/mill +part +norvale, tessaly`},
	} {
		l.Settle()
		if out := person.must(step[0]); !regexp.MustCompile(step[1]).MatchString(out) {
			t.Errorf("%s\nprinted %s\nwant a match for %s", step[0], out, step[1])
		}
	}
}
