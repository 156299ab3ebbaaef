package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/platform/admission"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/ordering"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/rulings"
)

// A Problem is the body of every failure (RFC 9457).
type Problem struct {
	Status int    `json:"status"`
	Title  string `json:"title"`
	Detail string `json:"detail" doc:"The cause. For bad input it starts with the field's name."`
	// A fact that is missing here may be on its way, so that answer has import points too.
	*answer.Freshness
	// An archive that could be loaded only in part says what came of the rest.
	*answer.Loaded
	Progress *float64 `json:"progress,omitempty" doc:"The answer is being worked out, and this share of that is done. Ask again."`

	retryAfter time.Duration
	cause      error
}

func problem(status int, format string, args ...any) *Problem {
	return &Problem{Status: status, Title: http.StatusText(status), Detail: fmt.Sprintf(format, args...)}
}

func (p *Problem) Error() string { return p.Detail }
func (p *Problem) Unwrap() error { return p.cause }

// TransformSchema implements huma.SchemaTransformer. What is embedded is there only at times.
func (*Problem) TransformSchema(_ huma.Registry, s *huma.Schema) *huma.Schema {
	s.Required = []string{"status", "title", "detail"}
	return s
}

// GetStatus implements huma.StatusError.
func (p *Problem) GetStatus() int { return p.Status }

// ContentType implements huma.ContentTypeFilter.
func (*Problem) ContentType(string) string { return "application/problem+json" }

// GetHeaders implements huma.HeadersError.
func (p *Problem) GetHeaders() http.Header {
	switch p.Status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return http.Header{"Retry-After": {strconv.Itoa(max(1, int(p.retryAfter/time.Second)))}}
	case http.StatusUnauthorized:
		return http.Header{"Www-Authenticate": {"Bearer"}, "Connection": {"close"}}
	default:
		return nil
	}
}

// problemOf returns what to tell the client of err. A cause that it cannot act on goes to the log.
func (s *Server) problemOf(err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	if r, ok := errors.AsType[*rulings.Refusal](err); ok {
		return problem(refusalStatus[r.Cause], "%s", r.Detail)
	}
	if full, ok := errors.AsType[admission.Full](err); ok {
		p := problem(http.StatusTooManyRequests, "this store is full, or this source has its share of it; nothing was done, so send the request again later")
		p.retryAfter = full.RetryAfter
		s.meters.overload.refusals.Add(1)
		return p
	}
	_, badField := errors.AsType[*intake.FieldError](err)
	switch status := rpc.Status(err); {
	case errors.Is(err, intake.ErrTooManyRows):
		return problem(http.StatusRequestEntityTooLarge, "%v", err)
	case badField:
		return problem(http.StatusBadRequest, "%v", err)
	case errors.Is(err, query.ErrStartAgain):
		return problem(http.StatusGone, "%v", err)
	case errors.Is(err, query.ErrNeedsHistory), errors.Is(err, query.ErrWhoseFile), errors.Is(err, ordering.ErrOvertaken):
		return problem(http.StatusConflict, "%v", err)
	case errors.Is(err, query.ErrNotFound):
		return problem(http.StatusNotFound, "%v", err)
	case errors.Is(err, rpc.ErrOutdated), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return problem(http.StatusServiceUnavailable, "%v", err)
	case status != http.StatusInternalServerError:
		return problem(status, "%v", err)
	default:
		s.Log.Error("request failed", "err", err)
		return problem(status, "this store failed to answer; its log has the cause")
	}
}

// WriteError answers a request with err, as every route of the API does.
func (s *Server) WriteError(w http.ResponseWriter, err error) {
	p := s.problemOf(err)
	if x, ok := w.(*exchange); ok {
		x.trail.reason = p.Detail
	}
	for name, values := range p.GetHeaders() {
		w.Header()[name] = values
	}
	w.Header().Set("Content-Type", p.ContentType(""))
	w.WriteHeader(p.Status)
	_ = json.NewEncoder(w).Encode(p) // fails only if the client has gone
}

// flattenProblem rewords huma's own complaints as Problems, which do not echo the request.
func flattenProblem(_ huma.Context, _ string, v any) (any, error) {
	m, ok := v.(*huma.ErrorModel)
	if !ok || len(m.Errors) == 0 {
		return v, nil
	}
	var causes []string
	for _, e := range m.Errors {
		if parameter, ok := strings.CutPrefix(e.Location, "query."); ok {
			causes = append(causes, parameter+": "+e.Message)
		} else {
			causes = append(causes, e.Message)
		}
	}
	return problem(m.Status, "%s", strings.Join(causes, "; ")), nil
}
