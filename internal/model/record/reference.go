package record

import (
	"encoding/json"
	"strings"
)

// A Reference is one item of a record's repeats or cites. It names an observation by
// who said it, or else is a Text, which may spell an observation's ID.
type Reference struct {
	Text                  string `json:"-"`
	ID                    ID     `json:"-"`
	Network, Source, Boot string
	Seq                   uint64
}

// Unnamed is the network, source and boot of an original that its repeater did not name.
const Unnamed = "?"

// References reads a repeats or cites: one reference or a list. Anything else,
// which only another network's store can have let in, gives none.
func References(raw json.RawMessage) (refs []Reference) {
	if texts, plain := AppendPlainTexts(make([]string, 0, 8), string(raw)); plain || len(raw) == 0 {
		for _, text := range texts {
			refs = append(refs, Reference{Text: text}.withID())
		}
		return refs
	}
	var list []json.RawMessage
	if json.Unmarshal(raw, &list) != nil {
		list = []json.RawMessage{raw}
	}
	for _, item := range list {
		var ref Reference
		if json.Unmarshal(item, &ref.Text) != nil && json.Unmarshal(item, &ref) != nil {
			continue
		}
		refs = append(refs, ref.withID())
	}
	return refs
}

func (r Reference) withID() Reference {
	if id := new(ID); len(r.Text) == 2*len(id) && id.UnmarshalText([]byte(r.Text)) == nil {
		r.ID = *id
	}
	return r
}

// AppendPlainTexts appends the members of a compact JSON list of texts that needed no escapes, and reports whether it was one.
// Each row of an import cites such a list, and the general decoder takes ten times as long.
func AppendPlainTexts(texts []string, list string) (_ []string, plain bool) {
	inner, opens := strings.CutPrefix(list, `["`)
	inner, closes := strings.CutSuffix(inner, `"]`)
	plain = opens && closes
	for i := 0; i < len(inner) && plain; i++ {
		plain = inner[i] >= ' ' && inner[i] <= '~' && inner[i] != '\\'
	}
	for more := plain; more && plain; {
		var text string
		text, inner, more = strings.Cut(inner, `","`)
		texts, plain = append(texts, text), !strings.Contains(text, `"`)
	}
	return texts, plain
}
