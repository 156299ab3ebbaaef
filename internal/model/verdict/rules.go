package verdict

import "example.org/entente/internal/base/version"

// RuleAt returns the version of the rule that a network uses at a cluster version. For one that this
// program does not serve, it is the nearest that it has.
func RuleAt(_ int) int { return RuleVersion }

// Next returns the policy as it will be once its network has raised its cluster version, or nil if the rule stays the same.
func (p *Policy) Next() *Policy {
	if p.RuleVersion >= RuleVersion {
		return nil
	}
	b := p.Basis
	b.RuleVersion, b.Version = RuleVersion, ""
	return NewPolicy(b)
}

// HasRule reports whether this program can judge by a version of the rule.
func HasRule(rule int) bool { return rule == RuleAt(version.Oldest) || rule == RuleVersion }
