// Package provider asks an OpenID Connect provider who a person is, by the authorization code flow with PKCE.
//
// It keeps nothing between the two steps, so any store can finish what another began. The browser holds the verifier,
// from which the nonce follows too. A store calls the provider only during a sign-in.
package provider

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/tidwall/gjson"
	"golang.org/x/oauth2"

	"example.org/entente/internal/model/signon"
)

const (
	patience  = 10 * time.Second
	maxAnswer = 1 << 20
	// keptFor is how long the provider's description of itself is used.
	keptFor = 10 * time.Minute
	// askedWithin is how long before its answer the provider must have asked who the person is.
	askedWithin = 10 * time.Minute
)

// ErrRefused means that the provider does not vouch for a sign-in. With any other error, it may not have been reached.
var ErrRefused = errors.New("the sign-in was refused")

// A Client calls the provider of whichever table it is given. Its zero value is ready, and it is safe for concurrent use.
type Client struct {
	mu   sync.Mutex
	last *discovery
}

type discovery struct {
	*oidc.Provider
	table *signon.Table
	http  *http.Client
	at    time.Time
}

func (c *Client) discover(ctx context.Context, t *signon.Table) (*discovery, error) {
	c.mu.Lock()
	d := c.last
	c.mu.Unlock()
	if d != nil && d.table == t && time.Since(d.at) < keptFor {
		return d, nil
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if t.CA != "" {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(t.CA))
	}
	d = &discovery{table: t, http: &http.Client{Transport: guarded{transport}, Timeout: patience}, at: time.Now()}
	var err error
	if d.Provider, err = oidc.NewProvider(oidc.ClientContext(ctx, d.http), t.Issuer); err == nil {
		err = signon.CheckURL(d.Endpoint().AuthURL) // a browser is sent there
	}
	if err != nil {
		return nil, fmt.Errorf("ask %s: %.300s", t.Issuer, err.Error())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = d
	return d, nil
}

// guarded makes no call in the clear, wherever the provider points, and reads only so much of an answer.
type guarded struct{ http.RoundTripper }

func (g guarded) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := signon.CheckURL(r.URL.String()); err != nil {
		return nil, err
	}
	answer, err := g.RoundTripper.RoundTrip(r)
	if err == nil {
		answer.Body = http.MaxBytesReader(nil, answer.Body, maxAnswer)
	}
	return answer, err
}

func (d *discovery) config(redirect, secret string) *oauth2.Config {
	c := &oauth2.Config{
		ClientID: d.table.ClientID, ClientSecret: secret, Endpoint: d.Endpoint(), RedirectURL: redirect,
		Scopes: append([]string{oidc.ScopeOpenID}, slices.DeleteFunc(slices.Clone(d.table.Scopes), func(s string) bool { return s == oidc.ScopeOpenID })...),
	}
	// Left to itself the library tries each way in turn, and a provider may take the second try for a replay.
	var described struct {
		Methods []string `json:"token_endpoint_auth_methods_supported"`
	}
	_ = d.Claims(&described) // with none, the standard's default holds
	if c.Endpoint.AuthStyle = oauth2.AuthStyleInParams; c.ClientSecret != "" && (described.Methods == nil || slices.Contains(described.Methods, "client_secret_basic")) {
		c.Endpoint.AuthStyle = oauth2.AuthStyleInHeader
	}
	return c
}

func nonceOf(verifier string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte("nonce of "+verifier)))
}

// Begin returns where to send a browser, the state with which it must come back, and the verifier that Finish needs.
// The provider is told to ask who it is, since its own session may be that of the last person at a shared browser.
func (c *Client) Begin(ctx context.Context, t *signon.Table, redirect string) (url, state, verifier string, _ error) {
	d, err := c.discover(ctx, t)
	if err != nil {
		return "", "", "", err
	}
	state, verifier = rand.Text(), oauth2.GenerateVerifier()
	return d.config(redirect, "").AuthCodeURL(state, oauth2.S256ChallengeOption(verifier), oidc.Nonce(nonceOf(verifier)),
		oauth2.SetAuthURLParam("prompt", "login"), oauth2.SetAuthURLParam("max_age", fmt.Sprint(askedWithin.Seconds()))), state, verifier, nil
}

// A Person is somebody for whom the provider has vouched.
type Person struct {
	Subject string // as the provider gives it
	Name    string
	Groups  []string
	Nonce   string // of this sign-in
	// Unchecked is why the provider could not be asked whether it has verified the name. Nobody is then to be given that name.
	Unchecked error
}

