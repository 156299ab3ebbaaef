package main

import (
	"regexp"
	"slices"
	"testing"

	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestWhyAndVerifyShowTheProvenOrder(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir)
	// Tessaly's next era takes its labels from clocks that are 40 minutes ahead.
	l.Do("kill", "tessaly-store-1")
	l.Do("skew", "tessaly", "40m")
	l.Do("start", "tessaly-store-1")
	labtest.Await(t, "a crossing with Tessaly's new era", func() bool {
		now, err := l.Operator("tessaly").Time(t.Context())
		evidence, failed := l.Operator("norvale").Crossings(t.Context())
		return err == nil && failed == nil && slices.ContainsFunc(evidence.Crossings, func(c timeline.Crossing) bool {
			return c.A.Network != c.B.Network && (c.A.Era.Name() == now.Era || c.B.Era.Name() == now.Era)
		})
	})
	person.must(`entente report bridge/1 status closed --network tessaly --level lineworker`)
	l.Do("advance", "20m")
	l.Settle()
	person.must(`entente report bridge/1 status open
		entente report bridge/2 status closed && entente report bridge/2 status open && entente report bridge/2 status restricted --level officer --home-only`)
	l.Settle()
	const verify = `entente verify bundle --root "$(cat $ENTENTE_DIR/networks/norvale/root.pub)" --root "$(cat $ENTENTE_DIR/networks/tessaly/root.pub)"`
	const order = `(?s)1 +open .*#2, by at least (19m5|20m\d).*2 +closed \(hazard\) +set-aside`
	for _, step := range [][2]string{
		{`entente why bridge/1`, order},
		{`entente evidence bridge/1 -o bundle && ` + verify, order + `.*left out, if there are any`},
		{`entente evidence bridge/2 -o bundle 2>&1 && ` + verify, `(?s)not what this network shows.*"status".*open \(SETTLED.*closed \(hazard\) +superseded.*left out, if there are any`},
	} {
		if out := person.must(step[0]); !regexp.MustCompile(step[1]).MatchString(out) {
			t.Errorf("%s\nprinted %s\nwant a match for %s", step[0], out, step[1])
		}
	}
}
