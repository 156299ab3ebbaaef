package table

import "github.com/tidwall/gjson"

// Find returns the value at a path in a JSON text, as a column of that name would have it.
func Find(text []byte, path string) Cell { return Column{}.cell(lookUp(gjson.ParseBytes(text), path)) }
