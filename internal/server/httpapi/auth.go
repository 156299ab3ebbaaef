package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
)

// Access is the roles that may use a route. A route with nil needs no token.
type Access []string

// Who may do what. An operator cannot report: every report has a source.
var (
	Sources   = Access{trust.RoleCrew, trust.RoleSource, trust.RoleOfficer}
	Writers   = Access{trust.RoleCrew, trust.RoleSource, trust.RoleOfficer, trust.RoleRelay}
	Readers   = Access{trust.RoleReader, trust.RoleOfficer, trust.RoleRelay, trust.RoleOperator}
	Finders   = append(Access{trust.RoleCrew}, Readers...)
	Operators = Access{trust.RoleOperator}
	Members   = Access{trust.RoleCrew, trust.RoleSource, trust.RoleOfficer, trust.RoleRelay, trust.RoleReader, trust.RoleOperator}
)

// Guard lets through to h only requests whose token gives that access.
func (s *Server) Guard(access Access, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		claims, err := s.authorize(r, access)
		if err != nil {
			s.WriteError(w, err)
			return
		}
		ctx := s.checkingAgain(context.WithValue(r.Context(), claimsKey{}, claims), r)
		h.ServeHTTP(w, r.WithContext(ctx))
	})
}

// A store that has left the map hears no more documents, so it cannot judge a token.
var errDrained = problem(http.StatusServiceUnavailable, "this store is no longer part of its network, or not yet")

var errAwaited = problem(http.StatusServiceUnavailable, "this store is not yet part of its network, as its map waits for the earlier stores; "+
	"if those are gone for good, run 'entente restore' or 'entente accept-loss' first")

// lossRoutes are served by a store that has yet to join too, since all the others may be gone for good.
var lossRoutes = map[string]bool{"POST /v1/restore": true, "POST /v1/loss/accept": true}

var documentRoutes = map[string]bool{"GET /v1/documents": true, "POST /v1/documents": true}

// Nor can a store judge one if it may have missed a revocation while it was down.
var errStarting = problem(http.StatusServiceUnavailable, "this store is starting, and has yet to meet the others")

func (s *Server) authorize(r *http.Request, access Access) (trust.Claims, error) {
	drained := s.Board.Drained()
	if drained && !s.Store.Awaited() {
		return trust.Claims{}, errDrained
	} else if drained && !lossRoutes[r.Pattern] {
		return trust.Claims{}, errAwaited
	}
	// Documents are how a superseded store is told to hand over, or that its site is the network's again.
	told := s.Board.State().Superseded() && documentRoutes[r.Pattern]
	if err := s.Store.Process.Moved(); err != nil && !told {
		return trust.Claims{}, problem(http.StatusServiceUnavailable, "this process no longer serves its store: %v", err)
	}
	if !drained && !told && !s.Store.Informed() {
		return trust.Claims{}, errStarting
	}
	token, ok := bearerOf(r)
	if !ok {
		return trust.Claims{}, problem(http.StatusUnauthorized, "Authorization: send the header as: Bearer TOKEN")
	}
	behind := s.Store.Current(r.Context())
	claims, err := s.Board.CheckToken(token)
	if errors.Is(err, trust.ErrTokenKey) {
		// The key may be among the documents that have yet to arrive, and no client fails over from a 401.
		if !s.Store.Ready() || s.gatherDocuments() != nil {
			return claims, problem(http.StatusServiceUnavailable, "this store does not know the token, but is catching up or has no majority")
		}
		claims, err = s.Board.CheckToken(token)
	}
	if err != nil {
		return claims, problem(http.StatusUnauthorized, "Authorization: %v", err)
	}
	if c, ok := r.Context().Value(connectionKey{}).(*connection); ok {
		c.last.Store(&token)
	}
	if !slices.Contains(access, claims.Role) {
		return claims, problem(http.StatusForbidden, "Authorization: this needs the token of a %s, not of a %s", strings.Join(access, " or "), claims.Role)
	}
	// A read finds this out for itself, as it may ask for a stale answer.
	if behind != nil && r.Method != http.MethodGet && !slices.Contains(access, trust.RoleOperator) {
		return claims, problem(http.StatusServiceUnavailable, "%v", behind)
	}
	return claims, nil
}

func bearerOf(r *http.Request) (token string, ok bool) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return strings.TrimSpace(token), strings.EqualFold(scheme, "Bearer")
}

// checkingAgain has each query of an authorized request check its token once more, after its barrier.
func (s *Server) checkingAgain(ctx context.Context, r *http.Request) context.Context {
	token, _ := bearerOf(r)
	return store.ForReader(ctx, func() error {
		claims, err := s.Board.CheckToken(token)
		if err != nil {
			return problem(http.StatusUnauthorized, "Authorization: %v", err)
		}
		// An operator has to be able to end a loss.
		if claims.Role == trust.RoleOperator {
			return nil
		}
		return s.Store.Losses.KnowsRevocations()
	})
}

// gatherDocuments is Store.GatherDocuments, shared and paced, since anyone can cause it.
func (s *Server) gatherDocuments() error {
	_, err, _ := s.gathering.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		return nil, cmp.Or(s.gatherings.Wait(ctx), s.Store.GatherDocuments(ctx))
	})
	return err
}
