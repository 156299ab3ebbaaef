package httpapi

import (
	"context"
	"io"
	"net/http"
	"path"
	"reflect"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	fast "github.com/segmentio/encoding/json"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
)

const (
	jsonType = "application/json"
	// maxRequest bounds every request but a batch. The longest enrolments fit, 10,000 at once.
	maxRequest = 12 << 20
)

// describe starts the API on mux, and serves its description at /v1/openapi.json and .yaml.
func describe(mux *http.ServeMux) huma.API {
	schemas := huma.NewMapRegistry("#/components/schemas/", func(t reflect.Type, hint string) string {
		name := huma.DefaultSchemaNamer(t, hint)
		for t.Kind() == reflect.Pointer {
			t = t.Elem()
		}
		// Several packages have an Observation, a Ruling or Stats.
		pkg := path.Base(t.PkgPath())
		if pkg == "apitypes" || pkg == "answer" || pkg == "httpapi" || t.PkgPath() == "" {
			return name
		}
		return pkg + "." + name
	})
	schemas.RegisterTypeAlias(reflect.TypeFor[record.Value](), reflect.TypeFor[valueSchema]())
	schemas.RegisterTypeAlias(reflect.TypeFor[record.ID](), reflect.TypeFor[string]())
	schemas.RegisterTypeAlias(reflect.TypeFor[intake.Result](), reflect.TypeFor[intake.ShownResult]())
	schemas.RegisterTypeAlias(reflect.TypeFor[geometry.Shape](), reflect.TypeFor[map[string]any]())
	schemas.RegisterTypeAlias(reflect.TypeFor[huma.ErrorModel](), reflect.TypeFor[Problem]())
	format := huma.Format{Marshal: writeJSON, Unmarshal: intake.Decode}
	return humago.New(mux, huma.Config{
		OpenAPI: &huma.OpenAPI{
			OpenAPI: "3.1.0",
			Info:    &huma.Info{Title: "Entente", Version: "1", Description: "Any store answers for its whole network."},
			Components: &huma.Components{
				Schemas:         schemas,
				SecuritySchemes: map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}},
			},
		},
		OpenAPIPath:   "/v1/openapi",
		Formats:       map[string]huma.Format{jsonType: format, "json": format},
		DefaultFormat: jsonType,
		Transformers:  []huma.Transformer{labelStale, flattenProblem},
	})
}

// writeJSON fails only if v cannot be encoded. A client that has gone, as one that
// took another store's answer has, is no fault of the store's.
func writeJSON(w io.Writer, v any) error {
	switch v := v.(type) {
	case answer.Fact:
		return writeFact(w, v)
	case answer.Thing:
		// This encoder is quicker, but knows no omitzero
		// and leaves the spaces in raw JSON.
		e := fast.NewEncoder(forgiving{w})
		e.SetEscapeHTML(false)
		return e.Encode(v)
	default:
		return huma.DefaultJSONFormat.Marshal(forgiving{w}, v)
	}
}

type forgiving struct{ io.Writer }

func (f forgiving) Write(p []byte) (int, error) {
	_, _ = f.Writer.Write(p)
	return len(p), nil
}

type valueSchema struct{}

// Schema implements huma.SchemaProvider.
func (valueSchema) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{OneOf: []*huma.Schema{{Type: "string"}, {Type: "number"}, {Type: "boolean"}, {Type: "null"}}}
}

// A body is the request or answer of a route that has nothing but JSON.
type body[T any] struct{ Body T }

// operation declares a route such as "GET /v1/time".
func (s *Server) operation(pattern string, access Access, summary string) huma.Operation {
	s.routes[pattern] = access
	method, route, _ := strings.Cut(pattern, " ")
	op := huma.Operation{
		OperationID: strings.ToLower(method) + strings.ReplaceAll(strings.TrimPrefix(route, "/v1"), "/", "-"),
		Method:      method, Path: route, Summary: summary, DefaultStatus: http.StatusOK,
		MaxBodyBytes: maxRequest, BodyReadTimeout: -1, // the exchange bounds each wait
		// Handlers check their own input, and name the field as a batch's results do.
		SkipValidateBody: true,
	}
	if !access.Open {
		op.Security = []map[string][]string{{"token": {}}}
		op.Description = "Needs the token of: " + strings.Join(access.Roles, " or ") + "."
	} else {
		op.MaxBodyBytes = 4 << 10
	}
	return op
}

// route serves a route whose answer is JSON.
func route[In, Out any](s *Server, pattern string, access Access, summary string, serve func(context.Context, *In) (Out, error)) {
	op := s.operation(pattern, access, summary)
	op.Middlewares = append(s.guard(access), s.counted)
	if access.Unleased == OwnView && !access.Open {
		describeStale[Out](s)
	}
	inTurn := func(ctx context.Context, in *In) (out Out, _ error) {
		leave, err := admit(ctx, s.entranceOf(pattern, access, in))
		if err != nil {
			return out, err
		}
		defer leave() // before the answer is sent, at its reader's pace
		if err := s.confirm(ctx, access); err != nil {
			return out, err
		}
		return serve(ctx, in)
	}
	huma.Register(s.api, op, func(ctx context.Context, in *In) (*body[Out], error) {
		if !access.ReadOnly {
			trailOf(ctx).subjects = subjectsOf(in)
		}
		for began := time.Now(); ; {
			out, err := inTurn(ctx, in)
			if err != nil {
				p := s.problemOf(err)
				trailOf(ctx).reason = p.Detail
				return nil, p
			}
			if patient, is := any(in).(patientRequest[Out]); !is || !patient.await(ctx, began, &out) {
				return &body[Out]{out}, nil
			}
		}
	})
}

type claimsKey struct{}

func (s *Server) guard(access Access) huma.Middlewares {
	return huma.Middlewares{func(ctx huma.Context, next func(huma.Context)) {
		r, w := humago.Unwrap(ctx)
		// curl -d calls JSON a form. No route takes a form, and no token is a cookie.
		r.Header.Set("Content-Type", jsonType)
		serving, err := s.letIn(w, r, access)
		if err == nil {
			err = checkQuery(ctx.Operation(), r.URL.RawQuery)
		}
		if err != nil {
			s.WriteError(w, err)
			return
		}
		next(huma.WithContext(ctx, serving))
	}}
}

// media describes a body of type T.
func media[T any](s *Server) *huma.MediaType {
	return &huma.MediaType{Schema: s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[T](), true, "")}
}

func binaryMedia() *huma.MediaType {
	return &huma.MediaType{Schema: &huma.Schema{Type: "string", Format: "binary"}}
}
