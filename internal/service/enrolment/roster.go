// Package enrolment keeps a network's enrolments and one-time codes, as private
// records in its own stores.
//
// The stores have no consensus, so "only one" comes from two majorities meeting:
// look, write, and look again. Of two rivals at most one succeeds, since whichever
// reads last sees both. An attempt that sees a rival withdraws itself, and tries
// again after a random wait. If its store dies first, or a disk was rolled back,
// two claims may stand. That is a clash, and it is shown.
package enrolment

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
)

const (
	sourcePrefix = store.PrivatePrefix + "source/"
	// The attributes of private things carry the version of their values.
	standingAttribute = "standing 1"
	// The boot of the roster's own teller says which releases may have written a record.
	earlyBoot, boot = "1", "2"
)

// ErrTaken means that a name or code already belongs to someone else.
var ErrTaken = errors.New("already taken")

// A Roster is the enrolments of one network, reached through one of its stores.
type Roster struct {
	store  *store.Store
	teller *record.Teller
	rolls  [record.Partitions]roll

	vouched tokenSet
}

// New returns the roster of a store's network.
func New(s *store.Store, network string) *Roster {
	return &Roster{store: s, teller: record.Intern(network, "roster", boot, "", "")}
}

// Register adds the roster's queries to a store's home calls.
func (r *Roster) Register(home *http.ServeMux) {
	lookUp.Register(r.store, home)
	r.list().Register(r.store, home)
}

func sourceThings(names []string) []string {
	things := make([]string, len(names))
	for i, name := range names {
		things[i] = sourcePrefix + name
	}
	return things
}

func standingOf(c trust.Claims) string {
	return strings.Join([]string{c.Role, c.Name, c.Authority, c.Level}, "\n")
}

func claimsOf(standing string) (c trust.Claims) {
	for _, field := range []*string{&c.Role, &c.Name, &c.Authority, &c.Level} {
		*field, standing, _ = strings.Cut(standing, "\n")
	}
	return c
}

// Enrol gives each name its standing, unless it has exactly one other. The claims must
// have passed their Check. It returns, for each, nil or an error that wraps ErrTaken.
func (r *Roster) Enrol(ctx context.Context, all []trust.Claims) ([]error, error) {
	entries := make([]entry, len(all))
	for i, c := range all {
		entries[i] = entry{key: key{sourcePrefix + c.Name, standingAttribute}, Value: standingOf(c)}
	}
	rivals, err := r.claim(ctx, entries, true)
	if err != nil {
		return nil, fmt.Errorf("enrol: %w", err)
	}
	refusals := make([]error, len(all))
	for i, rival := range rivals {
		if c := claimsOf(rival); rival != "" {
			refusals[i] = fmt.Errorf("name: %q is %w by a %s with authority %q and level %q; enrol under a new name, and revoke this one if it is wrong",
				c.Name, ErrTaken, c.Role, c.Authority, c.Level)
		}
	}
	return refusals, nil
}

// An Enrolment is what stands under one name.
type Enrolment struct {
	Name string
	// Standings has one entry, or more in a clash.
	Standings []trust.Claims
	// Reports is whether any claim of the name, even one that was withdrawn, was a source's.
	Reports bool
	// Codes are the things of its present one-time codes. List leaves them only if none has been redeemed.
	Codes []string
}

// enrolmentOf returns false if nothing stands.
func enrolmentOf(entries []entry) (e Enrolment, _ bool) {
	for _, value := range standing(entries, standingAttribute) {
		e.Name, e.Standings = claimsOf(value).Name, append(e.Standings, claimsOf(value))
	}
	e.Reports = slices.ContainsFunc(entries, func(e entry) bool { return e.Attribute == standingAttribute && claimsOf(e.Value).Reports() })
	for _, i := range present(issuesOf(entries)) {
		e.Codes = append(e.Codes, i.Code)
	}
	return e, len(e.Standings) > 0
}

// Find returns the enrolment of a name, if it has one.
func (r *Roster) Find(ctx context.Context, name string) (Enrolment, bool, error) {
	held, err := r.read(ctx, sourcePrefix+name)
	e, found := enrolmentOf(held[sourcePrefix+name])
	return e, found, err
}

// scan yields the history of each thing with a prefix, from after the name that follows it.
func scan(shard store.Shard, prefix, after string, yield func([]record.Record) bool) error {
	return shard.Scan(prefix+after, func(run []record.Record) bool { return strings.HasPrefix(run[0].Thing, prefix) && yield(run) })
}