// Finish trades the code that a browser brought back for the provider's word.
func (c *Client) Finish(ctx context.Context, t *signon.Table, secret, redirect, code, verifier string) (none Person, _ error) {
	d, err := c.discover(ctx, t)
	if err != nil {
		return none, err
	}
	ctx = oidc.ClientContext(ctx, d.http)
	token, err := d.config(redirect, secret).Exchange(ctx, code, oauth2.VerifierOption(verifier))
	if said, is := errors.AsType[*oauth2.RetrieveError](err); is && said.ErrorCode != "" && said.Response.StatusCode < http.StatusInternalServerError {
		return none, fmt.Errorf("%w: the provider says %.60q, %.200q", ErrRefused, said.ErrorCode, said.ErrorDescription)
	} else if is {
		return none, fmt.Errorf("ask %s: %s", t.Issuer, said.Response.Status)
	} else if err != nil {
		return none, fmt.Errorf("ask %s: %w", t.Issuer, err)
	}
	raw, _ := token.Extra("id_token").(string)
	id, err := d.Verifier(&oidc.Config{ClientID: t.ClientID, SkipExpiryCheck: true}).Verify(ctx, raw)
	switch {
	case err != nil:
		return none, fmt.Errorf("%w: %.200s", ErrRefused, err.Error())
	case id.Nonce != nonceOf(verifier) || id.Subject == "":
		return none, fmt.Errorf("%w: the provider's answer is for another sign-in", ErrRefused)
	}
	var claims json.RawMessage
	if err := id.Claims(&claims); err != nil {
		return none, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if party := claim(claims, "azp"); party.Exists() && party.Str != t.ClientID {
		return none, fmt.Errorf("%w: the provider's answer is for another client", ErrRefused)
	}
	if err := checkTimes(id, claims); err != nil {
		return none, err
	}
	return d.describe(ctx, token, id, claims)
}

// checkTimes goes by the provider's own clock, if the answer shows it. The store has just fetched that answer, and its nonce is spent once.
func checkTimes(id *oidc.IDToken, claims json.RawMessage) error {
	now := id.IssuedAt
	if !claim(claims, "iat").Exists() {
		now = time.Now()
	}
	if asked := claim(claims, "auth_time"); asked.Int() > 0 && now.Sub(time.Unix(asked.Int(), 0)) > askedWithin {
		return fmt.Errorf("%w: the provider has not just asked who you are; sign in again", ErrRefused)
	} else if !id.Expiry.After(now) {
		return fmt.Errorf("%w: the provider's answer has expired", ErrRefused)
	}
	return nil
}

// describe makes a second call if the provider has left the name, the groups, or whether an address is verified to that, as many do.
func (d *discovery) describe(ctx context.Context, token *oauth2.Token, id *oidc.IDToken, claims json.RawMessage) (Person, error) {
	t, sources := d.table, []json.RawMessage{claims}
	whole := claim(claims, t.NameClaim).Exists() && claim(claims, t.GroupsClaim).Exists()
	if d.UserInfoEndpoint() == "" || whole && (t.NameClaim != "email" || claim(claims, "email_verified").Exists()) {
		return personOf(t, id, sources)
	}
	info, err := d.UserInfo(ctx, oauth2.StaticTokenSource(token))
	if err != nil {
		if err = fmt.Errorf("ask %s about the person: %.200s", t.Issuer, err.Error()); !whole {
			return Person{}, err
		}
		p, refusal := personOf(t, id, sources)
		p.Unchecked = err
		return p, refusal
	}
	if sources = append(sources, nil); info.Subject != id.Subject || info.Claims(&sources[1]) != nil {
		return Person{}, fmt.Errorf("%w: the provider describes another person", ErrRefused)
	}
	return personOf(t, id, sources)
}

// personOf takes each claim from the first source that has it.
func personOf(t *signon.Table, id *oidc.IDToken, sources []json.RawMessage) (Person, error) {
	first := func(name string) (found gjson.Result) {
		for i := 0; i < len(sources) && !found.Exists(); i++ {
			found = claim(sources[i], name)
		}
		return found
	}
	p := Person{Subject: id.Subject, Name: first(t.NameClaim).Str, Nonce: id.Nonce}
	for _, group := range first(t.GroupsClaim).Array() {
		p.Groups = append(p.Groups, group.String())
	}
	switch {
	case t.NameClaim == "email" && slices.ContainsFunc(sources, func(claims json.RawMessage) bool { return doubtsAddress(claims, p.Name) }):
		return p, fmt.Errorf("%w: the provider has not verified your e-mail address", ErrRefused)
	case p.Name == "":
		return p, fmt.Errorf("%w: the provider gave no %q, so check the table's name_claim and scopes", ErrRefused, t.NameClaim)
	case p.Groups == nil && claim(sources[0], "_claim_names").Get(gjson.Escape(t.GroupsClaim)).Exists():
		return p, fmt.Errorf("%w: the provider left your groups out, as it does if they are many; "+
			"your operator can have it send only those of this application, or set groups_claim to \"roles\"", ErrRefused)
	}
	return p, nil
}

// doubtsAddress reports whether some claims say that an address is unverified, or that the verified one is another.
func doubtsAddress(claims json.RawMessage, address string) bool {
	verified, own := claim(claims, "email_verified"), claim(claims, "email")
	return verified.Exists() && (!verified.Bool() || own.Exists() && !strings.EqualFold(own.Str, address))
}

// claim finds one by its whole name, which may be a URL, or else by a path with dots.
func claim(claims json.RawMessage, name string) gjson.Result {
	if whole := gjson.GetBytes(claims, gjson.Escape(name)); whole.Exists() {
		return whole
	}
	return gjson.GetBytes(claims, name)
}
