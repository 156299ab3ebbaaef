package verdict

import (
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// A Verdict is what a fact is taken to be, and why.
type Verdict struct {
	Status Status
	Rule   Rule
	// Rank is 0 unless the fact is escalated, and higher for more danger. Every
	// contested fact is escalated, and outranks every fact that is not contested.
	Rank uint16
	// Reasons say why the fact is escalated. There are some whenever Rank is above 0.
	Reasons Reasons
	// Hazard says that the treaty counts Value as a danger.
	Hazard  bool
	Concern Concern
	// Value is in the treaty's spelling. It is of kind record.Withdrawn, which is null in JSON, when Unknown.
	Value record.Value
	// Support and Opposition are the capped weights for and against the leading
	// value, which a contested or ruled fact need not show.
	Support, Opposition int64
	// Due is when the value needs a new report, or zero if it never does.
	Due timeline.Instant
	// Inputs[i] is the part that claims[i] played. It is valid until the Judge's next Decide.
	Inputs []Input
}

// KeepQueued gives a verdict the place in the queue that another has, but for ReasonWithheld.
func (v *Verdict) KeepQueued(other *Verdict) {
	reasons := other.Reasons &^ ReasonWithheld
	if reasons == 0 {
		return
	}
	if other.Status == Contested && v.Status != Contested {
		v.Status, v.Rule = other.Status, other.Rule
	}
	v.Reasons, v.Rank = v.Reasons|reasons, max(v.Rank, other.Rank)
	if v.Concern == SafeReading || v.Concern == AllClear {
		v.Concern = Unlisted
	}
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
	HazardHeld                  // contested: a credible warning is unanswered
	StrongDissent               // contested: lower classes disagree in force
	OpposingRulings             // contested
	Reopened                    // contested: there is contrary evidence that the ruling did not weigh
	Described                   // settled: the attribute is descriptive, and its texts differ
)

// String returns the rule as the API spells it.
func (r Rule) String() string {
	return [...]string{"no-evidence", "only-repeats", "unopposed", "margin", "ruled",
		"no-margin", "hazard-held", "strong-dissent", "opposing-rulings", "reopened", "described"}[r]
}

// Status returns the status of every verdict that the rule decides.
func (r Rule) Status() Status {
	switch r {
	case NoEvidence:
		return Unknown
	case OnlyRepeats:
		return Hearsay
	case Unopposed, Margin, Ruled, Described:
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
	Unanswered                     // it is not counted, yet can queue the fact until a ruling names it
	Borrowed                       // it was made under a related id, whose hazard the fact shows; Decide never gives it
)

// Names returns the flags as the API spells them.
func (f Flags) Names() []string {
	return namesOf(uint16(f), "twin", "renumbered", "reads-later", "arrived-later", "unanswered", "borrowed")
}

func namesOf(bits uint16, all ...string) (names []string) {
	for i, name := range all {
		if bits&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// Reasons are why a person should look at a fact.
type Reasons uint16

// The reasons.
const (
	ReasonContested         Reasons = 1 << iota
	ReasonPendingRuling             // a ruling that says otherwise waits for the other members
	ReasonUnmapped                  // an input's level has no class
	ReasonUnreadable                // an input is in a later format
	ReasonUnheard                   // a doubt, or a replaced report, says otherwise and may be the newest
	ReasonRepeatedHazard            // a warning or a limit was passed on, and its original has not arrived or says otherwise
	ReasonUnlistedIssuer            // a bulletin says otherwise, and the treaty does not list its issuer
	ReasonRevoked                   // a source that spoke on it has been revoked
	ReasonOverdrawn                 // a credible source of an overdrawn network spoke on it
	ReasonUnknownAge                // the value may be much older than a more cautious one that it outweighs, or its ruling may be over
	ReasonEarlierTreaty             // an earlier treaty would not have let it pass
	ReasonIncompleteSummary         // it rests on a summary that lacks something that could change it
	ReasonUnsureHazard              // a hazard has a confidence of 1, which may have been meant as certainty, or the value is a misfit
	ReasonWithheld                  // other networks have a less cautious value, for lack of home-only reports; Decide never gives it
	ReasonBorrowedWeight            // only an issuer's weight settles it, and no credible source has told that bulletin
	ReasonLapsed                    // an old claim has lapsed, and what had answered it no longer stands
)

// Names returns the reasons as the API spells them.
func (r Reasons) Names() []string {
	return namesOf(uint16(r), "contested", "pending-ruling", "unmapped", "unreadable", "unheard", "repeated-hazard",
		"unlisted-issuer", "revoked", "overdrawn", "unknown-age", "earlier-treaty", "incomplete-summary", "unsure-hazard", "withheld", "borrowed-weight", "lapsed")
}

// A Role is what became of a claim.
type Role uint8

// The roles.
const (
	undecided Role = iota

	RoleSuperseded // not an input: see Supersedes and Lapser
	RoleCopy       // not an input: another stamped copy stands for this observation

	RoleSupports   // counted, and agrees with the value shown
	RoleOpposes    // counted, and does not
	RoleSetAside   // a credible claim is provably later by more than the window
	RoleReplaced   // its witness has said something since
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
	RoleEnded        // a ruling whose stated end has provably passed
	RoleOverdrawn    // it is no hazard, and its network is overdrawn
	RoleAwaiting     // it is beside a row, and counts once a patch has come
	RoleDoubt        // it has no weight, and while it is fresh it queues a fact that disagrees
	RoleLapsed       // it stands for the old claims of its level that have its value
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
		"ruling", "pending", "reopened", "overruled", "unauthorised", "ended", "overdrawn", "awaiting", "doubt", "lapsed"}[r]
}
