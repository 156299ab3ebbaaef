package answer

import "time"

// Links is one store's view of the other networks. It is there even when no majority is.
type Links struct {
	Store    string             `json:"store"`
	Now      *time.Time         `json:"now" doc:"This network's timeline has reached at least this. Null while the store has no time."`
	Era      string             `json:"era,omitempty" doc:"The era of now."`
	Partners map[string]Partner `json:"partners"`
}

// A Partner is another network, as one store sees it.
type Partner struct {
	Import
	Now           *time.Time `json:"now" doc:"That network's timeline has reached at least this, as the crossings prove, in the era of as_of, or failing that of picture_as_of. Subtract as_of from it for the age of its data. Null when that age is unknown: before any crossing or import, or when the stores have restarted together since the last crossing."`
	LeastAge      *float64   `json:"age_at_least_seconds" doc:"Its data is provably this old. While now is null, it may be older by any amount."`
	Backlog       int64      `json:"backlog" doc:"Records that it has offered this store, and that are still to fetch."`
	UrgentBacklog int64      `json:"urgent_backlog" doc:"The part of backlog that is about urgent things."`

	LinkedAt *time.Time `json:"linked_at" doc:"When the link last came up, in the era of as_of. An answer whose import point is earlier may lack what was saved during the cut. Null while there is no link, or now is null."`
	Merging  bool       `json:"merging" doc:"The link is up, and reports are still to come: as_of is before linked_at, or over ten seconds later than it was due. The backlog can be 0 meanwhile, since it counts only what has been offered to this store so far."`
	Stalled  string     `json:"stalled,omitempty" doc:"Why nothing comes while merging is true: home if this network's stores lack a majority, partner if that network has sent nothing for over ten seconds, or backlog if what it has offered does not move. Absent while reports come."`
	ToCome   *int64     `json:"to_come" doc:"Records that it has offered, and that the whole network has yet to fetch. Null while there is no link, or the stores cannot be asked."`
	ETA      *float64   `json:"eta_seconds" doc:"The time that the merge still needs, at the rate of the last ten seconds. It is 0 when there is nothing to merge, and null while there is no link or nothing comes."`
	Unheard  bool       `json:"unheard,omitempty" doc:"This network has paused another member, and cannot confirm that this one has heard. It may go on relaying reports to the paused one."`
	Stalls   []string   `json:"stalls" doc:"Where and why the backlog stands still, at this store and its peers, and why any link cannot be used. Empty when all is well."`
}

// The reasons for which a Partner is stalled.
const (
	StalledHome    = "home"
	StalledPartner = "partner"
	StalledBacklog = "backlog"
)
