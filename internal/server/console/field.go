package console

import (
	"net/http"

	"example.org/entente/internal/server/httpapi"
)

// mountField adds the page for crews' phones, and the JavaScript client that it is built on.
func mountField(s *httpapi.Server) {
	s.Mux.HandleFunc("GET /field", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "field/") // http.Redirect would make it absolute, and lose a proxy's prefix
		w.WriteHeader(http.StatusMovedPermanently)
	})
	s.Mux.Handle("GET /field/{$}", page(s, "bundle/field"))
	s.Mux.HandleFunc("GET /field/stores", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, stores(s)) })
	mountFiles(s, "/field/", "bundle/field")
}
