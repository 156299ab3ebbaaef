package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// A mutation takes one safeguard out of the product, to show that the checks can fail. It
// names no file, so that code can move. Its old text must occur just once in all that a node runs.
type mutation struct{ old, new string }

var mutations = map[string]mutation{
	// "Saved" is said before the bytes are synced.
	"no-sync": {"err = seg.file.Sync()", "err = nil"},
	// A retry that lands in a second log counts again.
	"no-dedup": {"if c.endFact(); len(c.things) == 0 {", "if c.endFact(); true {"},
	// A store answers without first catching up with a majority.
	"no-catch-up": {"if !req.Stale {", "if false {"},
	// A default read shows what one replica holds.
	"no-ensure": {"if !req.Stale && err == nil {", "if false {"},
	// A store answers the calls that are meant for another.
	"no-names": {`to != "" && to != name ||`, `false && to != name ||`},
	// An import point moves when records are offered, not when they are held.
	"early-import": {"len(g.needs) == 0 {", "true {"},
	// picture_as_of moves when a summary's first piece has come, not its last.
	"early-picture": {"c.Tiers == All {", "true {"},
	// Nothing passes a full account.
	"no-passage": {"case len(load.Sources) == 0 ||", "case true ||"},
	// A lost summary leaves doubts only of its hazards.
	"few-doubts": {"!e.Speaks() || l.bearsOut(&e)", "!e.Speaks() || l.bearsOut(&e) || l.rule.Sense(e.Value) != treaty.Hazard"},
	// A receipt counts though its disk has been lost.
	"no-void": {"if v.Incarnation.endedBy(by.Seen[v.from]) {", "if false {"},
	// A store deletes a partition without asking whether its replicas have all of it.
	"no-hand-over": {"err := g.handOver(l, p); err == nil", "err := error(nil); err == nil"},
	// A partition is copied from a restarted replica while another is away, and no loss is suspected.
	"no-suspicion": {"!st.awaitsAbsent(l, p) &&", "(true || !st.awaitsAbsent(l, p)) &&"},
	// Stores that have lost their disks confirm reports before they are claimed.
	"no-claim": {"case metadata.AwaitsClaim(state, p):", "case false && metadata.AwaitsClaim(state, p):"},
	// A rotation in a node's folder spreads unchecked.
	"no-rotation-check": {"if !stored.Has(rotation.ID()) {", "if false {"},
	// Each try of a home-only report gets another salt.
	"unsteady-salt": {"mac.Write(id[:])", "mac.Write(append(id[:], byte(r.Stamp.Latest)))"},
	// A store copies from the last settled map, and not from its rivals.
	"no-rivals": {"maps[:len(maps)-1]}", "maps[:min(1, len(maps)-1)]}"},
	// A store that sees a partner lag saves no mark of it.
	"no-mark": {"due = l.markDue(s.clocks())", "due = l == nil"},
	// A relay gives a lease without having polled for it.
	"no-poll": {"for !h.polled.reaches(arrived) {", "for false {"},
	// A log of a withheld kind is given to every member.
	"no-withholding": {"case r.Withholds(log.Origin, apart[n], reader):", "case false:"},
	// A log from before a sharing rule is given whole.
	"no-sifting": {"if !slices.Contains(apart, kind) && r.Withholds(log.Origin, kind, reader) {", "if false && kind == reader {"},
	// Wall clocks that gain on their counters are taken to have been slow.
	"no-lost-time": {"return total-k.statedLostTime() > slipStep.Milliseconds()", "return false"},
	// A gateway is believed when it names the caller.
	"no-envelope": {"} else if !isOpen(callOf(r)) &&", "} else if false &&"},
	// A reading of the time need not name its challenge.
	"no-challenge": {"if err == nil && (r.Challenge.Nonce !=", "if false && (r.Challenge.Nonce !="},
	// A relay is believed that no key has been stolen.
	"no-thefts": {"for _, key := range state.StolenKeys(of.Network) {", "for _, key := range state.StolenKeys(of.Network)[:0] {"},
	// What a forker's stolen key may have forged counts again.
	"no-forgery": {"_, sound := slices.BinarySearch(p.Forged[i].Sound, c.Stamp.Era)", "sound := i >= 0"},
	// A road that is paired with its segments is one thing with them all.
	"join-segments": {"g.splitAmbiguous()", "_ = g"},
	// A whole does not show its part's hazard.
	"no-parts": {"if part != nil && (!own.Hazard", "if false && (!own.Hazard"},
	// A device's clock is trusted not to drift.
	"no-drift": {"(1e6 + DevicePPM)", "1e6"},
}

// locate returns the patch that makes a mutation.
func (m mutation) locate(ctx context.Context) (patch, error) {
	const files = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{printf "%s/%s %s/%s\n" $.ImportPath . $.Dir .}}{{end}}{{end}}`
	out, err := exec.CommandContext(ctx, "go", "list", "-deps", "-f", files, "example.org/entente/internal/server/node").Output()
	if err != nil {
		return patch{}, fmt.Errorf("list a node's source: %w", err)
	}
	p := patch{old: m.old, new: m.new}
	old := p.pattern()
	var found []string
	for line := range strings.Lines(string(out)) {
		name, source, _ := strings.Cut(strings.TrimSpace(line), " ")
		text, err := os.ReadFile(source)
		if err != nil {
			return patch{}, err
		} else if old.Match(text) {
			found = append(found, name)
		}
	}
	if len(found) != 1 {
		return patch{}, fmt.Errorf("a mutation's text %q must be in one file, and is in %v", m.old, found)
	}
	p.file = found[0]
	return p, nil
}
