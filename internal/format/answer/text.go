package answer

import "example.org/entente/internal/model/record"

// A Text is one network's own value for a descriptive attribute, such as its name for a bridge.
type Text struct {
	Network string       `json:"network"`
	Value   record.Value `json:"value"`
}
