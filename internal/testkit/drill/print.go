package drill

import (
	"fmt"
	"io"
	"strconv"
	"strings"
)

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "  %-22s %s\n", label, fmt.Sprintf(format, args...))
	}
	fmt.Fprintf(w, "\nThe storm (%s, scale %g, seed %d)\n", r.Workload, r.Scale, r.Seed)
	line("networks", "%s; %d stores and %d gateways each", strings.Join(r.Networks, ", "), r.Stores, r.Gateways)
	if r.Hubs > 0 {
		line("linked through", "%s", strings.Join(r.Networks[:r.Hubs], ", "))
	}
	if r.Machines > 1 {
		line("machines", "%d", r.Machines)
	} else {
		line("machine", "%d cores", r.Cores)
	}
	line("observations", "%s about %s things, from %s field nodes", count(r.Observations), count(int64(r.Things)), count(int64(r.FieldNodes)))
	if r.Storm.DuringCut != r.Observations {
		line("saved during the cut", "%s", count(r.Storm.DuringCut))
	}
	line("ingest", "%.1f s, then %.1f s until packed; the stores took %.1f core-seconds, or %.1f µs an observation",
		r.Storm.IngestSeconds, r.Storm.PackWaitSeconds, r.Storm.StoreCPUSeconds, 1e6*r.Storm.StoreCPUSeconds/float64(max(r.Storm.Observations, 1)))
	printPhases(r.Storm.Phases, line)
	if r.Storm.RebalanceSeconds > 0 {
		line("rebalanced", "in %.1f s, before link-up", r.Storm.RebalanceSeconds)
	}
	for _, m := range r.Merges {
		if m.PictureSeconds > 0 {
			fmt.Fprintf(w, "\nThe merge (%s)\n", strings.Join(append([]string{fmt.Sprintf("%d x %s", m.LinksUp, m.Link)}, m.Trouble...), "; "))
			r.printMerge(m, line)
		}
		if m.Check.Seconds > 0 {
			fmt.Fprintf(w, "\nThe check (%.1f s)\n", m.Check.Seconds)
			m.Check.print(line)
		}
	}
	if r.Faults != nil {
		fmt.Fprintf(w, "\nThe faults\n")
		r.Faults.Print(line)
	}
	if r.IdleKbits+r.RestartSeconds+r.TreatySeconds+r.BurstPerSecond > 0 {
		fmt.Fprintf(w, "\nAfterwards\n")
		r.printAfterwards(line)
	}
	if r.OK {
		fmt.Fprintln(w, "\nEvery promise held: nothing lost, doubled or altered, equal pictures, no pair wrongly ordered.")
		return
	}
	fmt.Fprintln(w, "\nFAILED")
	for _, problem := range r.Problems {
		fmt.Fprintln(w, " ", problem)
	}
	if r.Kept != "" {
		fmt.Fprintln(w, "The nodes' files and logs are kept in", r.Kept)
	}
}

type lineFunc = func(label, format string, args ...any)

func (r *Report) printMerge(m *Merge, line lineFunc) {
	bytes := func(label string, n int64, wireSeconds, seconds float64) {
		text := fmt.Sprintf("%s, or %.2f for each observation of the cut", count(n), share(n, r.Storm.DuringCut))
		if len(r.Networks) > 2 {
			text += fmt.Sprintf(" (%.2f for each delivery)", share(n, r.Storm.DuringCut*int64(len(r.Networks)-1)))
		}
		if wireSeconds > 0 {
			text += fmt.Sprintf("; %.2f s on the wire, and it took %.2f times that", wireSeconds, seconds/wireSeconds)
		}
		line(label, "%s", text)
	}
	line("picture time", "%.2f s (urgent things in %.2f s)", m.PictureSeconds, m.UrgentPictureSeconds)
	if m.LastThing != "" {
		line("held back by", "%s", m.LastThing)
	}
	if m.Seconds == 0 || m.SummaryBytes > 0 {
		bytes("link bytes until then", m.PictureBytes, m.PictureWireSeconds, m.PictureSeconds)
	}
	if m.Seconds > 0 {
		line("merge time", "%.2f s (imported by %.2f s, half the stores by %.2f s, urgent records by %.2f s)",
			m.Seconds, m.ImportSeconds, m.MedianSeconds, m.UrgentSeconds)
		for _, last := range m.LastStores {
			line("among the last stores", "%v", last)
		}
		if m.MedianStore != nil {
			line("the median store", "%v", m.MedianStore)
		}
		bytes("link bytes", m.LinkBytes, m.WireSeconds, m.Seconds)
	}
	if len(m.Returns) > 0 {
		line("the others imported", "in %.2f s", m.EarlySeconds)
	}
	for _, back := range m.Returns {
		line("on its return", "%v", back)
	}
	if m.SummaryBytes > 0 {
		bytes("summaries and patches", m.SummaryBytes, 0, 0)
		bytes("all else", m.LinkBytes-m.SummaryBytes, 0, 0)
	}
	printPhases(m.Phases, line)
	line("writes", "%v", m.Write)
	line("reads", "%v", m.Read)
	line("new reports cross", "%v", m.Crossing)
	for _, move := range m.Moves {
		line("resized", "from %d stores to %d in %.1f s, with %s killed", move.From, move.To, move.Seconds, move.Killed)
	}
	if m.SoakWrite != nil {
		line("writes in the soak", "%v", m.SoakWrite)
		line("reads in the soak", "%v", m.SoakRead)
	}
	line("processor", "stores %.1f core-seconds, gateways %.1f", m.StoreCPUSeconds, m.GatewayCPUSeconds)
	line("memory", "largest store %d MiB (peak %d), gateway %d", m.StoreMemory>>20, m.StorePeakMemory>>20, m.GatewayPeakMemory>>20)
	// A store of a larger network holds only its share of the three copies.
	held := r.Storm.Observations * int64(min(3, r.Stores)) / int64(r.Stores)
	line("disk", "largest store %d MiB, or %.1f bytes an observation", m.StoreDisk>>20, share(m.StoreDisk, held))
}

