package store_test

import (
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/httpapi"
	"example.org/entente/internal/testkit/memnet"
)

// A routeEntry is a line of testdata/routes.txt.
type routeEntry struct {
	method, path string
	httpapi.Access
	samples []string
}

var roleLetters = map[rune]string{
	'c': trust.RoleCrew, 's': trust.RoleSource, 'o': trust.RoleOfficer, 'l': trust.RoleRelay, 'r': trust.RoleReader, 'm': trust.RoleMap, 'p': trust.RoleOperator,
}

// routeEntries fails the test unless each route that a store declares has an entry that says the same.
func (n *network) routeEntries() (entries []routeEntry) {
	text, err := os.ReadFile("testdata/routes.txt")
	n.must(err)
	declared := n.stores[0].API.Routes()
	for line := range strings.Lines(string(text)) {
		f := strings.Fields(line)
		if f[0] == "#" {
			continue
		}
		e := routeEntry{f[0], f[1], httpapi.Access{Open: f[2] == "-", ReadOnly: f[3] == "reads", Unleased: map[string]httpapi.Unleased{
			"stale": httpapi.IfStale, "own": httpapi.OwnView, "relays": httpapi.Relays, "ends-loss": httpapi.EndsLoss,
		}[f[4]]}, f[5:]}
		for _, letter := range strings.Trim(f[2], "-") {
			e.Roles = append(e.Roles, roleLetters[letter])
		}
		if len(e.samples) == 0 {
			e.samples = []string{""}
		}
		got := declared[e.method+" "+e.path]
		sameRoles := slices.Equal(slices.Sorted(slices.Values(got.Roles)), slices.Sorted(slices.Values(e.Roles)))
		if !sameRoles || got.Open != e.Open || got.ReadOnly != e.ReadOnly || got.Unleased != e.Unleased {
			n.Errorf("%s %s declares %+v, want %+v", e.method, e.path, got, e.Access)
		}
		delete(declared, e.method+" "+e.path)
		entries = append(entries, e)
	}
	if len(declared) > 0 {
		n.Errorf("testdata/routes.txt has no entry for %q", slices.Sorted(maps.Keys(declared)))
	}
	return entries
}

// A walk calls every route of one store.
type walk struct {
	*network
	at      *machine
	entries []routeEntry
	guarded []string // things whose reports say guardedValue
	then    time.Time
}

const guardedValue = "not-for-all-eyes"

// A walked is the answer to one call.
type walked struct {
	routeEntry
	allowed bool // by the caller's role
	status  int
	header  http.Header
	body    string
}

// each calls every route with each token, and fails the test unless each answer is right.
func (w walk) each(what string, tokens map[string]string, query string, right func(walked) bool) {
	for _, e := range w.entries {
		for role, token := range tokens {
			for _, sample := range w.spelt(e.samples) {
				a := w.call(e, token, query, sample)
				if a.allowed = e.Open || slices.Contains(e.Roles, role); !right(a) {
					w.Errorf("%s: %s %s %s gives the %s a %d: %.300s", what, e.method, e.path, sample, role, a.status, a.body)
				}
			}
		}
	}
}

func (w walk) spelt(samples []string) (all []string) {
	for _, sample := range samples {
		for _, thing := range w.guarded {
			all = append(all, strings.NewReplacer("THING", thing, "THEN", w.then.UTC().Format(time.RFC3339)).Replace(sample))
		}
	}
	return slices.Compact(all)
}

func (w walk) call(e routeEntry, token, query, sample string) walked {
	var body string
	if e.method == http.MethodGet {
		query += "&" + sample
	} else {
		body = sample
	}
	path := strings.NewReplacer("{collectionId}", "facts", "{featureId}", "1").Replace(e.path)
	r, err := http.NewRequestWithContext(w.Context(), e.method, "https://"+w.at.name+":2"+path+"?"+query, strings.NewReader(body))
	w.must(err)
	r.Header.Set("Authorization", "Bearer "+token)
	resp, err := w.clients.RoundTrip(r)
	if err != nil { // a stream that was broken off before its first bytes
		return walked{routeEntry: e, status: http.StatusServiceUnavailable}
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body) // what came before a break counts
	return walked{routeEntry: e, status: resp.StatusCode, header: resp.Header, body: string(text)}
}

func (w walk) only(keep func(routeEntry) bool) walk {
	w.entries = slices.DeleteFunc(slices.Clone(w.entries), func(e routeEntry) bool { return !keep(e) })
	return w
}

// tokensOfEachRole returns them by role. Each is named by a prefix and its role.
func (n *network) tokensOfEachRole(prefix string) map[string]string {
	tokens := map[string]string{}
	for _, role := range roleLetters {
		e := client.Enrolment{Name: prefix + role, Role: role}
		if (trust.Claims{Role: role}).Reports() {
			e.Authority, e.Level = "witness", treaty.ExampleLevel(n.name, 0)
		}
		if role != trust.RoleOperator {
			tokens[role] = n.enrol(e)
			continue
		}
		token, err := n.operator.Root.Token(trust.Claims{Role: role, Name: e.Name})
		n.must(err)
		tokens[role] = token
	}
	return tokens
}

