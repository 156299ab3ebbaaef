// Package rulings turns a person's decision on a fact into the records that carry it out.
//
// [Service.Rule] reads the fact's inputs into a dossier (dossier.go, summary.go) and plans the records (plan.go). A plan keeps
// home-only inputs at home (home.go), and is the same for every try of one request (retry.go, agree.go).
package rulings

import (
	"context"
	"fmt"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/ingest"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/store"
)

// A Service makes the rulings of one store's callers.
type Service struct {
	Network string
	Store   *store.Store
	Reader  *query.Reader
	Ingest  *ingest.Service
	// Land finds the spelling under which a fact is held.
	Land func(context.Context, answer.Key) (spelling.Landing, error)
	// Fact reads a fact as a caller is shown it, with as many inputs as a page takes.
	Fact func(context.Context, answer.Key) (answer.Fact, error)
	// Stamp dates a record that its author makes now.
	Stamp func(context.Context, trust.Claims, *intake.Header) (record.Stamp, error)
	// Explain says what a caller is told of an error, and whether to try again.
	Explain func(error) (detail string, retry bool)
}

// An Author is whoever makes a decision.
type Author struct {
	trust.Claims
	MayRead bool // otherwise no answer may show what others have reported
}

// A Refusal says why a decision was not carried out. Nothing was saved.
type Refusal struct {
	Cause  Cause
	Detail string
}

func (r *Refusal) Error() string { return r.Detail }

// A Cause is a class of refusals.
type Cause int

// The causes of a refusal.
const (
	Malformed Cause = iota // the decision is wrong, whatever the fact's inputs
	Forbidden              // its author has no mandate
	Conflict               // its author has not seen the fact as it is now
	Unlisted               // its value may be a slip
)

func refuse(cause Cause, format string, args ...any) error {
	return &Refusal{cause, fmt.Sprintf(format, args...)}
}
