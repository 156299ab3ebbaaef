package main

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/platform/uptime"
	"example.org/entente/internal/testkit/lab/labtest"
)

// nodeControl goes before each script. It notes each node's process, so that "crash NODE" can kill it.
const nodeControl = `entente() {
	if [ "$1" = serve ]; then echo $BASHPID > "$(basename "$2").pid"; exec entente "$@"; fi
	command entente "$@"
}
crash() {
	for name; do kill -KILL "$(cat $name.pid)"; done
	for name; do while ls /proc/$(cat $name.pid)/task/*/fd/* > /dev/null 2>&1; do sleep 0.05; done; done
}
`

// followRunbook deploys two networks, and runs the steps on them. Before a step whose first
// line is a key of accidents, Norvale suffers that script. Every accident must happen.
func followRunbook(t *testing.T, steps [][2]string, accidents map[string]string) (norvale, tessaly *operator) {
	t.Parallel()
	labtest.TakeTurn(t)
	operators, _ := newOperators(t, "norvale", "tessaly")
	steps = append(stepsToConnect(t), steps...)
	for i, script := range onLoopback(t, steps) {
		title, _, _ := strings.Cut(script, "\n")
		if accident, ok := accidents[title]; ok {
			operators["norvale"].must(nodeControl + accident)
			delete(accidents, title)
		}
		operators[steps[i][0]].must(nodeControl + script)
	}
	for title := range accidents {
		t.Errorf("the runbook has no step %q", title)
	}
	return operators["norvale"], operators["tessaly"]
}

// reboot makes stopped stores remember another boot than this machine's, so that its counter measures no gap.
func (o *operator) reboot(stores ...string) {
	boot := []byte(uptime.Now().Boot)
	for _, name := range stores {
		path := filepath.Join(o.dir, o.network, "nodes", name, "data", timekeeper.FileName)
		b, err := os.ReadFile(path)
		if err == nil {
			b = bytes.ReplaceAll(b[:len(b)-crc32.Size], boot, bytes.Repeat([]byte("x"), len(boot)))
			err = os.WriteFile(path, binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)), 0o600)
		}
		if err != nil {
			o.t.Fatal(err)
		}
	}
}

func TestRunbookForAFailedStore(t *testing.T) {
	const loseDisk = `crash store-3; rm -r norvale/nodes/store-3/data; . ./env.sh
		until entente health | grep '256 at risk'; do sleep 0.2; done`
	norvale, _ := followRunbook(t, stepsOf(t, "runbooks/failed-store.md"), map[string]string{
		"# Norvale, with an empty disk in store-3":             loseDisk,
		"# Norvale, after the machine of store-3 is destroyed": loseDisk,
		"# Norvale, after a power cut": `. ./env.sh
			crash store-1 store-2 store-5
			for name in store-1 store-2 store-5; do entente serve norvale/nodes/$name 2> $name.log & done
			until ENTENTE_TOKEN=$(cat crew-7.token) entente report road/1 status open; do sleep 0.2; done
			crash store-1 store-2 store-5 gateway-1`,
	})
	norvale.must(`. ./env.sh; until entente health | grep '256 whole'; do sleep 0.2; done
		entente why bridge/1207 | grep crew-7
		until entente why road/1 status --json | grep '"clear":true'; do sleep 0.2; done # the machine has stayed up, so its counter measures the gap
		` + nodeControl + `crash store-1 store-2 store-5`)
	norvale.reboot("store-1", "store-2", "store-5")
	norvale.must(`. ./env.sh
		for name in store-1 store-2 store-5; do entente serve norvale/nodes/$name 2> $name.log & done
		until entente health | grep '256 whole'; do sleep 0.2; done
		until entente why road/1 status --json | grep '"overdue":true'; do sleep 0.2; done
		ENTENTE_TOKEN=$(cat crew-7.token) entente report road/1 status open
		until entente why road/1 status --json | grep '"clear":true'; do sleep 0.2; done`)
}

func TestRunbookForALinkThatIsDown(t *testing.T) {
	_, tessaly := followRunbook(t, stepsOf(t, "runbooks/link-down.md"), map[string]string{
		"# Tessaly, while Norvale's gateway is down": "crash gateway-1",
	})
	tessaly.must(`. ./env.sh; entente why road/exercise-2 | grep crew-7
		until entente link test tessaly/nodes/store-1 | grep refused; do sleep 0.2; done`)
}

func TestRunbookForALostSite(t *testing.T) {
	steps := [][2]string{{"norvale", ". ./env.sh; ENTENTE_TOKEN=$(cat crew-7.token) entente report depot/3 status closed --home-only"}}
	backUp := slices.DeleteFunc(stepsOf(t, "runbooks/planned-changes.md"), func(step [2]string) bool { return !strings.Contains(step[1], "entente backup") })
	norvale, tessaly := followRunbook(t, slices.Concat(steps, backUp, stepsOf(t, "runbooks/lost-data.md")), map[string]string{
		"# Norvale, after its site is destroyed": "crash store-1 store-2 store-3 gateway-1; rm -r norvale",
	})
	norvale.must(". ./env.sh; entente why depot/3 | grep crew-7; ENTENTE_TOKEN=$(cat crew-7.token) entente report bridge/8 status closed")
	tessaly.must(". ./env.sh; until entente why bridge/8 | grep closed; do sleep 0.2; done")
}

func TestRunbookForAStolenKey(t *testing.T) {
	theft := [][2]string{{"norvale", "entente token mint norvale night-desk --role operator > night-desk.token; tar -cf stolen.tar --exclude=data norvale"}}
	norvale, _ := followRunbook(t, append(theft, stepsOf(t, "runbooks/stolen-key.md")...), map[string]string{
		"# Norvale, with store-3 stopped": `. ./env.sh; ENTENTE_TOKEN=$(cat night-desk-2.token) entente status
			ENTENTE_TOKEN=$(cat night-desk.token) entente status 2>&1 | grep revoked
			ENTENTE_TOKEN=$(cat crew-7.token) entente report bridge/1207 status open 2>&1 | grep revoked
			crash store-3`,
	})
	norvale.must(". ./env.sh; until entente health | grep '256 whole'; do sleep 0.2; done")
	norvale.refused("mkdir thief; tar -xf stolen.tar -C thief; entente partner pause thief/norvale tessaly", "older than a rotation")
}