// everything describes what a refused call must leave as it was.
func (n *network) everything() (all []string) {
	for _, m := range n.stores {
		for _, h := range m.Board.State().Held() {
			if h.Governs() {
				all = append(all, string(h.Document))
			}
		}
	}
	w := walk{network: n, at: n.stores[0]}
	for _, path := range []string{"/v1/sources", "/v1/webhooks", "/v1/observations"} {
		all = append(all, w.call(routeEntry{method: http.MethodGet, path: path}, n.operator.OperatorToken(), "", "").body)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func TestEveryRouteKeepsToWhatItDeclares(t *testing.T) {
	// Each has a network of its own, since one's refusals would hide the other's leaks.
	t.Run("home-only", func(t *testing.T) { walkRoutes(t, "refuge/1") })
	t.Run("restricted", func(t *testing.T) { walkRoutes(t, "substation/1", "Substation/1", "substation/2") })
}

func walkRoutes(t *testing.T, guarded ...string) {
	inWorld(t, func(world *world) {
		n, _ := world.pair(3)
		w := walk{network: n, at: n.stores[2], entries: n.routeEntries(), guarded: guarded}
		n.enrol(client.Enrolment{Name: "witness", Authority: "witness", Level: treaty.ExampleLevel(n.name, 2)})
		for _, thing := range w.guarded {
			r := n.report("witness", 2, thing, guardedValue)
			r.HomeOnly = record.KindOf(thing) == "refuge"
			n.save(r)
		}
		n.save(n.report("witness", 2, "road/1", "closed"))
		good, revoked := n.tokensOfEachRole("good-"), n.tokensOfEachRole("former-")
		world.leap(15 * time.Minute)
		w.then = n.now()
		world.leap(15 * time.Minute)
		n.share("substation", "nobody")

		n.isolate(w.at, memnet.Reset)
		n.publish(metadata.NewTokenRevocation(n.operator.Root, "former-"+trust.RoleOperator))
		for role := range revoked {
			if role != trust.RoleOperator {
				w.must(n.at(n.stores[0]).Revoke(w.Context(), "former-"+role))
			}
		}
		before := n.everything()
		w.withNoLease(revoked)
		w.stillServesRoads(good[trust.RoleReader])
		n.isolate(w.at, memnet.Whole)
		time.Sleep(30 * time.Second)
		w.only(func(e routeEntry) bool { return !e.Open }).each("revoked", revoked, "", func(a walked) bool { return a.status == http.StatusUnauthorized })
		for role, token := range good {
			barred := w.only(func(e routeEntry) bool { return !e.Open && !slices.Contains(e.Roles, role) })
			barred.each("of another role", map[string]string{role: token}, "", func(a walked) bool { return a.status == http.StatusForbidden })
		}
		for _, now := range n.everything() {
			if !slices.Contains(before, now) {
				w.Errorf("a call that was refused has left this: %.400s", now)
			}
		}

		shown := 0
		w.each("with a lease", good, "", func(a walked) bool {
			shows := strings.Contains(a.body, guardedValue)
			if shows {
				shown++
			}
			return a.status != http.StatusUnauthorized && (!a.ReadOnly || a.allowed == (a.status != http.StatusForbidden)) &&
				(!shows || !slices.Contains(a.Roles, trust.RoleCrew) && !slices.Contains(a.Roles, trust.RoleSource))
		})
		if shown < 40 {
			w.Errorf("readers saw the guarded reports in only %d answers, so the walk would miss a leak", shown)
		}
	})
}

func (w walk) withNoLease(tokens map[string]string) {
	for _, query := range []string{"", "stale=true"} {
		w.each("with no lease, and "+query, tokens, query, func(a walked) bool {
			switch {
			case strings.Contains(a.body, guardedValue):
				return false
			case !a.allowed:
				return a.status == http.StatusForbidden
			case a.Unleased == httpapi.Refuses, a.Unleased == httpapi.IfStale && query == "":
				return a.status == http.StatusServiceUnavailable || a.Open && a.status == http.StatusBadRequest && query != ""
			case a.Unleased == httpapi.OwnView && !a.Open && a.status == http.StatusOK:
				return a.header.Get(answer.StaleHeader) != "" && (!strings.HasPrefix(a.path, "/v1/") || strings.Contains(a.body, `"stale":true`))
			}
			return true
		})
	}
}

func (w walk) stillServesRoads(token string) {
	for path, sample := range map[string]string{
		"/v1/fact": "thing=road/1&attribute=status", "/v1/history": "thing=road/1&attribute=status", "/v1/facts": "kind=road",
		"/v1/observations": "thing=road/1", "/v1/export": "kind=road",
	} {
		if a := w.call(routeEntry{method: http.MethodGet, path: path}, token, "stale=true", sample); !strings.Contains(a.body, "closed") {
			w.Errorf("with no lease, %s gives a %d: %.300s", path, a.status, a.body)
		}
	}
}
