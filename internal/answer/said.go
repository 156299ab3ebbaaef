package answer

import (
	"time"

	"entente/internal/record"
)

// Said is what one witness of the caller has said of a fact, first-hand.
type Said struct {
	Reports []LastReport `json:"reports" doc:"The highest-numbered of each boot, unless that is a withdrawal."`
}

// A LastReport is the last of its boot on a fact.
type LastReport struct {
	Boot     string       `json:"boot"`
	Seq      uint64       `json:"seq"`
	Value    record.Value `json:"value"`
	HomeOnly bool         `json:"home_only,omitzero"`
	Era      string       `json:"era" doc:"Compare earliest and latest only with times of this era."`
	Earliest *time.Time   `json:"earliest,omitempty"`
	Latest   *time.Time   `json:"latest,omitempty"`
}
