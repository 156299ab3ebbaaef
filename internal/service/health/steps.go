package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/selfrepair"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
)

// steps says what to do about the rest of a report. Pages come first, and among them causes before their effects.
func (f Findings) steps(h *apitypes.NetworkHealth) []apitypes.Step {
	steps := []apitypes.Step{}
	add := func(severity alarm.Severity, problem, next string) {
		steps = append(steps, apitypes.Step{Severity: severity, Problem: problem, Next: next})
	}
	in := func(role, state string) (names []string) {
		for _, n := range h.Nodes {
			if n.Role == role && n.State == state {
				names = append(names, n.Name)
			}
		}
		return names
	}
	about := func(role, state string, severity alarm.Severity, problem, next string) {
		if names := in(role, state); len(names) > 0 {
			add(severity, fmt.Sprintf("%s: %s.", problem, listed(names)), next)
		}
	}
	if stopped := f.stopped(); stopped > 0 {
		add(alarm.Page, fmt.Sprintf("Writes and default reads fail in %s, for want of a majority.", plural(stopped, "partition")), f.majorityAdvice())
	}
	if f.Refusal != nil {
		add(alarm.Page, fmt.Sprintf("%s takes no writes at all (%v).", f.Store, f.Refusal), "It needs most of the other stores, to agree on the time and on revocations. Bring them back, or mend its way to them.")
	}
	if len(in(trust.RoleStore, apitypes.NodeDown)) > 0 {
		about(trust.RoleStore, apitypes.NodeDown, alarm.Page, "Down", "Start each again, and read its log. "+f.repairOutlook())
	}
	about(trust.RoleStore, apitypes.NodeUnreached, alarm.Page, "Not answering "+f.Store,
		"Ask again in a few seconds. If they are not shown as down by then, other stores still hear them: check their load, and the network between the stores.")
	about(trust.RoleStore, apitypes.NodeDiskFailing, alarm.Page, "Unable to write to disk", "Free some space, or replace the disk and start the store on an empty directory.")
	about(trust.RoleStore, apitypes.NodeMoved, alarm.Page, "Running at an address or site that is no longer theirs", "Start each from a fresh copy of its folder.")
	about(trust.RoleGateway, apitypes.NodeDown, alarm.Page, "Gateways that are down", "Start each again, and read its log.")
	for _, b := range h.Backlogs {
		problem := fmt.Sprintf("Reports from %s are held up. %s", b.Network, b.Detail)
		switch b.WaitsFor {
		case waitsForLink, waitsForStall:
			add(alarm.Page, problem, "Run 'entente link test' on a store's machine, and tell the partner's operator.")
		case waitsForPause:
			add(alarm.Ticket, problem, "The network that paused it can run 'entente partner resume'.")
		}
	}
	about(trust.RoleStore, apitypes.NodeCatchingUp, alarm.Ticket, "Catching up", "Wait. They copy from their peers, which must stay up.")
	about(trust.RoleStore, apitypes.NodeReplaced, alarm.Ticket, "Down, and replaced by other stores",
		"Start each again, and run 'entente node rebalance'. If its machine is gone, run 'entente node drain' or 'entente node replace'.")
	if crowded := f.inForce().Crowded(); crowded > 0 {
		add(alarm.Ticket, fmt.Sprintf("Copies share a zone, so the loss of one zone would stop %s.", plural(crowded, "partition")), "Add stores in another zone, with 'entente node add'.")
	}
	if f.Waiting != nil {
		add(alarm.Ticket, fmt.Sprintf("Map %d has been signed, and has not begun.", f.Waiting.Version), "Start its new stores, or drain them to call them off.")
	}
	steps = append(steps, f.otherAlarms()...)
	slices.SortStableFunc(steps, func(a, b apitypes.Step) int { return cmp.Compare(a.Severity, b.Severity) })
	return steps
}

func (f Findings) majorityAdvice() string {
	const advice = "Bring the missing stores back, on other machines and empty disks if need be. Do not replace them, and empty no disk that is intact."
	poll := f.inForce().Poll()
	for store := range f.Reports {
		if poll.Count(store) {
			return advice
		}
	}
	return fmt.Sprintf("%s reaches few stores, and may be the one that is cut off, so ask another first. %s", f.Store, advice)
}

// repairOutlook says what self-repair is going to do about the stores that are down.
func (f Findings) repairOutlook() string {
	// With no wait, the decision is the one that will be made when the time has come.
	switch d := selfrepair.Decide(f.Maps, f.Reports, 0); {
	case len(f.Lost) > 0:
		return "Self-repair waits until the loss has been ended."
	case d.Obstacle == selfrepair.Moving:
		return "Partitions are moving now, and any further repair waits for that."
	case d.Obstacle == selfrepair.NoMajority:
		return "Self-repair waits until most stores answer, or every partition has a majority."
	case d.Obstacle == selfrepair.None && d.Repair == nil && d.Unplaced == 0 && f.stopped() > 0:
		return "Self-repair cannot copy a partition until it has a majority."
	case d.Unplaced > 0:
		return fmt.Sprintf("Self-repair has nowhere to put %s, since no store in a free zone has room. If a machine is gone, run 'entente node replace'.", plural(d.Unplaced, "replica"))
	}
	left := f.RepairAfter
	for _, silence := range f.Reports.Dead(f.inForce()) {
		left = min(left, f.RepairAfter-silence)
	}
	if left > 0 {
		return fmt.Sprintf("Otherwise self-repair makes new copies on other stores in about %s.", spelt(left))
	}
	return "Self-repair is about to make new copies on other stores, once any merge has ended."
}

// restated are the kinds of alarm that the other steps cover for the whole network.
var restated = []string{alarm.NodeSilent.Name, selfrepair.AlarmCopiesShort.Name, "no_majority", "import_stalled"}

// otherAlarms returns one step for each other kind of alarm, whose message says what to do.
func (f Findings) otherAlarms() (steps []apitypes.Step) {
	all := slices.Clone(f.GatewayAlarms)
	for _, r := range f.Reports {
		all = append(all, r.Alarms...)
	}
	all = slices.DeleteFunc(all, func(a alarm.Alarm) bool { return slices.Contains(restated, a.Kind) })
	slices.SortFunc(all, alarm.Compare)
	for len(all) > 0 {
		first := all[0]
		var nodes []string
		for ; len(all) > 0 && all[0].Kind == first.Kind; all = all[1:] {
			nodes = append(nodes, all[0].Node)
		}
		problem := fmt.Sprintf("The alarm %s stands on %s.", first.Kind, listed(slices.Compact(slices.Sorted(slices.Values(nodes)))))
		steps = append(steps, apitypes.Step{Severity: first.Severity, Problem: problem, Next: first.Message})
	}
	return steps
}

func listed(names []string) string {
	const most = 6
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most-1], ", "), len(names)-most+1)
	}
	return strings.Join(names, ", ")
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

func spelt(d time.Duration) string {
	if d < time.Minute {
		return plural(int(d.Seconds()), "second")
	}
	return plural(int(d.Round(time.Minute).Minutes()), "minute")
}
