package answer

import "example.org/entente/internal/model/record"

// Status sums up what a network holds. It leaves home-only observations out, so
// that two networks can compare it.
type Status struct {
	Observations   map[string]int64 `json:"observations" doc:"Distinct observations, by origin network."`
	HoldingsDigest string           `json:"holdings_digest" doc:"A digest of the stamped observations."`
	PictureDigest  string           `json:"picture_digest" doc:"A digest of the verdicts and their inputs, which is the same for the same holdings and policy. It has linked ids by their reports, and twins as if each were alone."`
	JointDigest    string           `json:"joint_digest,omitempty" doc:"A digest of every verdict as it is shown, with linked ids judged as one. It too is the same for the same holdings and policy. It is absent from a stale answer, and if reports arrived while linked ids or twins were being counted. Then facts and contested may be of a moment earlier."`
	Facts          int64            `json:"facts"`
	Contested      int64            `json:"contested" doc:"The facts in the queue, for any reason."`
	TwinsUnread    bool             `json:"twins_unread,omitempty" doc:"The answer is stale because the store is still reading names, so contested may lack facts that are queued only for a twin."`
	Freshness
}

// A Page is part of a list of facts, such as the contested queue.
type Page struct {
	Facts    []Summary `json:"facts"`
	Total    int64     `json:"total" doc:"How many facts the whole list has. A list by name is counted only for its first page."`
	Warnings []string  `json:"warnings,omitempty" doc:"On the first page, each part of the filter that no fact at all passes."`
	Next     string    `json:"next,omitempty" doc:"The cursor of the next page. Absent on the last."`
	Freshness
}

// Changes is the next stretch of the change feed.
type Changes struct {
	Facts    []Summary `json:"facts" doc:"The present state of facts that changed. A fact may be sent again unchanged."`
	Cursor   string    `json:"cursor" doc:"Where to resume, on any store of this network."`
	More     bool      `json:"more" doc:"More changes are waiting, so ask again at once."`
	Warnings []string  `json:"warnings,omitempty" doc:"In the first answer: each item of the filter that no fact passes, such as a misspelt kind."`
	Freshness
}

// Counts are numbers of things, by the status of the fact that stands for each.
type Counts struct {
	Settled   int64 `json:"settled"`
	Hearsay   int64 `json:"hearsay"`
	Unknown   int64 `json:"unknown"`
	Contested int64 `json:"contested"`
}

// A Cell is the things in one square of a tile.
type Cell struct {
	Position Point `json:"position" doc:"The mean position of the cell's things."`
	Counts
	Hazards int64 `json:"hazards" doc:"How many of them show a hazard, whatever its status."`
	Overdue int64 `json:"overdue" doc:"How many of them show a fact that is overdue, and is no hazard."`
	Partial int64 `json:"partial,omitempty" doc:"How many of the others show a fact that is partial, and is no hazard."`
}

// A Tile is what one square of the map shows: single things if it has few
// enough, or else cells.
type Tile struct {
	Things   []Summary `json:"things" doc:"For each thing, the fact most in need of attention."`
	Cells    []Cell    `json:"cells"`
	Wide     []Summary `json:"wide,omitempty" doc:"With shapes, beside cells: the 500 widest lines and areas that show a hazard or are queued. Each is also counted in one cell, which may lie far from the rest of it."`
	Total    int64     `json:"total" doc:"How many things the tile has."`
	Unplaced int64     `json:"unplaced,omitempty" doc:"How many more pass the filter, are not known to be safe, and have no place, so that they may be in any tile. GET /v1/facts lists them."`
	Freshness
}

// An Outcome is the status and value of a fact under some treaty.
type Outcome struct {
	Status  string       `json:"status"`
	Value   record.Value `json:"value"`
	Hazard  bool         `json:"hazard,omitempty"`
	Clear   bool         `json:"clear,omitempty"`
	Partial bool         `json:"partial,omitempty" doc:"Some member withholds its kind from this network."`
	Rule    string       `json:"rule"`
	Queued  bool         `json:"queued,omitempty" doc:"The fact is escalated."`
}

// Outcome returns the part of a summary that a treaty decides.
func (s *Summary) Outcome() Outcome {
	return Outcome{Status: s.Status, Value: s.Value, Hazard: s.Hazard, Clear: s.Clear, Partial: s.Partial, Rule: s.Rule, Queued: s.Rank > 0}
}

// A Difference is a fact whose status, value, danger or place in the queue a draft treaty would change.
type Difference struct {
	Key
	Now   Outcome `json:"now"`
	Draft Outcome `json:"draft"`
}

// A Preview says what a draft treaty would change.
type Preview struct {
	Examined       int64        `json:"examined" doc:"How many facts were judged under both treaties."`
	Changed        int64        `json:"changed" doc:"How many would change in status, value or danger, or would enter or leave the queue."`
	ValueChanged   int64        `json:"value_changed"`
	HazardChanged  int64        `json:"hazard_changed" doc:"How many would become a hazard, or cease to be one."`
	NewlyContested int64        `json:"newly_contested"`
	NewlySettled   int64        `json:"newly_settled"`
	Facts          []Difference `json:"facts"`
	Next           string       `json:"next,omitempty" doc:"The cursor of the next page. Absent on the last."`
	Freshness
}

// WarningHeader carries the warnings of an export, which must not be in the file.
const WarningHeader = "Entente-Warning"
