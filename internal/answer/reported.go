package answer

import "time"

// A Snapshot names a feed.
type Snapshot struct {
	Boot   string `json:"boot"`
	Issuer string `json:"issuer" doc:"The start of the feed's bulletins, or self."`
}

// Snapshots says how new a snapshot of a feed was loaded in this network, before reports cited their lists.
type Snapshots struct {
	Feed time.Time `json:"feed,omitzero" doc:"By a source that is credible, or of the caller's class. For self, it is of the caller's authority."`
}
