package homeonly

import (
	"cmp"
	"fmt"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A source's all-clear must not pass for clear abroad when a store has kept that source's later warning at home.
// So the network gives a notice: a shareable doubt with no value. A doubt only adds caution, so whatever else has been
// reported, a notice hides nothing and opens nothing. It is in the network's own name, since the source did not word it.
//
// The notices about one all-clear are those of one witness, which withdraws them once a shareable report has replaced that all-clear.

// MayNeedNotice reports whether a record, if a store keeps it at home for what it cites, may leave an all-clear standing abroad.
func MayNeedNotice(r *record.Record) bool {
	return r.Value.Kind != record.Withdrawn && isClaim(r) && len(Citations(r, true)) > 0
}

// OwedFor returns the notices that a thing's all-clears lack for the warnings that are kept under an agreed id, and the withdrawals of such notices.
func (t *Thing) OwedFor(agreed *Thing, keptByAStore func(*record.Record) bool) (owed []record.Record) {
	for claimant, d := range agreed.dossiers {
		owed = append(owed, t.noticesOwed(t.dossiers[claimant].shared, d, keptByAStore)...)
	}
	return owed
}

// noticesOwed returns the notices that one claimant's all-clears lack, and then the withdrawals of those that have done their work.
// It takes the claimant's shareable claims on this thing, and its dossier under the id that may have kept warnings.
func (t *Thing) noticesOwed(shared []record.Record, d dossier, keptByAStore func(*record.Record) bool) (owed []record.Record) {
	kept := slices.DeleteFunc(slices.Clone(d.home), func(r record.Record) bool { return !MayNeedNotice(&r) || !keptByAStore(&r) })
	if len(kept) == 0 || len(shared) == 0 {
		return nil
	}
	var ends []record.Record
	there, here := t.inputs(kept, d.shared), t.inputs(kept, shared)
	for i, abroad := range t.inputs(shared, nil) {
		allClear := &shared[i]
		if abroad.Role == verdict.RoleCopy || !Reassures(allClear, t.policy) {
			continue
		}
		held, rule := t.notices[speaker{network: kept[0].Teller.Network, witness: allClear.ID().String()}], t.policy.Rule(allClear.Thing, allClear.Attribute)
		if !stands(abroad) {
			ends = append(ends, withdrawalsOf(held)...)
			continue
		}
		for k := range kept {
			said, shown := rule.Read(kept[k].Value), rule.Read(allClear.Value)
			if !mayBeLatest(there[k]) || !mayBeLatest(here[k]) || !said.Sense.Warns() && !rule.RestrictsMore(&said, &shown) {
				continue
			}
			if notice := pastWithdrawals(noticeOf(&kept[k], allClear), held); !t.ids[notice.ID()].shared {
				owed = append(owed, notice)
			}
		}
	}
	return append(owed, ends...)
}

func mayBeLatest(in verdict.Input) bool {
	return stands(in) || in.Flags&(verdict.ReadsLater|verdict.ArrivedLater) != 0
}

// noticeOf returns the notice on an all-clear for a kept warning. It has the warning's class and time, so it is fresh for as long.
// Its number is odd, and the next is that of its withdrawal.
func noticeOf(kept, allClear *record.Record) record.Record {
	by, witness := kept.Teller, allClear.ID().String()
	return record.Record{
		Thing: allClear.Thing, Attribute: allClear.Attribute, Value: record.Value{Kind: record.Withdrawn}, Confidence: record.Doubt,
		Teller: record.Intern(by.Network, record.NoticeSource, record.JoinBoot("1", witness), by.Authority, by.Level),
		Seq:    2*uint64(max(0, kept.Stamp.Latest)) + 1, Stamp: kept.Stamp, ObservedAt: record.NoReading,
		Extra: &record.Extra{Note: fmt.Sprintf("The source %q has said more of this since, in a report that stays in its network.", by.Source)},
	}
}

// pastWithdrawals returns a notice that none of its witness's records ends. An all-clear stands again if what had replaced it is recalled.
func pastWithdrawals(notice record.Record, held []record.Record) record.Record {
	for _, end := range slices.SortedFunc(slices.Values(held), func(a, b record.Record) int { return cmp.Compare(a.Seq, b.Seq) }) {
		if record.IsDoubt(end.Confidence) || end.Seq < notice.Seq {
			continue
		}
		if notice.Seq = end.Seq + 1; end.Stamp.Era == notice.Stamp.Era {
			notice.Stamp.Earliest, notice.Stamp.Latest = max(notice.Stamp.Earliest, end.Stamp.Earliest), max(notice.Stamp.Latest, end.Stamp.Latest)
		}
	}
	return notice
}

// withdrawalsOf returns what it takes to end the notices among one witness's records.
func withdrawalsOf(held []record.Record) (owed []record.Record) {
	var ends []record.Record
	for _, r := range slices.SortedFunc(slices.Values(held), func(a, b record.Record) int { return cmp.Compare(b.Seq, a.Seq) }) {
		outnumbers := func(end record.Record) bool {
			return end.Stamp.Era == r.Stamp.Era && end.Stamp.Earliest >= r.Stamp.Earliest
		}
		if !record.IsDoubt(r.Confidence) {
			ends = append(ends, r)
		} else if !slices.ContainsFunc(ends, outnumbers) {
			r.Seq, r.Confidence, r.Extra = r.Seq+1, 0, nil
			ends, owed = append(ends, r), append(owed, r)
		}
	}
	return owed
}
