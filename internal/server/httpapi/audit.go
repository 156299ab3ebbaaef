package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

// The kinds of entry in the audit log. Each is a series of its own.
const (
	auditAct     = "act"
	auditExport  = "export"
	auditRefusal = "refusal"
	auditRead    = "read"
)

// A trail is what a request leaves for the audit log.
type trail struct {
	caller   trust.Claims
	subjects []string
	reason   string
	streamed bool
	ruled    bool // it has a ruling, which is an act whoever sends it and by whichever route
}

func trailOf(ctx context.Context) *trail {
	if x, ok := ctx.Value(exchangeKey{}).(*exchange); ok {
		return &x.trail
	}
	return new(trail)
}

// noteCaller takes the result of checking a token. One that has ended still names its holder.
func noteCaller(ctx context.Context, token string, c trust.Claims, err error) {
	if errors.Is(err, errExpired) || errors.Is(err, errSignedOut) || errors.Is(err, metadata.ErrRevoked) || errors.Is(err, metadata.ErrRetired) {
		c = trust.ClaimsOf(token)
	}
	trailOf(ctx).caller = c
}

// subjectsOf names what a request acts on. It is a list of what may be logged, so that no new field brings in a secret.
func subjectsOf(request any) (subjects []string) {
	standing := func(e apitypes.Enrolment) string {
		return strings.TrimSpace(fmt.Sprintf("%.256s: %.20s %.256s %.256s", e.Name, cmp.Or(e.Role, trust.RoleSource), e.Authority, e.Level))
	}
	switch in := request.(type) {
	case *body[apitypes.Enrolling]:
		return []string{standing(in.Body.Enrolment)}
	case *body[apitypes.Enrolments]:
		for _, e := range in.Body.Sources[:min(len(in.Body.Sources), apitypes.MaxEnrolments)] {
			subjects = append(subjects, standing(e))
		}
	case *body[apitypes.Revocation]:
		return []string{clipped(in.Body.Name)}
	case *body[apitypes.Retirement]:
		return []string{clipped(in.Body.Name)}
	case *body[apitypes.Pause]:
		return []string{clipped(in.Body.Partner)}
	case *body[apitypes.Webhook]:
		return []string{clipped(in.Body.Name)}
	case *body[apitypes.WebhookName]:
		return []string{clipped(in.Body.Name)}
	case *body[apitypes.FeedName]:
		return []string{clipped(in.Body.Feed)}
	case *body[apitypes.Decision]:
		return []string{factSubject(in.Body.Thing, in.Body.Attribute)}
	case *body[apitypes.Acknowledgement]:
		return []string{factSubject(in.Body.Thing, in.Body.Attribute)}
	case *body[answer.Load]:
		return []string{clipped(in.Body.Feed)}
	case *body[apitypes.Bulk]:
		verb := map[bool]string{false: "rule", true: "undo"}[in.Body.Undo]
		return subjectsAfter(verb, in.Body.DryRun, in.Body.Rulings, func(e apitypes.BulkEntry) string { return factSubject(e.Thing, e.Attribute) })
	case *body[apitypes.Assign]:
		return subjectsAfter(in.Body.Action, false, in.Body.Entries, func(e apitypes.AssignEntry) string { return factSubject(e.Thing, e.Attribute) })
	case *body[apitypes.Statement]:
		const mostPairs = 10 // a crosswalk of millions would push every other act out of the log, and each pair is a signed record anyhow
		pairs := in.Body.Pairs
		subjects = subjectsAfter(in.Body.Say, in.Body.DryRun, pairs[:min(len(pairs), mostPairs)], func(pair []string) string { return strings.Join(pair[:min(len(pair), 2)], " ") })
		if len(pairs) > mostPairs {
			subjects = append(subjects, fmt.Sprintf("and %d more", len(pairs)-mostPairs))
		}
	case *body[apitypes.AreaNames]:
		return subjectsAfter("remove", false, in.Body.Names, func(name string) string { return name })
	case *body[apitypes.Release]:
		return subjectsAfter("release", false, in.Body.IDs, record.ID.String)
	}
	return subjects
}

func factSubject(thing, attribute string) string { return clipped(thing + " " + attribute) }

// mostSubjects bounds a line of the log.
const mostSubjects = 1000

// subjectsAfter says what is done, and then to which of many things.
func subjectsAfter[T any](verb string, dryRun bool, all []T, name func(T) string) []string {
	subjects := []string{clipped(verb)}
	if dryRun {
		subjects[0] += " (dry run)"
	}
	for _, one := range all[:min(len(all), mostSubjects)] {
		subjects = append(subjects, clipped(name(one)))
	}
	if len(all) > mostSubjects {
		subjects = append(subjects, fmt.Sprintf("and %d more", len(all)-mostSubjects))
	}
	return subjects
}

// clipped bounds a caller's text, and leaves out any token in it.
func clipped(text string) string {
	if before, _, has := strings.Cut(text, "ent1_"); has {
		text = before + "(a token)"
	}
	return fmt.Sprintf("%.300s", text)
}

