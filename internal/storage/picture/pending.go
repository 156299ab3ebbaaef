package picture

import (
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// pending returns the ruling on the fact in hand that awaits other networks, or nil.
func (b *workspace) pending(policy *verdict.Policy, f *finding) *answer.Pending {
	const searched = 1000 // inputs; only those that count come before it
	if !verdict.RanksRulings(int(f.Rank)) {
		return nil
	}
	m := policy.Treaty.Mandate(record.KindOf(b.entry.Key.Thing))
	if m == nil || !m.Together {
		return nil
	}
	return answer.PendingAmong(b.present(policy, f, Span{Limit: searched}).Inputs, m.By)
}

// Pending returns the ruling on the row's fact that awaits other networks, under any of its ids, or nil.
func (r Row) Pending() *answer.Pending {
	if r.view.memoOf(r.key.Thing).isPooled() {
		return r.memo().Pending
	}
	b, policy := takeWorkspace(), r.view.edition.policy
	defer workspaces.GiveBack(b)
	found, err := r.view.read.entry(&b.entry, r.key)
	if r.view.read.note(err); !found || len(b.entry.Claims) == 0 {
		return nil
	}
	return b.pending(policy, new(b.weigh(policy)))
}
