package intake

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/model/geometry"
)

// checkLocation takes a geometry that is empty or has no fix, since the report
// matters more than its place. It is saved as it was sent, and places nothing.
func checkLocation(v jsontext.Value) error {
	for d := jsontext.NewDecoder(bytes.NewBuffer(v)); d.PeekKind() != 0; {
		if _, err := d.ReadToken(); err != nil || d.StackDepth() > MaxDepth {
			return bad("location", "is nested more than %d deep", MaxDepth)
		}
	}
	if _, err := geometry.Parse(string(v)); err != nil {
		return bad("location", "%v", err)
	}
	return nil
}
