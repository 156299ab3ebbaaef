package intake

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/model/record"
)

// An id covers a location and cites as bytes, so each JSON value has to have one
// spelling. It is that of RFC 8785, but that whole numbers are kept exactly, and
// that these names come first, as nearly everyone writes them.
var leadingNames = []string{"type", "network", "source", "boot", "seq"}

// canonical respells valid, compact JSON.
func canonical(compact string) string {
	v := jsontext.Value(compact)
	if err := v.Format(jsontext.CanonicalizeRawFloats(true), jsontext.PreserveRawStrings(false)); err != nil {
		return compact
	}
	return string(appendOrdered(nil, v))
}

func appendOrdered(dst []byte, v jsontext.Value) []byte {
	var items []jsontext.Value
	var members map[string]jsontext.Value
	switch {
	case v.Kind() == '[' && bytes.IndexByte(v, '{') >= 0 && json.Unmarshal(v, &items) == nil:
		dst = append(dst, '[')
		for _, item := range items {
			dst = append(appendOrdered(dst, item), ',')
		}
		return append(bytes.TrimSuffix(dst, []byte(",")), ']')
	case v.Kind() == '{' && json.Unmarshal(v, &members) == nil:
		dst = append(dst, '{')
		for _, name := range slices.SortedFunc(maps.Keys(members), compareNames) {
			dst, _ = jsontext.AppendQuote(dst, name) // it came from valid JSON
			dst = append(appendOrdered(append(dst, ':'), members[name]), ',')
		}
		return append(bytes.TrimSuffix(dst, []byte(",")), '}')
	}
	return append(dst, v...)
}

func compareNames(a, b string) int {
	// A name that does not lead has the place -1, which is the last of the unsigned numbers.
	return cmp.Or(cmp.Compare(uint(slices.Index(leadingNames, a)), uint(slices.Index(leadingNames, b))), strings.Compare(a, b))
}

// Verbatim takes the observation's Record, and returns the one that release 0.1.0 made of
// it, if that differs. A network that holds that one must save it again, not its twin.
func (o *Observation) Verbatim(r *record.Record) (verbatim record.Record, differs bool) {
	if o.spelt == nil {
		return verbatim, false
	}
	verbatim = *r
	verbatim.Extra = o.spelt
	return verbatim, true
}

// Relisted returns a record that has one citation with that in its other form: bare for a list of one, and the reverse.
// Each is saved as it was sent, so a network that holds the other must save that again.
func Relisted(r *record.Record) (other record.Record, has bool) {
	told := r.AsTold()
	if told.Extra == nil || told.Extra.Cites == "" || told.Extra.Until() != 0 {
		return other, false
	}
	e := *told.Extra
	var items []jsontext.Value
	switch {
	case e.Cites[0] != '[':
		e.Cites = "[" + e.Cites + "]"
	case json.Unmarshal([]byte(e.Cites), &items) == nil && len(items) == 1:
		e.Cites = string(items[0])
	default:
		return other, false
	}
	other = *told
	if other.Extra = &e; told != r {
		other.Backdate(true)
	}
	return other, true
}
