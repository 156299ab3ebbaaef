package apitypes

import "time"

// A Gap is a time of unknown length, in which all of a network's stores were down.
type Gap struct {
	Era  string    `json:"era" doc:"The era that began after it, which names it."`
	From time.Time `json:"from" doc:"By the stores' wall clocks, as is to."`
	To   time.Time `json:"to"`
}

// Gaps lists them, newest first.
type Gaps struct {
	Gaps []Gap `json:"gaps"`
}

// A GapBound is an operator's word for how long a gap lasted.
type GapBound struct {
	Era     string `json:"era"`
	Seconds int64  `json:"at_most_seconds" minimum:"1" maximum:"31622400" doc:"No less than the wall clocks show. It cannot be taken back."`
}
