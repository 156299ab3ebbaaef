package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/tool/terminal"
)

func headline(value, status, rule string) string {
	return fmt.Sprintf("%s (%s; rule: %s)", cmp.Or(value, "no value"), strings.ToUpper(status), rule)
}

// printVerdict prints a fact with the first page of its inputs, and after them any
// reports that are no longer inputs. All times are on one timeline, the first input's.
func printVerdict(t terminal.Table, v *answer.Verdict, past ...answer.Input) {
	value := ""
	if answer.ValueOf(v.Value) != nil {
		value = v.Value.String()
	}
	t.Row(fmt.Sprintf("%s %s: %s%s%s%s", v.Thing, v.Attribute, headline(value, v.Status, v.Rule), marked(v.Hazard, ", a HAZARD"), marked(v.Rank > 0, ", QUEUED"), marked(v.Overdue, ", OVERDUE")+marked(v.Partial, ", PARTIAL")))
	t.Row("  " + v.Sentence)
	if v.Status == verdict.Contested.String() && len(v.Reasons) > 1 {
		for _, reason := range v.Reasons[1:] { // the sentence gives the first
			t.Row("  Also: " + answer.Words.Reasons[reason] + ".")
		}
	}
	if v.Withheld != nil {
		t.Row(fmt.Sprintf("  OTHER NETWORKS SHOW %.40s. Tell them with 'entente rule --share', or accept that with 'entente acknowledge'.", v.Withheld.Abroad))
	}
	if len(v.SameAs) > 0 {
		t.Row("  Also known as " + strings.Join(v.SameAs, ", ") + ".")
	}
	if len(v.Inputs) > 0 {
		printInputs(t, slices.Concat(v.Inputs, past))
	}
	for i, in := range v.Inputs {
		if slices.Contains(v.SameAs, in.Thing) {
			t.Row(fmt.Sprintf("  #%d was reported as %s", i+1, in.Thing))
		}
	}
	if more := v.InputCount - len(v.Inputs); more > 0 {
		t.Row(fmt.Sprintf("  and %d more inputs; raise --inputs to see them", more))
	}
}

func marked(is bool, mark string) string {
	if is {
		return mark
	}
	return ""
}

func printInputs(t terminal.Table, inputs []answer.Input) {
	t.Row("", "#", "VALUE", "ROLE", "WEIGHT", "NETWORK", "AUTHORITY", "SOURCE", "LEVEL", "CLASS", "MADE ("+inputs[0].Network+"'s time)", "PROVABLY AFTER")
	order, meanings := provenOrder(inputs), map[string]string{}
	for i, in := range inputs {
		role := slices.Concat([]string{in.Role}, in.Flags)
		if in.HomeOnly {
			role = append(role, "home-only")
		}
		if in.Ruling != nil && in.Ruling.Lasts > 0 {
			role = append(role, fmt.Sprint("for ", time.Duration(in.Ruling.Lasts)*time.Second))
		}
		class := cmp.Or(in.Class, "unmapped")
		if in.Role == verdict.RoleSuperseded.String() {
			class = "-"
		}
		t.Row("", i+1, saidText(&in), strings.Join(role, ", "), in.Weight, in.Network, in.Authority, in.Source+marked(in.Witness != "", ", witness "+in.Witness),
			in.Level, class, intervalText(made(&in)), order[i])
		if in.Role != verdict.RoleSupports.String() && in.Role != verdict.RoleOpposes.String() {
			meanings[in.Role] = answer.Words.Roles[in.Role]
		}
		for _, flag := range in.Flags {
			meanings[flag] = answer.Words.Flags[flag]
		}
	}
	for _, name := range slices.Sorted(maps.Keys(meanings)) {
		t.Row("  " + name + ": " + meanings[name])
	}
}

func saidText(in *answer.Input) string {
	if in.Value == nil {
		return "-"
	}
	return fmt.Sprintf("%.40s%s", in.Value, marked(in.Hazard, " (hazard)"))
}

// made returns when an input was made, on the timeline of its fact's first.
func made(in *answer.Input) answer.Interval {
	if in.Aligned != nil {
		return *in.Aligned
	}
	return answer.Interval{Earliest: in.Earliest, Latest: in.Latest}
}

// provenOrder names, for each input, the last of the others that provably came before it.
func provenOrder(inputs []answer.Input) []string {
	type end struct {
		at     time.Time
		number int
	}
	var ends []end
	for i := range inputs {
		if latest := made(&inputs[i]).Latest; latest != nil {
			ends = append(ends, end{*latest, i + 1})
		}
	}
	slices.SortStableFunc(ends, func(a, b end) int { return a.at.Compare(b.at) })
	order := slices.Repeat([]string{"-"}, len(inputs))
	for i := range inputs {
		span := made(&inputs[i])
		if span.Earliest == nil {
			continue
		}
		if n, _ := slices.BinarySearchFunc(ends, *span.Earliest, func(e end, at time.Time) int { return e.at.Compare(at) }); n > 0 {
			order[i] = fmt.Sprintf("#%d, by at least %v", ends[n-1].number, span.Earliest.Sub(ends[n-1].at).Truncate(time.Second))
		}
	}
	return order
}

const timeLayout = "2006-01-02 15:04:05Z"

func intervalText(span answer.Interval) string {
	switch earliest, latest := span.Earliest, span.Latest; {
	case latest == nil && earliest == nil:
		return "unknown"
	case latest == nil:
		return "after " + earliest.UTC().Format(timeLayout)
	case earliest == nil:
		return "before " + latest.UTC().Format(timeLayout) + ", by how long is unknown"
	default:
		half := latest.Sub(*earliest) / 2
		return fmt.Sprintf("%s ±%v", earliest.Add(half).UTC().Format(timeLayout), (half + time.Second).Truncate(time.Second))
	}
}