func (c *Check) print(line lineFunc) {
	line("compared", "%s observations in each network, %s facts", count(c.Observations), count(c.Facts))
	if c.Fetched > 0 {
		line("crossed a link", "%s records, of which %s were redundant (%.2f%%)", count(c.Fetched), count(c.Redundant), 100*share(c.Redundant, c.Fetched))
	}
	line("recomputed", "%s verdicts with the reference model", count(c.Modelled))
	if g := c.Glimpsed; g.Compared > 0 {
		line("read at picture time", "%s facts, %s of them on a summary; %s more had a report on its way", count(g.Compared), count(g.Summarised), count(g.InFlight))
	}
	line("tested", "%s claims of order against true time, over %d eras", count(c.OrderClaims), c.Eras)
	line("intervals, covered", "%v", c.Covered)
	line("intervals, in outages", "%v; %d unbounded", c.Uncovered, c.Unbounded)
	line("device timestamps", "would misorder %s of %s successive pairs (%.1f%%)",
		count(c.MisorderedByDevices), count(c.Pairs), 100*share(c.MisorderedByDevices, c.Pairs))
	line("status facts", "%.1f%% queued, %.1f%% settled but wrong, %.2f%% false all-clears; newest timestamp is wrong on %.1f%% (%s sampled)",
		100*c.Escalated, 100*c.SettledWrong, 100*c.FalseClear, 100*c.NewestWrong, count(c.StatusFacts))
	line("numeric facts", "%.1f%% queued (%s sampled)", 100*c.NumberEscalated, count(c.NumberFacts))
}

func (r *Report) printAfterwards(line lineFunc) {
	if r.IdleKbits > 0 {
		line("idle link", "%.2f kbit/s, all links and both directions", r.IdleKbits)
	}
	if r.RestartSeconds > 0 {
		line("restart of a store", "%.2f s, and its first lists by %.2f s", r.RestartSeconds, r.RestartListSeconds)
	}
	if r.TreatyRead != nil {
		line("new treaty", "%.2f s", r.TreatySeconds)
		line("reads meanwhile", "%v", r.TreatyRead)
	}
	if r.BurstPerSecond > 0 {
		line("batched writes", "%s a second", count(int64(r.BurstPerSecond)))
	}
}

func (l Latency) String() string {
	s := fmt.Sprintf("median %.1f ms, 99%% %.1f ms, slowest %.0f ms; %s calls", l.P50MS, l.P99MS, l.SlowestMS, count(l.Calls))
	if l.NotFound > 0 {
		s += fmt.Sprintf(", %s found nothing", count(l.NotFound))
	}
	if l.Errors > 0 {
		s += fmt.Sprintf(", %d failed (%s)", l.Errors, l.FirstError)
	}
	return s
}

func (w Widths) String() string {
	return fmt.Sprintf("median %.1f s, 99%% %.1f s, widest %.0f s, of %s", w.P50, w.P99, w.Widest, count(w.Count))
}

// count writes a number that is not negative, with its thousands apart.
func count(n int64) string {
	s := strconv.FormatInt(n, 10)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}
