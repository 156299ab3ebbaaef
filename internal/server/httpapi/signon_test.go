package httpapi_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/signon"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/admin"
)

// A laxProvider checks nothing: it answers any code, as often as it is asked, with that code as the ID token.
type laxProvider struct {
	labtest.Lab
	t        *testing.T
	server   *httptest.Server
	key      *ecdsa.PrivateKey
	clientID string
	info     atomic.Value // the text that UserInfo gives, or "" if it fails
}

func newLaxProvider(t *testing.T, l labtest.Lab) *laxProvider {
	p := &laxProvider{Lab: l, t: t, clientID: "entente"}
	p.key, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	described := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: p.key.Public(), KeyID: "k", Algorithm: oidc.ES256}}, Algorithms: []string{oidc.ES256}}
	p.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch info, set := p.info.Load().(string); {
		case r.URL.Path == "/userinfo" && set && info == "":
			http.Error(w, "", http.StatusServiceUnavailable)
			return
		case r.URL.Path == "/userinfo" && set:
			fmt.Fprint(w, info)
			return
		case strings.HasSuffix(r.URL.Path, "openid-configuration") && set:
			fmt.Fprintf(w, `{"issuer":%[1]q,"authorization_endpoint":"%[1]s/auth","token_endpoint":"%[1]s/token","jwks_uri":"%[1]s/keys",`+
				`"userinfo_endpoint":"%[1]s/userinfo","id_token_signing_alg_values_supported":["ES256"]}`, p.server.URL)
			return
		case r.URL.Path != "/token":
			described.ServeHTTP(w, r)
			return
		}
		if _, secret, _ := r.BasicAuth(); secret != url.QueryEscape("a secret of the client") {
			http.Error(w, "", http.StatusUnauthorized)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"access_token":"a","id_token":%q}`, r.FormValue("code"))
	}))
	t.Cleanup(p.server.Close)
	described.SetIssuer(p.server.URL)
	p.sign("")
	return p
}

func (p *laxProvider) sign(more string) {
	table, err := signon.Parse(fmt.Appendf(nil, `issuer = %q
		client_id = %q
		client_secret = "a secret of the client"
		group = [{ name = "it", role = "operator" }, { name = "duty", role = "officer", authority = "EOC", level = "commander" },
			{ name = "roads", role = "crew", authority = "Roads", level = "responder" }]
		%s`, p.server.URL, p.clientID, more))
	must(p.t, err)
	n, err := admin.Load(p.Networks["norvale"].Folder)
	must(p.t, err)
	held, err := p.Operator("norvale").Documents(p.t.Context())
	must(p.t, err)
	for _, document := range held {
		must(p.t, n.Add(document))
	}
	table.SecretName, err = p.Operator("norvale").KeepClientSecret(p.t.Context(), table.ClientSecret)
	must(p.t, err)
	document := metadata.NewSignOn(n.State, n.Root, table)
	if must(p.t, n.Add(document)); strings.Contains(fmt.Sprint(metadata.SignOn(n.State)), table.ClientSecret) {
		p.t.Error("the secret is in a document, which every gateway is given")
	}
	must(p.t, p.Operator("norvale").Publish(p.t.Context(), document))
}

type claims = map[string]any

// answer returns what a browser would bring back, if the provider vouched for ann with some claims changed.
func (p *laxProvider) answer(changed claims) client.SignInEnd {
	end := client.SignInEnd{SignInStart: client.SignInStart{Redirect: "https://console.example/"}}
	started, err := p.Operator("norvale").As("").StartSignIn(p.t.Context(), end.SignInStart)
	must(p.t, err)
	sent, _ := url.Parse(started.URL)
	all := claims{
		"iss": p.server.URL, "aud": "entente", "sub": "1", "email": "ann@example.gov", "groups": []string{"duty"},
		"nonce": sent.Query().Get("nonce"), "exp": time.Now().Add(1000 * time.Hour).Unix(),
	}
	maps.Copy(all, changed)
	text, _ := json.Marshal(all)
	end.Code, end.Verifier = oidctest.SignIDToken(p.key, "k", oidc.ES256, string(text)), started.Verifier
	return end
}

func (p *laxProvider) finish(end client.SignInEnd) (token string, status int) {
	signedIn, err := p.Operator("norvale").As("").FinishSignIn(p.t.Context(), end)
	if refusal, is := errors.AsType[*client.Error](err); is {
		return "", refusal.Status
	}
	must(p.t, err)
	return signedIn.Token, http.StatusOK
}

func (p *laxProvider) signIn(changed claims) *client.Client {
	p.t.Helper()
	token, status := p.finish(p.answer(changed))
	if token == "" {
		p.t.Fatalf("%v is refused with %d", changed, status)
	}
	return p.Operator("norvale").As(token)
}

func (p *laxProvider) refuses(why string, want int, end client.SignInEnd) {
	p.t.Helper()
	if _, status := p.finish(end); status != want {
		p.t.Errorf("%s gets %d, want %d", why, status, want)
	}
}

func TestWrongExpiredAndReplayedSignInsAreRefused(t *testing.T) {
	p := newLaxProvider(t, labtest.Start(t, 1, 1, "norvale"))
	for why, changed := range map[string]claims{
		"another issuer": {"iss": "https://other.example"}, "another audience": {"aud": "other"}, "another client": {"azp": "other"},
		"an expired answer": {"exp": time.Now().Add(-time.Minute).Unix()}, "another nonce": {"nonce": "other"}, "no nonce": {"nonce": ""},
		"no subject": {"sub": ""}, "no name": {"email": ""}, "an unverified address": {"email_verified": false},
		"an answer that had expired as it was made": {"iat": time.Now().Add(2000 * time.Hour).Unix()},
		"an earlier person's session":               {"iat": time.Now().Unix(), "auth_time": time.Now().Add(-time.Hour).Unix()},
		"groups that are left out":                  {"groups": nil, "_claim_names": claims{"groups": "src1"}},
	} {
		p.refuses(why, http.StatusUnauthorized, p.answer(changed))
	}
	p.refuses("a stranger", http.StatusForbidden, p.answer(claims{"groups": []string{"interns"}}))
	p.refuses("a deputy's name", http.StatusForbidden, p.answer(claims{"email": "cy (operator, as commander)"}))

	stolen := p.answer(nil)
	stolen.Verifier = p.answer(nil).Verifier
	p.refuses("a code from another browser", http.StatusUnauthorized, stolen)
	own := p.key
	p.key, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	p.refuses("another key", http.StatusUnauthorized, p.answer(nil))
	p.key = own
	twice := p.answer(nil)
	p.refuses("a true answer", http.StatusOK, twice)
	p.refuses("its replay", http.StatusUnauthorized, twice)
}

func TestAPersonStaysOneWitness(t *testing.T) {
	p := newLaxProvider(t, labtest.Start(t, 1, 1, "norvale"))
	operator := p.Operator("norvale")
	is := func(c *client.Client, want string) {
		t.Helper()
		if me, err := c.Me(t.Context()); !strings.Contains(fmt.Sprint(me, err), want) {
			t.Errorf("the token is %v, %v, want %s", me, err, want)
		}
	}
	is(p.signIn(nil), "ann@example.gov officer EOC commander")
	is(p.signIn(claims{"email": "married@example.gov", "groups": "roads"}), "ann@example.gov crew Roads responder")
	if sources, err := operator.Sources(t.Context()); err != nil || len(sources) != 1 || sources[0].Role != "crew" {
		t.Errorf("the roster is %+v, %v", sources, err)
	}
	p.refuses("another person with the same address", http.StatusForbidden, p.answer(claims{"sub": "2"}))
	if _, err := operator.Enrol(t.Context(), client.Enrolment{Name: "ann@example.gov", Role: "crew", Authority: "Roads", Level: "responder"}); !client.Refused(err) {
		t.Errorf("an operator who asks for a person's token gets %v", err)
	}
	_, err := operator.Enrol(t.Context(), client.Enrolment{Name: "gauge", Authority: "Roads", Level: "responder"})
	must(t, err)
	p.refuses("a person with a device's name", http.StatusForbidden, p.answer(claims{"sub": "3", "email": "gauge"}))

	promoted := p.signIn(claims{"groups": []string{"duty", "it"}})
	is(promoted, "ann@example.gov operator")
	_, err = operator.Retire(t.Context(), "ann@example.gov")
	must(t, err)
	is(promoted, "retired")
	p.refuses("a retired person", http.StatusForbidden, p.answer(claims{"email": "new@example.gov", "groups": "it"}))
	p.sign(`rename = [{ from = "ann@example.gov", to = "ann 2" }]`)
	p.refuses("a retired person whose address is renamed", http.StatusForbidden, p.answer(nil))
	is(p.signIn(claims{"sub": "2"}), "ann 2 officer")
	is(p.signIn(claims{"sub": "2", "email": "married@example.gov"}), "ann 2 officer")
	p.sign(`rename = [{ subject = "1", to = "ann 3" }]`)
	p.refuses("a newcomer with the address of a renamed person", http.StatusForbidden, p.answer(claims{"sub": "4"}))
	is(p.signIn(nil), "ann 3 officer")
}

func TestTokensExpireByTheNetworksTimeAndTheLogHasNoSecret(t *testing.T) {
	p := newLaxProvider(t, labtest.Start(t, 3, 1, "norvale"))
	operator, end := p.Operator("norvale"), p.answer(claims{"groups": "it"})
	token, _ := p.finish(end)
	deputy, err := operator.As(token).Enrol(t.Context(), client.Enrolment{Name: "ann@example.gov (operator, as commander)", Role: "officer", Authority: "EOC", Level: "commander"})
	must(t, err)
	visitor, err := operator.Enrol(t.Context(), client.Enrolment{Name: "visitor", Role: "reader", Lasts: 16 * 3600})
	must(t, err)
	codes, err := operator.Codes(t.Context(), []client.Enrolment{{Name: "crew", Authority: "Roads", Level: "responder"}})
	must(t, err)
	p.server.Close()
	answers := func(want int) {
		t.Helper()
		labtest.Await(t, fmt.Sprint("every store to answer ", want), func() bool {
			return !slices.ContainsFunc(p.Networks["norvale"].URLs, func(store string) bool {
				return slices.ContainsFunc([]string{token, deputy, visitor}, func(token string) bool {
					status, _, _ := p.Get(store+"/v1/facts?kind=road&text=refuge", token)
					return status != want
				})
			})
		})
	}
	p.Do("skew", "norvale", "48h")
	p.Do("advance", "15h")
	answers(http.StatusOK)
	p.Do("advance", "2h")
	answers(http.StatusUnauthorized)
	p.Get(p.Networks["norvale"].URLs[0]+"/v1/export?format=csv&thing="+visitor, p.Networks["norvale"].OperatorToken)
	p.Get(p.Networks["norvale"].URLs[0]+"/v1/observations?thing="+visitor, p.Networks["norvale"].OperatorToken)

	var log []byte
	labtest.Await(t, "the audit log", func() bool {
		log = nil
		for _, store := range p.Networks["norvale"].URLs {
			_, _, lines := p.Get(store+"/v1/audit", p.Networks["norvale"].OperatorToken)
			log = append(log, lines...)
		}
		return !slices.ContainsFunc([]string{
			`"kind":"act","name":"ann@example.gov","role":"operator"`, `"subjects":["visitor: reader"]`, `"kind":"read","name":"visitor"`,
			`"kind":"refusal","name":"visitor"`, "token has expired", `"kind":"export"`,
		}, func(want string) bool { return !bytes.Contains(log, []byte(want)) })
	})
	for _, secret := range []string{"ent1_", end.Code, end.Verifier, codes[0].Code, "secret of the client", "refuge"} {
		if bytes.Contains(log, []byte(secret)) {
			t.Errorf("the log has %.20q:\n%s", secret, log)
		}
	}
}

func TestTheProvidersClockNeedNotAgreeWithTheStores(t *testing.T) {
	p := newLaxProvider(t, labtest.Start(t, 1, 1, "norvale"))
	for _, ahead := range []time.Duration{-time.Hour, time.Hour} {
		now := time.Now().Add(ahead).Unix()
		p.signIn(claims{"iat": now, "nbf": now, "auth_time": now, "exp": now + 300})
	}
}

func TestAnAddressThatUserInfoCallsUnverifiedIsNobodysName(t *testing.T) {
	p := newLaxProvider(t, labtest.Start(t, 1, 1, "norvale"))
	p.info.Store(`{"sub":"2","email":"ann@example.gov","email_verified":false}`)
	p.refuses("an unverified address", http.StatusUnauthorized, p.answer(claims{"sub": "2"}))
	p.info.Store(`{"sub":"2","email":"bo@example.gov","email_verified":true}`)
	p.refuses("an address beside the verified one", http.StatusUnauthorized, p.answer(claims{"sub": "2"}))
	p.info.Store("")
	p.refuses("an address that cannot be checked", http.StatusForbidden, p.answer(claims{"sub": "2"}))
	p.info.Store(`{"sub":"1","email":"ann@example.gov","email_verified":true}`)
	p.signIn(nil)
	p.info.Store("")
	p.signIn(nil) // who has a name needs no check of it
}

func TestSigningOutEndsTheTokenOfThatSignInAtEveryStore(t *testing.T) {
	p := newLaxProvider(t, labtest.Start(t, 3, 1, "norvale"))
	operator := p.Operator("norvale")
	token, _ := p.finish(p.answer(claims{"groups": "it"}))
	deputy, err := operator.As(token).Enrol(t.Context(), client.Enrolment{Name: "ann@example.gov (operator, as commander)", Role: "officer", Authority: "EOC", Level: "commander"})
	must(t, err)
	p.Do("advance", "1m")
	elsewhere, _ := p.finish(p.answer(claims{"groups": "it"}))
	visitor, err := operator.Enrol(t.Context(), client.Enrolment{Name: "visitor", Role: "reader", Lasts: 3600})
	must(t, err)
	for _, leaving := range []string{token, visitor, p.Networks["norvale"].OperatorToken} {
		if ended, err := operator.As(leaving).SignOut(t.Context()); err != nil || ended != (leaving == token) {
			t.Errorf("a sign-out gives %v, %v", ended, err)
		}
	}
	for _, store := range p.Networks["norvale"].URLs {
		for token, want := range map[string]int{token: http.StatusUnauthorized, deputy: http.StatusUnauthorized, elsewhere: http.StatusOK, visitor: http.StatusOK} {
			status := 0
			labtest.Await(t, "an answer", func() bool {
				status, _, _ = p.Get(store+"/v1/facts", token)
				return status != http.StatusServiceUnavailable
			})
			if status != want {
				t.Errorf("%+v gets %d, want %d", trust.ClaimsOf(token), status, want)
			}
		}
	}
}

func TestAPersonKeepsTheirNameWhenANewClientGivesThemAnotherSubject(t *testing.T) {
	p := newLaxProvider(t, labtest.Start(t, 1, 1, "norvale"))
	p.signIn(claims{"oid": "5f1c"})
	p.clientID = "entente-2"
	p.sign("")
	_, status := p.finish(p.answer(claims{"oid": "5f1c", "aud": p.clientID, "sub": "for the new client"}))
	knownissue.Shows(t, "new-client-id-needs-a-rename-for-everybody", status == http.StatusForbidden, "the sign-in gets %d", status)
}
