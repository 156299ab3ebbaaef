package main

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

var partnerRelease = flag.String("partner", "", "the program that the partner runs in TestRecoveryGuide, such as an earlier release's")

func TestRecoveryGuide(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	operators, _ := newOperators(t, "norvale", "tessaly")
	norvale, tessaly := operators["norvale"], operators["tessaly"]
	norvale.env = append(norvale.env, "SAFE="+t.TempDir())
	if *partnerRelease != "" {
		if err := os.Symlink(*partnerRelease, filepath.Join(tessaly.dir, "entente")); err != nil {
			t.Fatal(err)
		}
		tessaly.env = append(tessaly.env, "PATH="+tessaly.dir+":"+os.Getenv("PATH"))
	}
	steps := stepsToConnect(t)
	connected := len(steps)
	steps = append(steps, stepsOf(t, "runbooks/lost-root-key.md")...)

	const reports = `. ./env.sh; until entente export --home-only -o facts.csv; do sleep 0.2; done; cut -d, -f1-17 facts.csv | sort`
	var backedUp string
	for i, script := range onLoopback(t, steps) {
		switch {
		case i == connected:
			norvale.must(". ./env.sh; cp norvale/ca.pem device.pem; ENTENTE_TOKEN=$(cat crew-7.token) entente report depot/3 status closed --home-only")
			backedUp = norvale.must(reports)
		case i > connected && steps[i][0] == "tessaly": // it hears of the rotation that the backup lacks
			tessaly.must("until entente sync tessaly && test $(grep -cx rotation tessaly/tessaly.public) = 2; do sleep 0.2; done")
		case strings.Contains(script, "after the disaster"):
			norvale.killNodes()
			norvale.must("until rm -rf norvale; do sleep 0.1; done")
		}
		if *partnerRelease != "" { // release 0.2.0 cannot read that setting
			script = strings.Replace(script, "--offline > treaty.toml", "--offline | grep -v ^fresh_for > treaty.toml", 1)
		}
		operators[steps[i][0]].must(script)
		if strings.Contains(script, "the accident") {
			norvale.must(". ./env.sh; mkdir duty; cp norvale/{root.pub,documents,ca.pem} duty; entente partner list duty | grep paused; entente treaty status duty")
			for _, command := range []string{"partner resume norvale tessaly", "token mint norvale screen", "sync norvale", "rotate norvale --offline", "node drain norvale store-1"} {
				norvale.refused("entente "+command, "entente recover")
			}
		}
	}

	if got := norvale.must(reports); !strings.HasSuffix(got, backedUp) || !strings.Contains(backedUp, "depot/3") {
		t.Errorf("the network had\n%s\nand now has\n%s", backedUp, got)
	}
	norvale.must(". ./env.sh; ENTENTE_CA=device.pem ENTENTE_TOKEN=$(cat crew-7.token) entente report bridge/8 status closed")
	tessaly.must(". ./env.sh; until entente why bridge/8 | grep closed; do sleep 0.2; done; ENTENTE_TOKEN=$(cat line-3.token) entente report line/9 status down")
	norvale.must(". ./env.sh; until entente why line/9 | grep down; do sleep 0.2; done")
}
