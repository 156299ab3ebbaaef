package main

import (
	"regexp"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAShiftFromATerminal(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir)
	person.must(`for n in 1 2 3; do entente report bridge/$n status open --at 1.5,1.5; entente report bridge/$n status closed --level officer --note "deck under water"; done
		entente report bridge/1 name "Anacostia <Freeway>"
		for n in 1 2; do entente report shelter/$n status open; done
		entente report shelter/1 free_beds 40 --at 1.5,1.5; entente report shelter/2 free_beds 7`)
	for _, step := range [][2]string{
		{`echo '{"type":"Polygon","coordinates":[[[1,1],[2,1],[2,2],[1,2],[1,1]]]}' | entente area load - --name "Kent, East" && entente area list`, `Kent, East +5`},
		{`entente search freeway anacostia --area "kent, east"`, `(?s)bridge/1 +Anacostia <Freeway> +status +closed.*1 of 1`},
		{`! entente queue --area Knet`, `areas is named "Knet"`},
		{`entente totals --sum free_beds --where status:open --by area`, `(?s)Kent, East +40 at 1 +0 .*place unknown\) +7 at 1.*ALL +47 at 2`},
		{`entente totals --sum free_beds --where status:opne 2>&1`, `no fact has the value "opne"`},
		{`entente sitrep -o report.html && cat report.html`, `(?s)Free beds in open shelters: 47.*Awaiting a decision: 3.*Hazards: 3.*Anacostia &lt;Freeway&gt;`},
		{`entente report road/1 status flooded && entente sitrep --limit 2`, `(?s)Hazards: 4.*Only 2 are listed.*road/1.*bridge/1`},
		{`entente queue take bridge/1 --note "rang the crew" && entente queue put-off bridge/3 && entente queue --mine`, `(?s)taken by operator until .*rang the crew.*2 of 2.*put off 1.*Kent, East 2`},
		{`entente queue plan --limit 10 -o plan && ! entente queue plan --limit 10 -o plan`, `(?s)bridge/2 status: closed \(contested, hazard\) would become closed \(settled, hazard\).*open +opposes`},
		{`entente queue rule plan --reason "until inspected" && entente why bridge/2`, `(?s)rule: ruled.*#1 gives the reason: until inspected.*notes: deck under water`},
		{`entente why bridge/2 --json`, `"notes":\{.*"until inspected"`},
		{`entente queue undo plan --reason "wrong county" && entente queue release bridge/3 && entente queue release && entente queue`, `(?s)bridge/1 +status +released.*3 of 3\nhidden +none`},
		{`entente area remove "Kent, East" && entente area list --json`, `"areas":\[\]`},
	} {
		if out := person.must(step[0]); !regexp.MustCompile(step[1]).MatchString(out) {
			t.Errorf("%s\nprinted %s\nwant a match for %s", step[0], out, step[1])
		}
	}
}
