package verdict

import "entente/internal/record"

// A Verdict is what a fact is taken to be, and why.
type Verdict struct {
	Status Status
	Rule   Rule
	// Rank is 0 unless the fact is escalated, and higher for more danger. Every
	// contested fact is escalated, and outranks every fact that is not contested.
	Rank uint16
	// Hazard says that the treaty counts Value as a danger.
	Hazard bool
	// Value is of kind record.Withdrawn, which is null in JSON, when Unknown.
	Value record.Value
	// Support and Opposition are the capped weights for and against the leading
	// value, which a contested or ruled fact need not show.
	Support, Opposition int64
	// Inputs[i] is the part that claims[i] played. It is valid until the Judge's next Decide.
	Inputs []Input
}

// A Status says how far a verdict's value can be relied on.
type Status uint8

// The statuses.
const (
	Unknown   Status = iota // nothing counts; there is no value
	Settled                 // the evidence or a ruling decides the value
	Contested               // the value is only the most cautious of several
	Hearsay                 // the value is only retold
)

// String returns the status as the API spells it.
func (s Status) String() string { return [...]string{"unknown", "settled", "contested", "hearsay"}[s] }

// A Rule names the part of the policy that decided a verdict.
type Rule uint8

// The rules.
const (
	NoEvidence      Rule = iota // unknown: no claim counts
	OnlyRepeats                 // hearsay
	Unopposed                   // settled: every counted claim agrees
	Margin                      // settled: the leader outweighs the rest by the margin
	Ruled                       // settled by a ruling
	NoMargin                    // contested: no value leads by the margin
	HazardHeld                  // contested: a credible hazard would have been outvoted
	StrongDissent               // contested: lower classes disagree in force
	OpposingRulings             // contested
	Reopened                    // contested: there is contrary evidence that the ruling did not weigh
)

// String returns the rule as the API spells it.
func (r Rule) String() string {
	return [...]string{"no-evidence", "only-repeats", "unopposed", "margin", "ruled",
		"no-margin", "hazard-held", "strong-dissent", "opposing-rulings", "reopened"}[r]
}

// Status returns the status of every verdict that the rule decides.
func (r Rule) Status() Status {
	switch r {
	case NoEvidence:
		return Unknown
	case OnlyRepeats:
		return Hearsay
	case Unopposed, Margin, Ruled:
		return Settled
	default:
		return Contested
	}
}

// NoClass is the Class of an input whose level the treaty does not map.
const NoClass = -1

// An Input is the part that one claim played in a verdict.
type Input struct {
	Weight int64 // before the cap; 0 unless the role is Supports or Opposes
	Role   Role
	Class  int8 // an index into the treaty's classes, or NoClass
	Flags  Flags
}

// Flags mark what is odd about an input.
type Flags uint8

// The flags.
const (
	Twin         Flags = 1 << iota // a different report has the same source, boot and sequence number
	Renumbered                     // it outlived a higher sequence number of its boot, by being provably later
	ReadsLater                     // a higher sequence number replaced it, though the device's clock says that it is the later
	ArrivedLater                   // a higher sequence number replaced it, though it came last and nothing shows it to be older
)

// Names returns the flags as the API spells them.
func (f Flags) Names() []string {
	var names []string
	for i, name := range [...]string{"twin", "renumbered", "reads-later", "arrived-later"} {
		if f&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// A Role is what became of a claim.
type Role uint8

// The roles.
const (
	undecided Role = iota

	RoleSuperseded // not an input: see Supersedes
	RoleCopy       // not an input: another stamped copy stands for this observation

	RoleSupports   // counted, and agrees with the value shown
	RoleOpposes    // counted, and does not
	RoleSetAside   // a credible claim is provably later by more than the window
	RoleReplaced   // its source or issuer has said something since
	RoleWithdrawal // takes back its source's claim
	RoleRepeat     // retells another observation
	RoleRetelling  // retells a bulletin that an earlier telling stands for
	RoleRevoked    // its source is revoked
	RoleUnmapped   // the treaty does not map its network or level
	RoleUnreadable

	RoleRuling       // a ruling that is in force, or opposed by another
	RolePending      // a ruling that waits for the other networks to rule alike
	RoleReopened     // a ruling that did not weigh some contrary evidence
	RoleOverruled    // a ruling that a later one weighed
	RoleUnauthorised // a ruling by someone whom the treaty does not empower
)

// IsInput reports whether a claim with this role belongs in the fact's list of
// inputs. Lists and digests leave the others out, since a store need not keep them.
func (r Role) IsInput() bool { return r > RoleCopy }

// Counted reports whether a claim with this role was weighed.
func (r Role) Counted() bool { return r == RoleSupports || r == RoleOpposes }

// String returns the role as the API spells it.
func (r Role) String() string {
	return [...]string{"undecided", "superseded", "copy", "supports", "opposes", "set-aside", "replaced",
		"withdrawal", "repeat", "retelling", "revoked", "unmapped", "unreadable",
		"ruling", "pending", "reopened", "overruled", "unauthorised"}[r]
}
