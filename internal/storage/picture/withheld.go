package picture

import (
	"crypto/sha256"
	"encoding/hex"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Other networks never hear a home-only report, and no store may speak for its source. So while they are left with a less
// cautious value, the fact is queued at home. An officer then shares a ruling, or acknowledges the difference.
//
// An acknowledgement is a home-only ruling that rules nothing, in record.AcknowledgementBoot. Its witness is a mark of the
// value abroad and of the claim that then led at home. It holds while both stand, so it cannot hide a later closure.

// A withholding is the value that a fact has abroad, and the mark that would acknowledge it.
type withholding struct {
	abroad record.Value
	mark   string
}

// withhold completes the verdict on a fact that has home-only claims, and whose leading input is a claim.
// It returns nil unless it has queued the fact.
func (b *workspace) withhold(policy *verdict.Policy, v *verdict.Verdict, lead int) *withholding {
	key, abroad := b.key(), b.valueAbroad(policy)
	if !policy.Withholds(key.Thing, key.Attribute, v.Value, abroad) {
		return nil
	}
	claims, rule := b.entry.Claims, policy.Rule(key.Thing, key.Attribute)
	acknowledged := map[string]bool{}
	for i := range claims {
		if c := &claims[i]; isAcknowledgement(c) && !v.Inputs[i].Role.IsInput() {
			acknowledged[c.Teller.WitnessName] = true
		}
	}
	for i := 0; i < len(claims) && len(acknowledged) > 0; i++ {
		role := v.Inputs[i].Role
		stands := i == lead || (role.Counted() || role == verdict.RoleRuling) && rule.Read(claims[i].Value).Value == v.Value
		if stands && acknowledged[markOf(&claims[i], abroad)] {
			return nil
		}
	}
	policy.Withhold(key.Thing, v)
	return &withholding{abroad, markOf(&claims[lead], abroad)}
}

func isAcknowledgement(c *run.Claim) bool {
	return c.HomeOnly && c.Lineage == verdict.Ruling && c.Teller.Boot == record.AcknowledgementBoot
}

// hideAcknowledgements takes them from the inputs, which would otherwise keep the fact home-only for good.
// One whose author no longer counts stays, and acknowledges nothing.
func (b *workspace) hideAcknowledgements(inputs []verdict.Input) (some bool) {
	for i := range b.entry.Claims {
		if isAcknowledgement(&b.entry.Claims[i]) && inputs[i].Role == verdict.RoleWithdrawal {
			inputs[i].Role, some = verdict.RoleSuperseded, true
		}
	}
	return some
}

// valueAbroad judges the fact without its home-only claims, and leaves the workspace as it is.
func (b *workspace) valueAbroad(policy *verdict.Policy) record.Value {
	if b.abroad != nil {
		return *b.abroad
	}
	list := &workspaces
	if b.things != nil {
		list = &poolingWorkspaces
	}
	other := takeFrom(list)
	defer list.GiveBack(other)
	other.clear(b.entry.Key, b.things)
	other.entry.Claims = append(other.entry.Claims, b.deciding()...)
	if other.keepShareable(); len(other.entry.Claims) == 0 {
		b.receded = b.receded || b.cold.mapped
		return record.Value{Kind: record.Withdrawn}
	}
	v := other.decide(policy.Abroad())
	b.receded = b.receded || !b.cold.borne(&other.judge, other.claims)
	return v.Value
}

// markOf is stored in acknowledgements. A change to it would have every one of them asked for again.
func markOf(c *run.Claim, abroad record.Value) string {
	t := c.Teller
	sum := sha256.Sum256(wire.MustMarshal([]any{
		t.Network, t.Source, []byte(t.JoinedBoot), c.Seq, c.Value.String(), c.Stamp.Era, c.Stamp.Earliest, c.Stamp.Latest, abroad.String(),
	}))
	return hex.EncodeToString(sum[:8])
}
