package httpapi

import (
	"net/http"
	"regexp"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
)

// A console whose store dies goes on with another. So a store takes calls from the pages of its network's other stores.
// Any other page may call only what a web map or a reporting page needs. No browser lends it a cookie or a password, so it must hold a token itself.

// forAnyPage matches those paths.
var forAnyPage = regexp.MustCompile(`^/(ogc(/.*)?|v1/(export|map|me|time|observations|vocabulary|places|codes/redeem)|field/outbox\.js)$`)

// bareURL matches a URL that is no more than an origin, and that a Content-Security-Policy can name.
var bareURL = regexp.MustCompile(`^(https://[a-z0-9.-]+):443/?$|^(https?://[a-z0-9.-]+(?::\d+)?)/?$`)

// Origins returns those of the network's stores, from this one's on. It returns none if this store has none.
func (s *Server) Origins() (origins []string) {
	m, own := s.Board.State().Map(s.Identity.Network), -1
	for i := 0; m != nil && i < len(m.Stores); i++ {
		if parts := bareURL.FindStringSubmatch(strings.ToLower(m.Stores[i].URL)); parts != nil {
			if m.Stores[i].Name == s.Identity.Node {
				own = len(origins)
			}
			origins = append(origins, parts[1]+parts[2])
		}
	}
	if own < 0 {
		return nil
	}
	return slices.Concat(origins[own:], origins[:own])
}

// allowOtherPages reports whether it has answered the request, as a browser's preflight.
func (s *Server) allowOtherPages(w http.ResponseWriter, r *http.Request) (answered bool) {
	origin := r.Header["Origin"]
	if len(origin) != 1 || !forAnyPage.MatchString(r.URL.Path) && !slices.Contains(s.Origins(), origin[0]) {
		return false
	}
	h := w.Header()
	h.Set("Access-Control-Allow-Origin", origin[0])
	h.Set("Access-Control-Expose-Headers", answer.WarningHeader+", "+answer.FreshnessHeader+", Retry-After")
	if h.Add("Vary", "Origin"); r.Method != http.MethodOptions {
		return false
	}
	h.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, "+answer.MadeHeader)
	h.Set("Access-Control-Max-Age", "600")
	w.WriteHeader(http.StatusNoContent)
	return true
}
