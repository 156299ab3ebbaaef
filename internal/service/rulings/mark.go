package rulings

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/service/query"
)

// A fact's digest changes when its records take a summary's place, even if they say nothing new. So the
// digest of a fact on a summary goes on with what a ruling needs to know that later: a hash of the inputs that
// the records will have too, and for each summarised network a time by which its reports had been made.
var markForm = regexp.MustCompile(`^([0-9a-f]{16})-([0-9a-f]{16})((?:-[0-9a-f]{9,24})+)$`)

// digestIn returns the digest with which a mark begins.
func digestIn(mark string) string {
	if parts := markForm.FindStringSubmatch(mark); parts != nil {
		return parts[1]
	}
	return mark
}

// madeBy has those times in Unix milliseconds, by the tagOf each network.
type madeBy map[string]int64

const tagSize = 8

func tagOf(network string) string { return fmt.Sprintf("%016x", xxh3.HashString(network))[:tagSize] }

// mostMarked bounds the inputs of a fact that gets a mark, since each read of it must then fetch them all.
const mostMarked = 1000

// Mark lengthens the digest of a verdict on a summary, unless no picture point vouches for its entries.
func (s *Service) Mark(ctx context.Context, v *answer.Verdict, fresh answer.Freshness) {
	if !v.FromSummary || v.InputCount > mostMarked {
		return
	}
	inputs := v.Inputs
	if len(inputs) < v.InputCount {
		whole, err := s.Reader.Fact(ctx, query.FactRequest{Thing: v.Thing, Attribute: v.Attribute, Limit: query.MaxLimit, Alone: true, Stale: fresh.Stale})
		if inputs = whole.Inputs; err != nil || whole.InputsDigest != v.InputsDigest || whole.NextOffset > 0 {
			return // a ruling on it is then refused once the records have come
		}
	}
	v.InputsDigest += markOf(inputs, fresh.Imports, s.isUrgent(v.Thing), s.grain())
}

func (s *Service) isUrgent(thing string) bool {
	return s.Store.Board.State().Treaty().Urgent(record.KindOf(thing))
}

func (s *Service) grain() time.Duration {
	return time.Duration(s.Store.Policy().GrainTicks()) * record.Tick
}

// markOf returns what follows the digest of a fact with these inputs, if anything can.
func markOf(inputs []answer.Input, imports map[string]answer.Import, urgent bool, grain time.Duration) string {
	made := madeBy{}
	for i := range inputs {
		if in, tag := &inputs[i], tagOf(inputs[i].Network); in.FromSummary && mayPress(in) {
			point := pointFor(imports[in.Network], in, urgent)
			if point == nil || in.Latest == nil {
				return ""
			}
			made[tag] = max(made[tag], min(in.Latest.UnixMilli(), point.UnixMilli()))
		} else if in.FromSummary {
			made[tag] = max(made[tag], 0)
		}
	}
	if len(made) == 0 {
		return ""
	}
	mark := "-" + made.hash(inputs, grain)
	for _, tag := range slices.Sorted(maps.Keys(made)) {
		mark += fmt.Sprintf("-%s%x", tag, made[tag])
	}
	return mark
}

// mayPress reports whether some decision would have to name an input.
func mayPress(in *answer.Input) bool {
	return stands(in) || isCounted(in) || slices.Contains(in.Flags, verdict.Unanswered.Names()[0])
}

// leftOut reports whether the hash passes over an input, as a summary may.
func (made madeBy) leftOut(in answer.Input) bool {
	_, summarised := made[tagOf(in.Network)]
	return summarised && !mayPress(&in)
}

// hash covers the sayings and the rounded times of the summarised networks' inputs, and the ids of the others'.
func (made madeBy) hash(inputs []answer.Input, grain time.Duration) string {
	var sum uint64
	for _, in := range inputs {
		if _, summarised := made[tagOf(in.Network)]; !summarised {
			sum += xxh3.Hash(in.ID[:])
		} else if mayPress(&in) {
			latest, _ := watermark.Parse(in.Latest, in.Era) // an era's name is a number
			grains := (latest.MS + grain.Milliseconds() - 1) / grain.Milliseconds()
			sum += xxh3.HashString(fmt.Sprintf("%#v %q %d", sayingOf(&in), in.Authority, grains))
		}
	}
	return fmt.Sprintf("%016x", sum)
}

// recall lets a decision that was made on a summary stand, if the present inputs have nothing that it did not show.
// Those that a summary leaves out stay unnamed.
func (f *dossier) recall(grain time.Duration) {
	parts, made := markForm.FindStringSubmatch(f.Seen), madeBy{}
	if !f.changed || parts == nil {
		return
	}
	for part := range strings.SplitSeq(parts[3][1:], "-") {
		made[part[:tagSize]], _ = strconv.ParseInt(part[tagSize:], 16, 64) // one that is too long is the greatest
	}
	// A restatement within an entry's grain has the same hash.
	restated := func(in answer.Input) bool {
		by, summarised := made[tagOf(in.Network)]
		return summarised && mayPress(&in) && (in.Latest == nil || in.Latest.UnixMilli() > by)
	}
	if made.hash(slices.Concat(f.own, f.others), grain) == parts[2] && !slices.ContainsFunc(f.others, restated) {
		f.changed, f.others = false, slices.DeleteFunc(f.others, made.leftOut)
	}
}
