package check

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// mayHaveCopy reports whether the copies of retries could list a claim as an input that
// has no weight, or drop it, or change its flag. In one era that takes a claim with no
// earliest under a higher number, since its arrival, which each copy has anew, decides.
func (m *Model) mayHaveCopy(c *claim) bool {
	if m.ManyEras {
		return c.role == "superseded" || c.role == "replaced" || c.role == "retelling"
	}
	return c.outnumbered && !c.bounded()
}

// isExplainedByCopies reports whether an answer is just what the model gives once it knows which reports came again. An export shows
// such a report's first copy, and an input its last. It may have been said anew, and so can take a margin away, or weigh otherwise.
// That excuses a contest or other weights, and never another settled value than the model's without.
func (m *Model) isExplainedByCopies(held []Held, without Verdict, got *answer.Verdict) bool {
	if got.Rule != "no-margin" && (got.Status != without.Status || got.Value != without.Value) {
		return false
	}
	held = slices.Clone(held)
	for i := range held {
		h := &held[i]
		if r := m.ruleFor(h.Thing, h.Attribute); !r.graded() || r.AllClear(h.Value) {
			continue // only a warning or a restriction is timed by its last copy
		}
		_, latest := h.Stamp.Labels()
		if k := slices.IndexFunc(got.Inputs, func(in answer.Input) bool {
			return nameOf(&in) == (&claim{Held: h}).name() && latest != nil && in.Latest != nil && (in.Era != h.Stamp.Era.Name() || in.Latest.After(*latest))
		}); k >= 0 {
			h.Stamp, h.cameAgain = m.fromFirstToLast(h, &got.Inputs[k]), true
		}
	}
	return m.Decide(held).differs(got) == ""
}

// fromFirstToLast returns the stamp that step 2 gives a report that came again.
func (m *Model) fromFirstToLast(first *Held, last *answer.Input) record.Stamp {
	number, _ := strconv.ParseUint(last.Era, 10, 64) // a wrong one explains nothing
	era := record.Era(number)
	s := record.Stamp{Era: era, Latest: int32(last.Latest.Sub(era.Label(0)) / record.Tick)}
	ms, related := m.Order.Floor(Era{first.Network, first.Stamp.Era}, int64(first.Stamp.Earliest)*tickMS, Era{first.Network, era})
	if !related || !first.Stamp.Bounded() {
		return s.Unbound(record.UnknownWait)
	}
	s.Earliest = int32(math.Floor(float64(ms) / float64(tickMS)))
	return s
}

// A name is an input's identity, and a line all that is compared of it.
type (
	name struct {
		Network, Authority, Level, Source, Boot string
		Seq                                     uint64
	}
	line struct {
		name
		Role    string
		Weight  int64
		Doubted bool
	}
)

func (c *claim) name() name { return name{c.Network, c.Authority, c.Level, c.Source, c.Boot, c.Seq} }

func nameOf(in *answer.Input) name {
	return name{in.Network, in.Authority, in.Level, in.Source, in.Boot, in.Seq}
}

func (v Verdict) allowsRank(rank int) bool {
	return rank == v.Rank || v.rankInDoubt && (rank > 0 || !v.mustEscalate)
}

// differs says how a network's answer, with its first page of inputs, departs
// from the model's verdict, or returns "".
func (v Verdict) differs(got *answer.Verdict) string {
	lines, spare, revoked, sure := map[line]int{}, map[name]int{}, map[name]bool{}, 0
	for _, c := range v.unsure {
		spare[c.name()]++
		revoked[c.name()] = c.Revoked
	}
	for _, c := range v.inputs {
		if spare[c.name()] == 0 || c.role != "replaced" && c.role != "retelling" {
			lines[line{c.name(), c.role, c.weight, c.flag != "" || c.outrun && c.role != "replaced" && !withdrawn(c)}]++
			sure++
		}
	}
	if got.Status != v.Status || got.Rule != v.Rule || got.Value != v.Value || got.InputCount < sure || got.InputCount > sure+len(v.unsure) {
		return fmt.Sprintf("is %s %v by %s with %d inputs; the model says %s %v by %s with %d to %d",
			got.Status, got.Value, got.Rule, got.InputCount, v.Status, v.Value, v.Rule, sure, sure+len(v.unsure))
	}
	if !v.allowsRank(got.Rank) {
		return fmt.Sprintf("has rank %d; the model says %d", got.Rank, v.Rank)
	}
	for _, in := range got.Inputs {
		l := line{nameOf(&in), in.Role, in.Weight,
			slices.Contains(in.Flags, "reads-later") || slices.Contains(in.Flags, "arrived-later")}
		switch {
		case lines[l] > 0:
			lines[l]--
			sure--
		case spare[l.name] > 0 && l.Weight == 0 && (l.Role == "replaced" && !revoked[l.name] || l.Role == "revoked" && revoked[l.name] ||
			l.Role == "retelling" && in.Bulletin != ""):
			spare[l.name]--
		default:
			return fmt.Sprint("has an input that the model lacks: ", l)
		}
	}
	if unlisted := got.InputCount - len(got.Inputs); sure > unlisted {
		return fmt.Sprintf("leaves out %d of the model's inputs", sure-unlisted)
	}
	return ""
}
