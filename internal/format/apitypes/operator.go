// Package apitypes holds the bodies of the public API's calls that its server and its Go client share,
// other than reports (package intake) and the answers to reads (package answer).
package apitypes

import (
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
)

// Accounts is what each other network uses of one store.
type Accounts struct {
	Store    string             `json:"store"`
	Accounts map[string]Account `json:"accounts" doc:"By origin, whoever relayed its records."`
}

// An Account is what one network uses, and its limits.
type Account struct {
	Used   Amount `json:"used"`
	Limits Amount `json:"limits"`
	Full   bool   `json:"full" doc:"A limit has been reached, so its imports wait."`
}

// An Amount is one side of an Account.
type Amount struct {
	Bytes      int64 `json:"bytes" doc:"Of its blocks on the store's disk."`
	Sources    int64 `json:"sources" doc:"Each boot of each source counts."`
	Eras       int64 `json:"eras"`
	Statements int64 `json:"statement_bytes" doc:"Of this network's statements about it."`
	Names      int64 `json:"name_bytes" doc:"Of the store's memory, for the names of its sources' boots."`
}

// Documents are signed governance documents: credentials, maps, treaties and the like.
type Documents struct {
	Documents [][]byte `json:"documents"`
}

// Published is the answer to Documents.
type Published struct {
	PolicyVersion string `json:"policy_version"`
}

// Stores is where a network's stores take calls.
type Stores struct {
	Network string   `json:"network"`
	URLs    []string `json:"urls"`
	Left    []string `json:"left,omitempty" doc:"The stores that have left the map, and whose keys are not retired yet. Ask them only for their audit logs."`
}

// Alarms is the alarms of all of a network's nodes, the pages first.
type Alarms struct {
	Alarms []alarm.Alarm `json:"alarms"`
}

// HeldBack is the home-only repeats and withdrawals that speak of no home-only report.
type HeldBack struct {
	Observations []answer.Observation `json:"observations" doc:"Each was kept at home by a store. One that was saved before release 0.3.0 may instead have been marked by its sender."`
}

// A Release names some held-back observations.
type Release struct {
	IDs []record.ID `json:"ids" doc:"In an answer, those that this call released. The rest are not held back, or no longer."`
}
