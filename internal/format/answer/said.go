package answer

import (
	"time"

	"example.org/entente/internal/model/record"
)

// Said is what one witness of the caller has said of a fact, first-hand.
type Said struct {
	Reports []LastReport `json:"reports" doc:"The one that stands in each boot, if any does."`
}

// A LastReport is the one that stands in its boot, on a fact.
type LastReport struct {
	Boot     string       `json:"boot"`
	Seq      uint64       `json:"seq" doc:"The highest of its boot on this fact."`
	Value    record.Value `json:"value"`
	HomeOnly bool         `json:"home_only,omitzero"`
	Era      string       `json:"era" doc:"Compare earliest and latest only with times of this era."`
	Earliest *time.Time   `json:"earliest,omitempty"`
	Latest   *time.Time   `json:"latest,omitempty"`
}
