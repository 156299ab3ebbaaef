package apitypes

import "time"

// A Poll is a watcher's word on its last try of a feed.
type Poll struct {
	Feed      string    `json:"feed"`
	Every     int64     `json:"every_seconds" doc:"The feed is late if no poll has worked for twice this, and ten seconds more."`
	Problem   string    `json:"problem,omitempty" doc:"Why it failed. Absent if it worked."`
	Published time.Time `json:"published,omitzero" doc:"The list's own time."`
	MaxAge    int64     `json:"max_age_seconds,omitempty" doc:"The feed is also late once that is so old."`
	HomeOnly  bool      `json:"home_only,omitempty"`
}

// A Feed is how a watched feed is doing.
type Feed struct {
	Poll
	Source string    `json:"source" doc:"Who watches it."`
	Loaded time.Time `json:"loaded,omitzero" doc:"When a poll last worked, by the network's time."`
	Late   string    `json:"late,omitempty" doc:"Why its facts may be out of date, as a sentence."`
}

// Feeds is all that are watched.
type Feeds struct {
	Feeds []Feed `json:"feeds"`
}

// A FeedName names a feed, whoever watches it.
type FeedName struct {
	Feed string `json:"feed"`
}
