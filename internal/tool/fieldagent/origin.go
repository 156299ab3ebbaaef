package fieldagent

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/entente/client"
)

// An origin is where and when a folder was last used. A copy of a folder numbers its
// reports as the original does, and the higher number would erase the other's report.
// A restored disk looks just like a reboot, so each reboot begins a new numbering. A
// copy that runs elsewhere is another device, and so another witness.
type origin struct {
	Life     string              `json:"life"`     // the machine's boot, and the folder's files
	Folder   string              `json:"folder"`   // the directory
	Hardware map[string][]string `json:"hardware"` // by kind of identifier
}

// settleIn begins a new boot unless the folder is just as its last transaction left it.
func (t *txn) settleIn(o *outbox) {
	was := t.Origin
	now := origin{Life: strings.Join([]string{t.Clock.Uptime.Boot, birthOf(o.path(databaseName)), lastChangeOf(o.path(membershipName))}, " ")}
	if now.Life == was.Life {
		return
	}
	now.Folder, now.Hardware = birthOf(o.dir), o.hardware()
	// The clock may have stood still, so the token is older than it seems.
	t.Origin, t.OldToken, t.DatesApart, t.changed = now, t.State.Token.Text, true, true
	t.State.Steady, t.State.OneClock = true, true
	t.State.Boot = bootAfter(t.State.Boot)
	if t.Session == "" {
		t.Session = t.State.Boot
	}
	if was.Life != "" && (was.Folder != now.Folder || !sameMachine(was.Hardware, now.Hardware)) {
		t.becomeCopy()
	}
}

// relateOldBoots has a folder that an earlier release has used begin a boot that is related to its first, after which its session is named.
// Release 0.4.0 gave each boot an unrelated name, so that no store would compare the reports of two clones that had rebooted.
func (t *txn) relateOldBoots() {
	if first, _, _ := strings.Cut(t.Session, "."); t.ForgottenBy.IsZero() && t.Witness == "" && !strings.HasPrefix(t.State.Boot, first) {
		if t.State.Boot = first; t.Origin.Life != "" {
			t.Origin.Life += " ended"
		}
	}
}

// becomeCopy leaves to the original its name as a witness, and its session at the broker.
func (t *txn) becomeCopy() {
	t.takeNewWitness()
	t.Session = t.State.Boot
	left := ""
	if t.get(metaTable, []byte(topicsKey)) != nil {
		left = ". It leaves its session at the broker to the original: if there is none, the messages queued there are lost"
	}
	t.notify("this folder is a copy, or has moved to another machine, so it now reports as the witness %q; enrol each device under a name of its own%s", t.Witness, left)
	t.newSession()
	t.empty(retainedTable, heardTable)
	for _, key := range []string{topicsKey, subscribedKey, homeOnlyKey} {
		t.remove(metaTable, []byte(key))
	}
}

// bootAfter names a boot that is related to an earlier one, unless that is "". A store can then tell that they are one device's.
func bootAfter(earlier string) string {
	if device, _, _ := strings.Cut(earlier, "."); device != "" {
		return device + "." + client.NewBoot()[:8]
	}
	return client.NewBoot()
}

func (t *txn) takeNewWitness() {
	t.State.Boot = client.NewBoot()
	t.Witness, t.Pool = "copy-"+strings.ToLower(t.State.Boot[:6]), word{}
}

// identifiers are the kinds by which a machine is known, from the surest down. A board keeps its serial number when a card
// is changed. Makers give many machines one firmware id, so that needs the cards to agree. A stateless system makes up a
// machine id at each boot, as machine-id(5) says, so that counts only where there is nothing else.
var identifiers = [][]string{{"board"}, {"firmware", "network"}, {"machine"}}

// sameMachine goes by the surest kinds of identifier that both have. Each of those must have a value in common.
func sameMachine(a, b map[string][]string) bool {
	known := func(kind string) bool { return len(a[kind]) > 0 && len(b[kind]) > 0 }
	differs := func(kind string) bool {
		return known(kind) && !slices.ContainsFunc(a[kind], func(v string) bool { return slices.Contains(b[kind], v) })
	}
	for _, kinds := range identifiers {
		if slices.ContainsFunc(kinds, known) {
			return !slices.ContainsFunc(kinds, differs)
		}
	}
	return true
}

// readHardware returns digests of what Linux knows this machine by. An image of a disk carries at most the first.
func readHardware() map[string][]string {
	ids := map[string][]string{}
	add := func(kind, path string) {
		if id, _ := os.ReadFile(path); strings.Trim(string(id), "0fF-\x00\n") != "" { // one that was never set is all zeros or ones
			ids[kind] = append(ids[kind], fmt.Sprintf("%.8x", sha256.Sum256(id)))
		}
	}
	add("machine", "/etc/machine-id")
	add("firmware", "/sys/class/dmi/id/product_uuid")
	add("board", "/sys/firmware/devicetree/base/serial-number")
	cards, _ := filepath.Glob("/sys/class/net/*/device") // the pattern is well formed
	for _, card := range cards {
		const permanent = "0\n"
		if how, _ := os.ReadFile(filepath.Join(filepath.Dir(card), "addr_assign_type")); string(how) == permanent {
			add("network", filepath.Join(filepath.Dir(card), "address"))
		}
	}
	return ids
}
