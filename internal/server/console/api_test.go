package console_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.org/entente/internal/server/console"
	"example.org/entente/internal/server/httpapi"
	"example.org/entente/internal/testkit/lab/labtest"
)

func fetch(t testing.TB, method, url, token string) (http.Header, []byte) {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	resp.Header.Set("Status", resp.Status)
	return resp.Header, body
}

func TestAccess(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	officer := enrol(t, l, "norvale", "chief", "officer", 0)
	for _, c := range []struct{ method, path, token, want string }{
		{"GET", "/", "", "200"},
		{"GET", "/console/licences.txt", "", "200"},
		{"GET", "/console/features", "", "401"},
		{"GET", "/console/" + console.BasemapFile, "", "401"},
		{"GET", "/console/" + console.BasemapFile, officer, "404"},
		{"POST", "/console/cut", officer, "403"},
		{"GET", "/v1/sources", officer, "403"},
		{"GET", "/v1/nothing", officer, "404"},
	} {
		header, _ := fetch(t, c.method, l.Networks["norvale"].URLs[0]+c.path, c.token)
		if got := header.Get("Status"); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s %s: %s, want %s", c.method, c.path, got, c.want)
		}
		if policy := header.Get("Content-Security-Policy"); c.want == "200" && (!strings.Contains(policy, "default-src 'none'") || strings.Contains(policy, "unsafe")) {
			t.Errorf("%s has the policy %q", c.path, policy)
		}
	}
}

func TestOnlyALabHasFaults(t *testing.T) {
	s := &httpapi.Server{Mux: http.NewServeMux()}
	console.Mount(s, console.Config{})
	w := httptest.NewRecorder()
	s.Mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), "POST", "/console/cut", nil))
	if w.Code != http.StatusNotFound {
		t.Errorf("a store outside a lab answers a cut with %d, want 404", w.Code)
	}
}
