package answer

import (
	"time"

	"example.org/entente/internal/model/record"
)

// Known labels an answer from what the network held at an earlier time.
type Known struct {
	At         time.Time  `json:"at" doc:"The time that was asked for, on this network's timeline."`
	Checkpoint *time.Time `json:"checkpoint" doc:"The last time before that at which the network noted anything new in the partitions that were read. Null if they were empty."`
	Unsure     bool       `json:"unsure,omitempty" doc:"Something that bears on the answer arrived about then and is left out, or the network cannot tell just what it then held. No fact that it could bear on is clear."`
	Summary    bool       `json:"summary,omitempty" doc:"A partner's summary stood in for some of the records that this answer rests on."`
	OtherRule  bool       `json:"other_rule,omitempty" doc:"The network then ran a release with another verdict rule. This answer is by today's."`
}

// With returns the label of an answer that also rests on another. Either may be nil.
func (k *Known) With(other *Known) *Known {
	if k == nil {
		return other
	} else if other == nil {
		return k
	}
	both := Known{k.At, k.Checkpoint, k.Unsure || other.Unsure, k.Summary || other.Summary, k.OtherRule || other.OtherRule}
	if both.Checkpoint == nil || other.Checkpoint != nil && other.Checkpoint.After(*both.Checkpoint) {
		both.Checkpoint = other.Checkpoint
	}
	return &both
}

// A Merge is the time from when a partner's reports stopped coming until this network had caught up.
type Merge struct {
	ID      string     `json:"id"`
	Network string     `json:"network" doc:"The partner."`
	Began   time.Time  `json:"began" doc:"When its reports stopped coming, on this network's timeline."`
	Linked  time.Time  `json:"linked" doc:"When they first began to come again."`
	Ended   *time.Time `json:"ended" doc:"When all had come. Null while the merge goes on."`
	Records int64      `json:"records,omitempty" doc:"How many came. Absent while the merge goes on, or if only documents came."`
}

// Merges is a page of a network's merges.
type Merges struct {
	Merges []Merge `json:"merges" doc:"Newest first. Those that brought no record, and no document that bears on the facts, are left out."`
	Next   string  `json:"next,omitempty" doc:"The cursor of the next page. Absent on the last."`
	Freshness
}

// The ways in which a fact can change, from the most dangerous to miss.
const (
	ChangeCleared     = "cleared"      // a hazard became a settled all-clear or safe number, in no queue
	ChangeHazardEnded = "hazard-ended" // a hazard became anything else that is none
	ChangeHazardBegan = "hazard-began"
	ChangeValue       = "value"
	ChangeStatus      = "status" // only its status changed, or whether it is queued
	ChangeNew         = "new"    // nothing had been reported on it
	ChangeUnsure      = "unsure" // too much came about the time of the cut to say whether it changed
)

// ChangeKinds lists them in that order.
var ChangeKinds = [...]string{ChangeCleared, ChangeHazardEnded, ChangeHazardBegan, ChangeValue, ChangeStatus, ChangeNew, ChangeUnsure}

// A State is what a fact said at some time. It has no clear, which only a read of the present can give.
type State struct {
	Status string       `json:"status"`
	Value  record.Value `json:"value"`
	Hazard bool         `json:"hazard,omitempty"`
	Queued bool         `json:"queued,omitempty"`

	Network   string `json:"network,omitempty" doc:"The origin of the leading input."`
	Authority string `json:"authority,omitempty" doc:"The authority of the leading input."`
}

// Unreported is the State of a fact on which nothing has been reported.
var Unreported = State{Status: "unknown", Value: record.Value{Kind: record.Withdrawn}}

// State returns what the fact says.
func (s *Summary) State() State {
	return State{s.Status, s.Value, s.Hazard, s.Rank > 0, s.Network, s.Authority}
}

// A Change is what a merge did to one fact.
type Change struct {
	Key
	Change   string   `json:"change" doc:"cleared, hazard-ended, hazard-began, value, status, new or unsure."`
	Before   State    `json:"before" doc:"What the fact would have said at the merge's end, without what was imported."`
	After    State    `json:"after" doc:"What it said then."`
	SameAs   []string `json:"same_as,omitempty" doc:"The thing's other agreed ids, which had the same change."`
	Unsure   bool     `json:"unsure,omitempty" doc:"Some of what bears on it may have come just before the cut. The change is the gravest that it may have had."`
	HomeOnly bool     `json:"home_only,omitempty"`
	Position *Point   `json:"position,omitempty"`
}

// MergeChanges is a page of the facts that a merge changed.
type MergeChanges struct {
	Merge    Merge            `json:"merge"`
	Facts    []Change         `json:"facts" doc:"In the order of the kinds of change, and then by name."`
	Total    int64            `json:"total" doc:"How many facts the whole list has."`
	Counts   map[string]int64 `json:"counts" doc:"How many there are of each kind of change, whichever kinds were asked for."`
	Warnings []string         `json:"warnings,omitempty" doc:"On the first page: each item of the filter that no fact passes, such as a misspelt kind."`
	Next     string           `json:"next,omitempty" doc:"The cursor of the next page. Absent on the last."`
	Freshness
}
