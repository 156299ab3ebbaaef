package httpapi_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/platform/trust"
)

// checkStrangers pins what a foreign page may call, and where a crew and a source differ.
func (s site) checkStrangers(t *testing.T, routes []string) {
	forAnyPage := []string{"/v1/codes/redeem", "/v1/export", "/v1/map", "/v1/me", "/v1/observations", "/v1/places", "/v1/time", "/v1/vocabulary"}
	forImporters := []string{"GET /v1/reported/feed", "POST /v1/feeds", "POST /v1/loads", "POST /v1/snapshots"}
	enrolment := s.enrolmentOf("stranger-crew")
	enrolment.Role = trust.RoleCrew
	crew, err := s.operator.Enrol(t.Context(), enrolment)
	must(t, err)
	source := s.source(t, "stranger")
	for _, route := range routes {
		_, path, _ := strings.Cut(route, " ")
		req, err := http.NewRequestWithContext(t.Context(), http.MethodOptions, s.url+path, nil)
		must(t, err)
		req.Header.Set("Origin", "https://elsewhere.example")
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		must(t, resp.Body.Close())
		if h := resp.Header; (h.Get("Access-Control-Allow-Origin") != "") != slices.Contains(forAnyPage, path) || h.Get("Access-Control-Allow-Credentials") != "" {
			t.Errorf("%s tells a foreign page %v", path, h)
		}
		asCrew, _ := s.call(t, route, crew, "{}")
		asSource, _ := s.call(t, route, source, "{}")
		crewMay, sourceMay := asCrew != http.StatusForbidden, asSource != http.StatusForbidden
		if (crewMay && !sourceMay) != (route == "GET /v1/places") || (sourceMay && !crewMay) != slices.Contains(forImporters, route) {
			t.Errorf("%s gives a crew %d, and a source %d", route, asCrew, asSource)
		}
	}
}
