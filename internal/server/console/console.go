// Package console serves the command center: a web page that reads and rules
// through the store's own API. Its source is in web, and `npm run build` there
// writes the bundle that is compiled into the program.
package console

import (
	"context"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzhttp"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/server/httpapi"
	"example.org/entente/internal/service/sitrep"
)

//go:embed bundle
var bundle embed.FS

// BasemapFile is the name of the PMTiles archive that a store looks for in its node folder.
const BasemapFile = "basemap.pmtiles"

// policy lets the page load and call nothing but the store that served it, and call the standbys that are added to its end.
// A frame with the situation report inherits it.
var policy = "default-src 'none'; script-src 'self'; style-src 'self' " + sitrep.StyleSource() + "; img-src 'self' blob:; frame-src blob:; " +
	"worker-src 'self'; manifest-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self'"

// Config is what a store's console has besides the API. The zero value has nothing.
type Config struct {
	// Basemap is the path of a PMTiles archive, which may come, change or go at any time.
	Basemap string
	// SetLinks cuts or heals the links between networks. Only a lab has it.
	SetLinks func(ctx context.Context, up bool) error
}

// Mount adds the console to a store's API. The page itself needs no token.
func Mount(s *httpapi.Server, c Config) {
	s.Mux.Handle("GET /{$}", page(s, "bundle"))
	mountFiles(s, "/console/", "bundle")
	mountField(s)
	readers := httpapi.Readers.Reading(httpapi.OwnView)
	s.Handle("GET /console/features", readers, c.features(s))
	s.Handle("GET /console/glossary", readers, http.HandlerFunc(glossary))
	s.Handle("GET /console/"+BasemapFile, readers, http.HandlerFunc(c.basemap))
	if c.SetLinks == nil {
		return
	}
	for path, up := range map[string]bool{"cut": false, "heal": true} {
		s.Handle("POST /console/"+path, httpapi.Operators, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := c.SetLinks(r.Context(), up); err != nil {
				http.Error(w, err.Error(), http.StatusBadGateway)
			}
		}))
	}
}

func mountFiles(s *httpapi.Server, prefix, folder string) {
	entries, _ := bundle.ReadDir(folder) // compiled in
	for _, e := range entries {
		if e.Name() != "index.html" && !e.IsDir() {
			s.Mux.Handle("GET "+prefix+e.Name(), file(folder+"/"+e.Name()))
		}
	}
}

// stores returns the origins that a page from this store may call: its own, and a few that are spread over the map.
func stores(s *httpapi.Server) (some []string) {
	const most = 5
	all := s.Origins()
	for i, n := 0, min(most, len(all)); i < n; i++ {
		some = append(some, all[i*len(all)/n])
	}
	return some
}

// page is never cached, since its policy follows the map.
func page(s *httpapi.Server, folder string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", strings.Join(append([]string{policy}, stores(s)...), " "))
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, r, bundle, folder+"/index.html")
	}
}

// file serves one file of the bundle. Browsers revalidate it, so an upgrade shows at the next load.
func file(path string) http.Handler {
	tag := sync.OnceValue(func() string {
		b, _ := fs.ReadFile(bundle, path) // compiled in
		return fmt.Sprintf(`W/"%.12x"`, sha256.Sum256(b))
	})
	return gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("Cache-Control", "no-cache")
		h.Set("ETag", tag())
		// Some systems' tables of types are wrong about scripts, which browsers then refuse.
		if strings.HasSuffix(path, ".js") {
			h.Set("Content-Type", "text/javascript; charset=utf-8")
		}
		http.ServeFileFS(w, r, bundle, path)
	}))
}

func (c Config) features(s *httpapi.Server) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		_, err := os.Stat(c.Basemap)
		writeJSON(w, map[string]any{"basemap": err == nil, "lab": c.SetLinks != nil, "stores": stores(s)})
	}
}

func glossary(w http.ResponseWriter, _ *http.Request) { writeJSON(w, answer.Words) }

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // fails only if the client has gone
}

func (c Config) basemap(w http.ResponseWriter, r *http.Request) {
	info, err := os.Stat(c.Basemap)
	if err != nil || !info.Mode().IsRegular() {
		http.Error(w, "this store's node folder has no "+BasemapFile, http.StatusNotFound)
		return
	}
	// The page reads ranges, and learns from the tag that the file was replaced between two of them.
	w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, info.ModTime().UnixNano(), info.Size()))
	w.Header().Set("Cache-Control", "private, no-cache")
	w.Header().Set("Content-Type", "application/vnd.pmtiles")
	http.ServeFile(w, r, c.Basemap)
}
