package apitypes

// What can be done with entries of the queue.
const (
	ActionTake    = "take"
	ActionPutOff  = "put-off"
	ActionRelease = "release"
)

// An Assign takes entries of the queue, puts them off, or ends either. It changes no fact, and stays in the network.
type Assign struct {
	Action  string        `json:"action" enum:"take,put-off,release"`
	Entries []AssignEntry `json:"entries" doc:"At most 1,000."`
	Seconds int64         `json:"for_seconds,omitzero" doc:"How long it lasts: an hour by default, and a week at most."`
	Note    string        `json:"note,omitzero" doc:"For colleagues. At most 200 bytes."`
	Force   bool          `json:"force,omitzero" doc:"Act even on entries that a colleague has taken."`
}

// An AssignEntry names an entry of the queue.
type AssignEntry struct {
	Thing     string `json:"thing"`
	Attribute string `json:"attribute"`
	Mark      string `json:"mark,omitzero" doc:"The entry's mark as it was shown, to put it off. It comes back at once if that changes."`
}

// Assigned is the answer to an Assign.
type Assigned struct {
	TakenBy []string `json:"taken_by" doc:"For each entry in order: empty if it was done, and otherwise the colleague who has taken it."`
}

// AreaNames names some of a network's areas.
type AreaNames struct {
	Names []string `json:"names"`
}
