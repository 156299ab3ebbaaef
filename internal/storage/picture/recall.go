package picture

import (
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// recalled is the transition of a row that may have shown a hazard which this picture never saw.
// Its count is the least, so only a follower who comes from another picture is told.
var recalled = transition{count: 1, value: SomeHazard.Value, rule: verdict.NoEvidence, marks: showsHazard}

// SomeHazard is the state of a fact that may have shown a follower a hazard, though it is not known which.
var SomeHazard = answer.State{Status: verdict.Unknown.String(), Value: goneRow.value, Hazard: true}

// Resends reports whether a follower is being sent the whole partition again, by a picture that did not count its earlier changes.
func (v View) Resends(after Mark) bool { return v.resume(after).Pass.Again }

// Counted reports whether this picture has seen every transition since a mark.
func (p *Partition) Counted(m Mark) bool {
	return m == Mark{} || m.Life == p.picture.life && m.Count >= p.remembers.Load()
}

// SamePolicy reports whether a mark was made under the policy of this read.
func (p *Partition) SamePolicy(m Mark) bool { return m.Aged.Policy == digestOf(p.edition()) }

// Recall notes that those of some facts which are grouped may have shown hazards. The keys are in order, and once each.
func (p *Partition) Recall(keys []answer.Key) error {
	return p.amending(p.Generation(), func(w *amender) error {
		var r row
		memos := w.from.memoCursors()
		for _, key := range keys {
			if c := unlessEmpty(w.old.Find(keyOf(key))); c != nil && !record.IsLink(key.Attribute) && storedMemoAt(memos.Find(memoKey(key.Thing))).judged {
				if r.read(c); r.transition.count == 0 {
					r.transition = recalled
					r.write(w.Writer)
					w.End(keyOf(key), c.Label)
				}
			}
		}
		return memos.Err()
	})
}

// EverHazard reports whether a value is a hazard under a policy's treaty, or was under an earlier one.
func EverHazard(policy *verdict.Policy, thing, attribute string, value record.Value) bool {
	under := func(t *treaty.Treaty) bool {
		return t != nil && t.Rule(record.KindOf(thing), attribute).Sense(value) == treaty.Hazard
	}
	return under(policy.Treaty) || slices.ContainsFunc(policy.Earlier, under)
}

// Hazards returns the attributes on which a member has a claim that is an EverHazard.
func (all *Members) Hazards(id string) (attributes []string) {
	for _, e := range all.byID[id].Facts {
		if slices.ContainsFunc(e.Claims, func(c run.Claim) bool { return EverHazard(all.policy, id, e.Key.Attribute, c.Value) }) {
			attributes = append(attributes, strings.Clone(e.Key.Attribute))
		}
	}
	return attributes
}
