package apitypes

import "example.org/entente/internal/model/record"

// An Acknowledgement accepts that other networks show a less cautious value of a fact, since they are not told of its home-only
// reports. It ends the reason "withheld" while the report behind the value at home, and the value abroad, stay as they are.
type Acknowledgement struct {
	Thing     string `json:"thing"`
	Attribute string `json:"attribute"`
	Seen      string `json:"seen" doc:"The inputs_digest of the fact as the caller read it."`
	Reason    string `json:"reason" doc:"Why no ruling is shared. It stays in this network."`
}

// A Decision asks for a ruling on a fact, or takes back the caller's rulings on it.
//
// A ruling overrules only what its author saw, which Weighed or Seen must say.
// With neither, a store saves it only if it errs toward caution, and undoes nothing of its author's.
type Decision struct {
	Thing     string        `json:"thing"`
	Attribute string        `json:"attribute"`
	Value     *record.Value `json:"value,omitzero" doc:"What the fact is ruled to be. Required unless withdrawn."`
	Withdrawn bool          `json:"withdrawn,omitzero" doc:"Takes back the caller's rulings on this fact."`
	Reason    string        `json:"reason"`
	Weighed   []record.ID   `json:"weighed,omitzero" doc:"The inputs that the caller looked at, with the caller's own last ruling or withdrawal. Any other that disagrees reopens the fact."`
	Seen      string        `json:"seen,omitzero" doc:"In place of weighed: the inputs_digest of the fact as the caller read it. The ruling is refused if the inputs have changed."`
	Lasts     int64         `json:"lasts_seconds,omitzero" doc:"The ruling ends this long after it is made, once a later report shows that time to have passed. The default is no end."`

	RequestID string `json:"request_id,omitzero" doc:"Any text that the caller makes up for this decision, and sends with every try of it. A later try is then answered as the first was, and changes nothing."`

	HomeOnly      *bool `json:"home_only,omitzero" doc:"True keeps the ruling in this network. False sends its value and reason abroad, though the fact has home-only reports. The default sends only what cannot give those away."`
	AllowUnlisted bool  `json:"allow_unlisted,omitzero" doc:"The value is meant, though the treaty does not list it."`
	DryRun        bool  `json:"dry_run,omitzero" doc:"Save nothing, and answer with what the fact would be. It needs an officer's token."`
}

// How much of a ruling reaches other networks.
const (
	SharesAll     = "all"
	SharesValue   = "value" // and not its reason, nor any sign of the fact's home-only reports
	SharesNothing = "nothing"
)

// Ruled is the answer to a Decision. A source's token may not read, so it gets no
// sentence, no value but that of its own ruling once it settles the fact, and no verdict for a withdrawal or beside another's home-only report.
type Ruled struct {
	ID       record.ID    `json:"id" doc:"The ruling, as an observation."`
	Status   string       `json:"status,omitempty" doc:"The fact's status with the ruling counted."`
	Value    record.Value `json:"value,omitzero"`
	Hazard   bool         `json:"hazard,omitempty"`
	Unlisted bool         `json:"unlisted,omitempty"`
	Clear    bool         `json:"clear,omitempty"`
	Partial  bool         `json:"partial,omitempty" doc:"Some member withholds its kind from this network."`
	Queued   bool         `json:"queued,omitempty" doc:"The fact still needs a decision."`
	Rule     string       `json:"rule,omitempty"`
	Sentence string       `json:"sentence,omitempty" doc:"What the fact now is and why, in plain words."`
	Shares   string       `json:"shares" enum:"all,value,nothing" doc:"What other networks learn: all of the ruling, its value without its reason, or nothing."`
	NotTold  []string     `json:"not_told,omitempty" doc:"The members from which a sharing rule keeps the ruling, whatever shares says."`
	Warning  string       `json:"warning,omitempty" doc:"Why the ruling may not hold. Show it to the author."`
}