// loggedParameters choose what is read, and hold no value of a report.
var loggedParameters = []string{"thing", "attribute", "kind", "area", "format", "home_only", "known_at", "stale", "from", "to", "for", "network"}

// routine are the reads that show no report.
var routine = []string{"GET /v1/time", "GET /v1/me", "GET /v1/stores", "GET /v1/partitions", "GET /v1/vocabulary", "GET /metrics"}

// auditKind returns the kind of entry that a request has earned, or "".
func (s *Server) auditKind(pattern string, status int, t *trail) string {
	access, declared := s.routes[pattern]
	machine := t.caller.Role == trust.RoleSource || t.caller.Role == trust.RoleRelay || t.caller.Role == trust.RoleMap
	switch {
	case status == http.StatusUnauthorized || status == http.StatusForbidden,
		access.Open && !access.ReadOnly && (status == http.StatusNotFound || status == http.StatusConflict):
		return auditRefusal
	case t.ruled:
		return auditAct
	case !declared && !strings.HasPrefix(pattern, "GET /ogc") || t.caller.Name == "" || pattern == "POST /v1/observations" || pattern == "POST /v1/feeds":
		return ""
	case declared && !access.ReadOnly && (!machine || access.Open || pattern == "POST /v1/rulings" || pattern == "POST /v1/same"):
		return auditAct
	case status >= http.StatusBadRequest:
		return ""
	case t.streamed && pattern != webMapRoute && !strings.HasPrefix(pattern, "GET /v1/reported"):
		return auditExport
	case machine || slices.Contains(routine, pattern):
		return ""
	}
	return auditRead
}

// audit logs a request that has been answered.
func (s *Server) audit(x *exchange, r *http.Request) {
	status := cmp.Or(x.status, http.StatusOK)
	kind := s.auditKind(r.Pattern, status, &x.trail)
	if kind == "" || s.auditLog == nil {
		return
	}
	e := &apitypes.AuditEntry{
		Time: time.Now().UTC(), Store: s.Identity.Node, Kind: kind, Name: clipped(x.trail.caller.Name), Role: x.trail.caller.Role,
		Via: clipped(r.Header.Get("X-Forwarded-For")), Route: r.Pattern, Subjects: x.trail.subjects, Status: status,
	}
	e.Address, _, _ = net.SplitHostPort(r.RemoteAddr)
	if kind == auditRefusal {
		e.Reason = clipped(x.trail.reason)
	}
	if kind != auditAct && s.repeats.exhausted(e) {
		return
	}
	query := r.URL.Query()
	for _, name := range loggedParameters {
		if query.Has(name) {
			if e.Query == nil {
				e.Query = map[string]string{}
			}
			e.Query[name] = clipped(query.Get(name))
		}
	}
	if kind == auditAct {
		s.auditLog.Commit(kind, e)
	} else if s.repeats.first(e) {
		s.auditLog.Add(kind, e)
	}
}

// keepAudit writes the log, with the counts of what was repeated, until ctx ends.
func (s *Server) keepAudit(ctx context.Context) {
	writing, stop := context.WithCancel(context.WithoutCancel(ctx))
	go s.auditLog.Run(writing) // a hung disk must not keep the store from stopping
	defer stop()
	for {
		select {
		case <-ctx.Done():
		case <-time.After(repeatWindow):
		}
		counts := s.repeats.restart()
		for i, e := range counts {
			if i%100 == 0 || i == len(counts)-1 {
				s.auditLog.Commit(e.Kind, e) // and so they do not outrun the disk
			} else {
				s.auditLog.Add(e.Kind, e)
			}
		}
		if ctx.Err() != nil {
			return
		}
	}
}

type auditQuery struct {
	From time.Time `query:"from" doc:"Only entries from this time on."`
	Name string    `query:"name" doc:"Only those of this caller, or whose subjects begin with it."`
	Kind string    `query:"kind" enum:"act,export,refusal,read"`
}

func (s *Server) routeAudit() {
	routeStream(s, "GET /v1/audit", Operators.Reading(Refuses), "Read this store's audit log", s.readAudit, "application/x-ndjson")
}

func (s *Server) readAudit(_ context.Context, out *stream, in *auditQuery) error {
	for _, kind := range []string{auditAct, auditExport, auditRefusal, auditRead} {
		if s.auditLog == nil || in.Kind != "" && in.Kind != kind {
			continue
		}
		err := s.auditLog.Read(kind, func(line []byte) (err error) {
			var e apitypes.AuditEntry
			about := func(subject string) bool { return subject == in.Name || strings.HasPrefix(subject, in.Name+": ") }
			if json.Unmarshal(line, &e) == nil && !e.Time.Before(in.From) && (in.Name == "" || e.Name == in.Name || slices.ContainsFunc(e.Subjects, about)) {
				_, err = fmt.Fprintf(out, "%s\n", line)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
