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

// A Load is a list of an outside feed that is being imported.
type Load struct {
	Feed     string    `json:"feed"`
	Issuer   string    `json:"issuer" doc:"The start of the feed's bulletins."`
	After    time.Time `json:"after,omitzero" doc:"The edition of the newest list that the feed shows and that is no newer."`
	From     time.Time `json:"from" doc:"Its own edition."`
	To       time.Time `json:"to" doc:"The latest that it can be."`
	Whole    bool      `json:"whole,omitempty" doc:"It also speaks for the things that it lacks."`
	Newest   bool      `json:"newest,omitempty" doc:"The feed shows no list that may be newer."`
	HomeOnly bool      `json:"home_only,omitempty" doc:"It stays in this network, and no partner is to learn of it."`
}

// LoadNoted answers a Load.
type LoadNoted struct {
	Refused string `json:"refused,omitempty" doc:"Why a partner that is out of reach will not be told of it."`
	Apart   bool   `json:"apart,omitempty" doc:"Some partner is out of reach."`
}
