package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
)

// Handle adds a route that the API's description leaves out.
func (s *Server) Handle(pattern string, access Access, h http.Handler) {
	s.Mux.Handle(pattern, s.Guard(pattern, access, h))
}

// Guard declares a route, and lets through to h only the requests that its access allows.
func (s *Server) Guard(pattern string, access Access, h http.Handler) http.Handler {
	if s.routes == nil {
		s.routes = map[string]Access{}
	}
	s.routes[pattern] = access
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, err := s.letIn(w, r, access)
		if err != nil {
			s.WriteError(w, err)
			return
		}
		h.ServeHTTP(w, r.WithContext(ctx))
	})
}

// letIn returns the context in which a request is served, or why it is not.
func (s *Server) letIn(w http.ResponseWriter, r *http.Request, access Access) (context.Context, error) {
	if access.Open {
		return r.Context(), nil
	}
	claims, err := s.authorize(w, r, access)
	if err != nil {
		return nil, err
	}
	token, _ := bearerOf(r)
	return s.checkingAgain(context.WithValue(context.WithValue(r.Context(), claimsKey{}, claims), tokenKey{}, token), token), nil
}

type tokenKey struct{}

// confirm is for a request that is about to change something. It may have been long in arriving, or in waiting for its turn.
func (s *Server) confirm(ctx context.Context, access Access) error {
	if access.ReadOnly || access.Unleased != Refuses {
		return nil
	}
	if err := s.Store.Current(ctx); err != nil || access.Open {
		return err
	}
	if _, err := s.checkToken(ctx.Value(tokenKey{}).(string)); err != nil {
		return problem(http.StatusUnauthorized, "Authorization: %v", err)
	}
	return nil
}

// A store that has left the map hears no more documents, so it cannot judge a token.
var errDrained = problem(http.StatusServiceUnavailable, "this store is no longer part of its network, or not yet")

var errAwaited = problem(http.StatusServiceUnavailable, "this store is not yet part of its network, as its map waits for the earlier stores; "+
	"if those are gone for good, run 'entente restore' or 'entente accept-loss' first")

// Nor can a store judge one if it may have missed a revocation while it was down.
var errStarting = problem(http.StatusServiceUnavailable, "this store is starting, and has yet to meet the others")

func (s *Server) authorize(w http.ResponseWriter, r *http.Request, access Access) (trust.Claims, error) {
	drained := s.Board.Drained()
	if drained && !s.Store.Awaited() {
		return trust.Claims{}, errDrained
	} else if drained && access.Unleased != EndsLoss {
		return trust.Claims{}, errAwaited
	}
	// Documents are how a superseded store is told to hand over, or that its site is the network's again.
	told := s.Board.State().Superseded() && access.Unleased == Relays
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
	claims, err := s.checkToken(token)
	if errors.Is(err, trust.ErrTokenKey) {
		// The key may be among the documents that have yet to arrive, and no client fails over from a 401.
		if !s.Store.Ready() || s.gatherDocuments() != nil {
			return claims, problem(http.StatusServiceUnavailable, "this store does not know the token, but is catching up or has no majority")
		}
		claims, err = s.checkToken(token)
	}
	if noteCaller(r.Context(), token, claims, err); err != nil {
		return claims, problem(http.StatusUnauthorized, "Authorization: %v", err)
	}
	if c, ok := r.Context().Value(connectionKey{}).(*connection); ok {
		s.connections.authorized(c, token, claims.Name)
	}
	if !slices.Contains(access.Roles, claims.Role) {
		return claims, problem(http.StatusForbidden, "Authorization: this needs the token of a %s, not of a %s", strings.Join(access.Roles, " or "), claims.Role)
	}
	if claims.ReportsOnly && !access.ReadOnly && r.Pattern != "POST /v1/observations" {
		return claims, problem(http.StatusForbidden, "Authorization: %s", reportsOnly)
	}
	if behind != nil && access.needsLease(r) {
		return claims, problem(http.StatusServiceUnavailable, "%v", behind)
	} else if behind != nil && access.Unleased == OwnView {
		w.Header().Set(answer.StaleHeader, "1")
	}
	return claims, refuseOtherSites(r.Context(), s, token, claims, access, behind == nil)
}

func bearerOf(r *http.Request) (token string, ok bool) {
	if token = tokenInAddress(r); token != "" {
		return token, true
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return strings.TrimSpace(token), strings.EqualFold(scheme, "Bearer")
}

// checkingAgain has each query of an authorized request check its token once more, after its barrier.
func (s *Server) checkingAgain(ctx context.Context, token string) context.Context {
	return store.ForReader(ctx, func() error {
		claims, err := s.checkToken(token)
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
