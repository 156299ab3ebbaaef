package apitypes

import "example.org/entente/internal/model/record"

// Choices are what the treaty lets a person choose or type for an attribute. One with no values that is no number is free text.
type Choices struct {
	Attribute string        `json:"attribute"`
	Kinds     []string      `json:"kinds,omitempty" doc:"The kinds of thing that these are for. None means all others."`
	Values    []Choice      `json:"values,omitempty" doc:"From the most cautious."`
	Number    bool          `json:"number,omitempty" doc:"The value is a number."`
	Unit      string        `json:"unit,omitempty"`
	Min       *record.Value `json:"min,omitempty"`
	Max       *record.Value `json:"max,omitempty"`
}

// A Choice is one value that the treaty lists.
type Choice struct {
	Value record.Value `json:"value"`
	Sense string       `json:"sense" enum:"hazard,clear,other" doc:"Only the all-clear is clear: a restriction is other."`
}
