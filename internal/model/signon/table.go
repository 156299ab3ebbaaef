// Package signon is a network's table for single sign-on: which OpenID provider vouches for its people, and what each group there may do here.
package signon

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"example.org/entente/internal/model/tomlfile"
)

// A Table is what the root signs.
type Table struct {
	Issuer       string   `json:"issuer"`
	ClientID     string   `json:"client_id"`
	ClientSecret string   `json:"-"` // gateways hold documents too, so only the stores keep it, under SecretName
	SecretName   string   `json:"client_secret_name,omitempty"`
	CA           string   `json:"ca,omitempty"` // in PEM, if the system does not trust the provider's
	Scopes       []string `json:"scopes"`
	NameClaim    string   `json:"name_claim"`
	GroupsClaim  string   `json:"groups_claim"`
	Groups       []Group  `json:"groups"`
	// Named gives a name to the provider's subject.
	Named map[string]string `json:"named,omitempty"`
	// Renamed gives a new name to a newcomer whose own is taken. It moves nobody who has a name, since two people may have had that address.
	Renamed map[string]string `json:"renamed,omitempty"`
}

// A Group is one of the provider's, and the standing of its members.
type Group struct {
	Name      string `json:"name"`
	Role      string `json:"role"`
	Authority string `json:"authority,omitempty"`
	Level     string `json:"level,omitempty"`
	ShiftMS   int64  `json:"shift_ms"` // how long a token lasts
}

// Reports is whether the group's members are sources.
func (g Group) Reports() bool { return g.Role == "crew" || g.Role == "officer" }

var roles = []string{"reader", "crew", "officer", "operator"}

const (
	defaultShift = 16 * time.Hour
	longestShift = 31 * 24 * time.Hour
	maxFile      = 256 << 10
)

// Parse reads a table as an operator writes it.
func Parse(text []byte) (*Table, error) {
	return tomlfile.Read("sign-on table", text, maxFile, func(top tomlfile.Setting) *Table {
		top.Table("issuer", "client_id", "client_secret", "ca", "scopes", "name_claim", "groups_claim", "shift", "group", "rename")
		t := &Table{
			Issuer: top.Get("issuer").Text(), ClientID: top.Get("client_id").Text(), ClientSecret: optional(top.Get("client_secret")),
			NameClaim: cmp.Or(optional(top.Get("name_claim")), "email"), GroupsClaim: cmp.Or(optional(top.Get("groups_claim")), "groups"),
			Scopes: []string{"email", "profile"}, Named: map[string]string{}, Renamed: map[string]string{},
		}
		if err := CheckURL(t.Issuer); err != nil {
			top.Get("issuer").Fail("%v", err)
		}
		if ca := top.Get("ca"); ca.Present() {
			if t.CA, _ = ca.Value.(string); !x509.NewCertPool().AppendCertsFromPEM([]byte(t.CA)) {
				ca.Want("the text of a certificate in PEM, between triple quotes")
			}
		}
		if scopes := top.Get("scopes"); scopes.Present() {
			t.Scopes = []string{}
			for _, scope := range scopes.List(0, 32) {
				t.Scopes = append(t.Scopes, scope.Text())
			}
		}
		shift, seen := shiftOf(top.Get("shift"), defaultShift), map[string]bool{}
		for _, g := range top.Get("group").List(1, 1000) {
			t.Groups = append(t.Groups, readGroup(g, shift, seen))
		}
		for _, r := range top.Get("rename").List(0, 10_000) {
			if r.Table("subject", "from", "to"); !r.Get("from").Present() {
				t.Named[r.Get("subject").Text()] = r.Get("to").Text()
			} else if t.Renamed[r.Get("from").Text()] = r.Get("to").Text(); r.Get("subject").Present() {
				r.Get("from").Fail("cannot stand beside subject")
			}
		}
		return t
	})
}

func readGroup(s tomlfile.Setting, shift time.Duration, seen map[string]bool) Group {
	s.Table("name", "role", "authority", "level", "shift")
	g := Group{Name: s.Get("name").Unique(seen), Role: roles[max(s.Get("role").Choice(roles...), 0)], ShiftMS: shiftOf(s.Get("shift"), shift).Milliseconds()}
	if g.Reports() {
		g.Authority, g.Level = s.Get("authority").Text(), s.Get("level").Text()
	} else if s.Get("level").Present() {
		s.Get("level").Fail("is only for a crew or an officer")
	}
	return g
}

func optional(s tomlfile.Setting) string {
	if !s.Present() {
		return ""
	}
	return s.Text()
}

func shiftOf(s tomlfile.Setting, otherwise time.Duration) time.Duration {
	if !s.Present() {
		return otherwise
	}
	shift := s.Duration(time.Minute)
	if shift > longestShift {
		s.Fail("must be at most 31 days")
	}
	return shift
}

// CheckURL refuses an address of the provider that others could read or answer.
func CheckURL(address string) error {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" {
		return errors.New("must be a URL, such as https://login.example.gov")
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	if u.Scheme != "https" && (u.Scheme != "http" || !ip.IsLoopback() && u.Hostname() != "localhost") {
		return errors.New("must be https, or http to a loopback address")
	}
	return nil
}

// Check says why a signed table cannot be used.
func (t *Table) Check() error {
	for _, g := range t.Groups {
		if !slices.Contains(roles, g.Role) || g.ShiftMS <= 0 || g.ShiftMS > longestShift.Milliseconds() {
			return fmt.Errorf("group %.80q has no known role, or no shift", g.Name)
		}
	}
	return CheckURL(t.Issuer)
}

// Match returns the first group of the table to which a person belongs, among those that fit.
func (t *Table) Match(groups []string, fits func(Group) bool) (Group, bool) {
	for _, g := range t.Groups {
		if slices.Contains(groups, g.Name) && fits(g) {
			return g, true
		}
	}
	return Group{}, false
}

// Renames returns a name, and then each that Renamed makes of it in turn.
func (t *Table) Renames(name string) []string {
	names := []string{name}
	for next := t.Renamed[name]; next != "" && !slices.Contains(names, next); next = t.Renamed[next] {
		names = append(names, next)
	}
	return names
}
