package metadata

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/trust"
)

type statement struct {
	Kind  string `json:"kind"`
	Body  []byte `json:"body"`
	About string `json:"about,omitempty"` // the network that made its author publish it
	For   string `json:"for,omitempty"`   // a digest of the source that did

	heads atomic.Pointer[[]block.Head] // see sealedHeads
}

func (*statement) check() error { return nil }

// A Statement is something that a store has signed for another package to read,
// such as a crossing. Only its author has been checked.
type Statement struct {
	Network, Node string
	Body          []byte
	For           string   // a digest of the source on whose word it was signed, if any
	Shared        bool     // partners hold it too
	Document      Document // the proof of it
}

// NewStatement returns a store's statement. One that is not shared stays home.
// The body may be up to 700 KiB.
func NewStatement(id *trust.Identity, kind string, body []byte, shared bool) Document {
	return (&statement{Kind: kind, Body: body}).sign(id, shared)
}

func (st *statement) sign(id *trust.Identity, shared bool) Document {
	if shared {
		return id.Document(kindStatement, st)
	}
	return id.Document(kindMemo, st)
}

// NewStatementAbout returns a shared statement that counts toward what another network has Provoked.
func NewStatementAbout(id *trust.Identity, kind string, body []byte, network string) Document {
	return id.Document(kindStatement, &statement{Kind: kind, Body: body, About: network})
}

func (s *builder) deriveStatements() {
	s.statements, s.provoked = map[string][]Statement{}, map[string]int{}
	for _, e := range slices.Concat(s.byKind[kindStatement], s.byKind[kindMemo]) {
		b := e.body.(*statement)
		if e.Anchor == s.home && b.About != "" {
			s.provoked[b.About] += len(e.Document)
		}
		if s.counts(e) && !s.overdrafts[e.Anchor.Network] {
			node := s.parties[e.Anchor].nodes[e.signer.ID()].Node
			s.statements[b.Kind] = append(s.statements[b.Kind], Statement{e.Anchor.Network, node, b.Body, b.For, e.Shared, e.Document})
		}
	}
	for _, list := range s.statements {
		slices.SortFunc(list, func(a, b Statement) int {
			if c := cmp.Or(strings.Compare(a.Network, b.Network), strings.Compare(a.Node, b.Node), bytes.Compare(a.Body, b.Body)); c != 0 {
				return c
			}
			return bytes.Compare(a.Document, b.Document)
		})
	}
}

// Statements returns those of one kind by the stores of home and of treaty members
// that are within their budgets, in order of network, node and body. The caller must not change them.
func (s *State) Statements(kind string) []Statement { return s.statements[kind] }

// HasHandedOver reports whether a drained store of home's may be retired with no loss.
func (s *State) HasHandedOver(name string) bool {
	return slices.ContainsFunc(s.Statements(HandedOver), func(st Statement) bool { return st.Network == s.Home() && st.Node == name })
}
