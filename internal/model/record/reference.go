package record

import "encoding/json"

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
	var list []json.RawMessage
	if json.Unmarshal(raw, &list) != nil {
		list = []json.RawMessage{raw}
	}
	for _, item := range list {
		var ref Reference
		if json.Unmarshal(item, &ref.Text) != nil && json.Unmarshal(item, &ref) != nil {
			continue
		}
		if id := new(ID); id.UnmarshalText([]byte(ref.Text)) == nil {
			ref.ID = *id
		}
		refs = append(refs, ref)
	}
	return refs
}
