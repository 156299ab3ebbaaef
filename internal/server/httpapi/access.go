package httpapi

import (
	"maps"
	"net/http"
	"strconv"

	"example.org/entente/internal/platform/trust"
)

// Access is what a route states of itself. The zero value refuses everyone. What a route
// leaves unsaid is the strictest: it is taken to change something, and it needs a lease.
type Access struct {
	Roles    []string // those whose tokens may call it
	Open     bool     // it needs no token
	ReadOnly bool     // it changes nothing, so it may still be refused once its answer is known
	Unleased Unleased
}

// Unleased is what a route does at a store that has no lease, and so cannot tell whether a token has been revoked.
type Unleased int

const (
	// Refuses answers 503.
	Refuses Unleased = iota
	// IfStale serves only a request that asks for a stale answer. Its queries label that, and withhold what is not for everyone.
	IfStale
	// OwnView gives, labelled stale, what the store knows of itself and of its documents. It shows no report.
	OwnView
	// Relays passes on documents that others signed, and signs none. It is how a superseded store is told to hand over.
	Relays
	// EndsLoss is served by a store that has yet to join too, since all the others may be gone for good.
	EndsLoss
)

// Who may do what. An operator cannot report: every report has a source.
var (
	Anyone    = Access{Open: true}
	Sources   = Access{Roles: []string{trust.RoleCrew, trust.RoleSource, trust.RoleOfficer}}
	Writers   = Access{Roles: []string{trust.RoleCrew, trust.RoleSource, trust.RoleOfficer, trust.RoleRelay}}
	Importers = Access{Roles: []string{trust.RoleSource, trust.RoleOfficer}}
	Officers  = Access{Roles: []string{trust.RoleOfficer}}
	Staff     = Access{Roles: []string{trust.RoleOfficer, trust.RoleOperator}}
	Operators = Access{Roles: []string{trust.RoleOperator}}
	Members   = Access{Roles: []string{trust.RoleCrew, trust.RoleSource, trust.RoleOfficer, trust.RoleRelay, trust.RoleReader, trust.RoleOperator}}
	Readers   = Access{Roles: []string{trust.RoleReader, trust.RoleOfficer, trust.RoleRelay, trust.RoleOperator}}.Reading(IfStale)
	Finders   = Access{Roles: append([]string{trust.RoleCrew}, Readers.Roles...)}.Reading(Refuses)
)

// Reading returns the access of a route that changes nothing.
func (a Access) Reading(unleased Unleased) Access {
	a.ReadOnly, a.Unleased = true, unleased
	return a
}

// Changing returns the access of a route that changes something, even with no lease.
func (a Access) Changing(unleased Unleased) Access {
	a.ReadOnly, a.Unleased = false, unleased
	return a
}

// needsLease reports whether a request is refused without one.
func (a Access) needsLease(r *http.Request) bool {
	if a.Unleased == IfStale {
		stale, _ := strconv.ParseBool(r.URL.Query().Get("stale")) // the route refuses what is neither
		return !stale
	}
	return a.Unleased == Refuses
}

// Routes returns what each route has stated, by its pattern.
func (s *Server) Routes() map[string]Access { return maps.Clone(s.routes) }
