// Package roster keeps a network's enrolments and one-time codes, as private
// records in its own stores.
//
// The stores have no consensus, so "only one" comes from two majorities meeting:
// write, then read, and succeed only if no rival's write is seen. Of two rivals at
// most one succeeds, since whichever reads last sees both. Both may fail.
package roster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"entente/internal/record"
	"entente/internal/store"
	"entente/internal/trust"
)

const (
	sourcePrefix = store.PrivatePrefix + "source/"
	// The attributes of private things carry the version of their values.
	standingAttribute = "standing 1"
)

// ErrTaken means that a name or code already belongs to someone else.
var ErrTaken = errors.New("already taken")

// A Roster is the enrolments of one network, reached through one of its stores.
type Roster struct {
	store  *store.Store
	teller *record.Teller
}

// New returns the roster of a store's network.
func New(s *store.Store, network string) *Roster {
	return &Roster{s, record.Intern(network, "roster", "1", "", "")}
}

// Register adds the roster's queries to a store's home calls.
func (r *Roster) Register(home *http.ServeMux) {
	lookUp.Register(r.store, home)
	list.Register(r.store, home)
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

// Enrol gives each name its standing, unless it has another. The claims must have
// passed their Check. It returns, for each, nil or an error that wraps ErrTaken.
func (r *Roster) Enrol(ctx context.Context, all []trust.Claims) ([]error, error) {
	entries := make([]entry, len(all))
	for i, c := range all {
		entries[i] = entry{key{sourcePrefix + c.Name, standingAttribute}, standingOf(c)}
	}
	rivals, err := r.claim(ctx, entries)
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

// Find returns the standing of a name, if it is enrolled.
func (r *Roster) Find(ctx context.Context, name string) (trust.Claims, bool, error) {
	k := key{sourcePrefix + name, standingAttribute}
	held, err := r.read(ctx, []entry{{key: k}})
	if err != nil || len(held[k]) == 0 {
		return trust.Claims{}, false, err
	}
	return claimsOf(held[k][0]), true, nil
}

type listing struct {
	After string
	Limit int
}

var list = store.Query[listing, []trust.Claims]{
	Name: "roster/list",
	Run: func(_ context.Context, shards []store.Shard, req listing) (page []trust.Claims, err error) {
		for _, shard := range shards {
			taken := 0
			err = shard.Scan(sourcePrefix+req.After, func(run []record.Record) bool {
				if !strings.HasPrefix(run[0].Thing, sourcePrefix) {
					return false
				}
				page, taken = append(page, claimsOf(strings.Clone(run[0].Value.Text))), taken+1
				return taken < req.Limit
			})
			if err != nil {
				return nil, err
			}
		}
		return first(page, req.Limit), nil
	},
}

func first(all []trust.Claims, limit int) []trust.Claims {
	slices.SortFunc(all, func(a, b trust.Claims) int { return cmp.Compare(a.Name, b.Name) })
	return all[:min(limit, len(all))]
}

// List returns up to limit enrolments whose names come after the one given, in order.
func (r *Roster) List(ctx context.Context, after string, limit int) ([]trust.Claims, error) {
	pages, _, err := list.Ask(ctx, r.store, nil, false, listing{after, limit})
	if err != nil {
		return nil, fmt.Errorf("list enrolments: %w", err)
	}
	return first(slices.Concat(pages...), limit), nil
}
