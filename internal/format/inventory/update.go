package inventory

import (
	"fmt"
	"slices"

	"example.org/entente/internal/format/deflated"
	"example.org/entente/internal/model/frontier"
)

// maxPlain bounds an update's spans once expanded. That is about a million.
const maxPlain = 32 << 20

// An Update is an inventory, for someone who holds an earlier one. It lists
// only the lives that may have changed, so that of an idle network is its head.
type Update struct {
	_     struct{} `cbor:",toarray"`
	Head  Head
	Spans []byte // CBOR, deflated
}

func (v *Inventory) frontier() frontier.Frontier {
	f := make(frontier.Frontier, len(v.Spans))
	for i, s := range v.Spans {
		f[i] = frontier.NewEntry(s.Log, frontier.Ranges{s.Range})
	}
	return f
}

// Summary describes the inventory's spans to someone who may have a later one.
func (v *Inventory) Summary() frontier.Summary { return v.frontier().Summary() }

// Beyond returns the update for the holder of a Summary.
func (v *Inventory) Beyond(theirs frontier.Summary) *Update {
	return &Update{Head: v.Head, Spans: pack(v.frontier().Beyond(theirs))}
}

func pack(spans []frontier.Span) []byte {
	if len(spans) == 0 {
		return nil
	}
	return deflated.Small.Marshal(spans)
}

func (u *Update) unpack() (spans []frontier.Span, _ error) {
	if len(u.Spans) == 0 {
		return nil, nil
	}
	if err := deflated.Unmarshal(u.Spans, maxPlain, &spans); err != nil {
		return nil, fmt.Errorf("read an inventory of at most %d MiB: %w", maxPlain>>20, err)
	}
	return spans, nil
}

// Apply returns the updated inventory, which is still to be verified. That fails
// if the network has since lost a whole life; ask again with no summary.
func (v *Inventory) Apply(u *Update) (*Inventory, error) {
	next := &Inventory{Subject: v.Subject, Head: u.Head, Spans: v.Spans}
	if len(u.Spans) == 0 {
		return next, nil
	}
	spans, err := u.unpack()
	if err != nil {
		return nil, err
	}
	changed := map[frontier.Life]bool{}
	for _, s := range spans {
		changed[s.Log.Life] = true
	}
	for _, s := range v.Spans {
		if !changed[s.Log.Life] {
			spans = append(spans, s)
		}
	}
	slices.SortFunc(spans, compareSpans)
	next.Spans = spans
	return next, nil
}
