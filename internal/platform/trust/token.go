package trust

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// The roles of bearer tokens.
const (
	RoleSource   = "source"   // reports
	RoleCrew     = "crew"     // is a source, and also finds things by name and place
	RoleOfficer  = "officer"  // is a source, and also reads
	RoleRelay    = "relay"    // reads, and only retells: what it reports is never first-hand
	RoleReader   = "reader"   // reads
	RoleMap      = "map"      // reads only the shareable layers of a web map, so its token may be public
	RoleOperator = "operator" // reads, enrols, revokes and publishes
)

// MaxClaim bounds each text of a token, in bytes.
const MaxClaim = 256

const (
	tokenPrefix = "ent1_"
	reportsOnly = " reports only" // follows the deadline
	maxToken    = 2048
	// maxVerified bounds a TokenChecker's memory, at about 70 MB.
	maxVerified = 1 << 21
)

var tokenEncoding = base64.RawURLEncoding.Strict()

// ErrBadToken means that a token is malformed, or was not signed by this network.
var ErrBadToken = errors.New("token is not valid for this network")

// ErrTokenKey is the ErrBadToken of a token whose key is not among those that may sign one.
var ErrTokenKey = fmt.Errorf("%w", ErrBadToken)

var errFormerRoot = fmt.Errorf("%w: a rotation has replaced the root that signed it, and a restore can bring one; "+
	"make a new token with the folder that has the new root", ErrBadToken)

// Claims are what a bearer token says of its holder.
type Claims struct {
	Role string
	// Name is the source, or a label by which another kind of token is revoked.
	Name             string
	Authority, Level string // required of a source
	Ends             Deadline
	// ReportsOnly marks a token that an operator has had in a person's name, for the reports that wait. It needs a deadline.
	ReportsOnly bool
}

// A Deadline is a moment on the network's own timeline. The zero Deadline never comes.
type Deadline struct {
	Era uint64
	MS  int64 // since the era's zero
}

// Reports is whether the holder is a source, with an authority and a level.
func (c Claims) Reports() bool {
	return c.Role == RoleSource || c.Role == RoleCrew || c.Role == RoleOfficer || c.Role == RoleRelay
}

// Check says why no token may hold these claims.
func (c Claims) Check() error {
	if !c.Reports() && c.Role != RoleReader && c.Role != RoleMap && c.Role != RoleOperator {
		return fmt.Errorf("role: %.40q is not %s, %s, %s, %s, %s, %s or %s", c.Role, RoleSource, RoleCrew, RoleOfficer, RoleRelay, RoleReader, RoleMap, RoleOperator)
	}
	for _, f := range [...]struct {
		name, text string
		required   bool
	}{{"name", c.Name, true}, {"authority", c.Authority, c.Reports()}, {"level", c.Level, c.Reports()}} {
		switch {
		case f.required && f.text == "":
			return fmt.Errorf("%s: is empty", f.name)
		case len(f.text) > MaxClaim:
			return fmt.Errorf("%s: is over %d bytes", f.name, MaxClaim)
		case !utf8.ValidString(f.text) || strings.ContainsFunc(f.text, unicode.IsControl):
			return fmt.Errorf("%s: holds a control character or is not UTF-8", f.name)
		}
	}
	return nil
}

func tokenPurpose(network string) string { return "token of " + network }

// Token implements Signer. A token is "ent1_" and then, in unpadded base64url,
// the signer's KeyID, the four claims with newlines between, and the signature
// of both. The same signer and claims always give the same token.
func (k *keyholder) Token(c Claims) (string, error) { return k.SerialToken(c, "") }

// SerialToken is Token with a serial, which tells it from others of the same claims. That is a fifth line, unless it is empty.
func (k *keyholder) SerialToken(c Claims, serial string) (string, error) {
	if err := c.Check(); err != nil {
		return "", err
	}
	signed := fmt.Appendf(nil, "%s%s\n%s\n%s\n%s", k.id[:], c.Role, c.Name, c.Authority, c.Level)
	if c.Ends != (Deadline{}) {
		signed = fmt.Appendf(signed, "\n%s\n%d %d", serial, c.Ends.Era, c.Ends.MS)
		if c.ReportsOnly {
			signed = append(signed, reportsOnly...)
		}
	} else if serial != "" {
		signed = fmt.Appendf(signed, "\n%s", serial)
	}
	return tokenPrefix + tokenEncoding.EncodeToString(append(signed, k.Sign(tokenPurpose(k.anchor.Network), signed)...)), nil
}

// IssueOf returns the signer and the serial of a token which has passed its Check.
func IssueOf(token string) (signer KeyID, serial string) {
	raw, err := tokenEncoding.DecodeString(strings.TrimPrefix(token, tokenPrefix))
	if err != nil || len(raw) < len(KeyID{})+ed25519.SignatureSize {
		return signer, ""
	}
	_, serial = readClaims(raw)
	return KeyID(raw), serial
}

func readClaims(raw []byte) (c Claims, serial string) {
	serial = string(raw[len(KeyID{}) : len(raw)-ed25519.SignatureSize])
	for _, field := range []*string{&c.Role, &c.Name, &c.Authority, &c.Level} {
		*field, serial, _ = strings.Cut(serial, "\n")
	}
	serial, ends, expires := strings.Cut(serial, "\n")
	if ends, c.ReportsOnly = strings.CutSuffix(ends, reportsOnly); expires {
		if _, err := fmt.Sscanf(ends, "%d %d", &c.Ends.Era, &c.Ends.MS); err != nil {
			c.Ends = Deadline{Era: 1} // long ago
		}
	}
	return c, serial
}

// ClaimsOf returns those of a token whose signature has been checked.
func ClaimsOf(token string) (c Claims) {
	if raw, err := tokenEncoding.DecodeString(strings.TrimPrefix(token, tokenPrefix)); err == nil && len(raw) >= len(KeyID{})+ed25519.SignatureSize {
		c, _ = readClaims(raw)
	}
	return c
}

// TokenKeys says whose tokens count.
type TokenKeys interface {
	Home() string
	// TokenKey finds a key whose tokens are good now.
	TokenKey(KeyID) (PublicKey, bool)
	// WasRoot reports whether a key has ever been the network's root.
	WasRoot(KeyID) bool
}

// A TokenChecker checks one network's tokens, and remembers which signatures it
// has verified. Its zero value is ready, and it is safe for concurrent use.
type TokenChecker struct {
	mu       sync.RWMutex
	verified map[[16]byte]struct{}
}

// Check returns a token's claims, or ErrBadToken. It knows nothing of revocation.
func (t *TokenChecker) Check(token string, keys TokenKeys) (Claims, error) {
	text, ok := strings.CutPrefix(token, tokenPrefix)
	if !ok || len(text) > maxToken {
		return Claims{}, ErrBadToken
	}
	raw, err := tokenEncoding.DecodeString(text)
	end := len(raw) - ed25519.SignatureSize
	if err != nil || end < len(KeyID{}) || len(text) != tokenEncoding.EncodedLen(len(raw)) { // the decoder skips newlines
		return Claims{}, ErrBadToken
	}
	key, ok := keys.TokenKey(KeyID(raw))
	if !ok && keys.WasRoot(KeyID(raw)) {
		return Claims{}, errFormerRoot
	} else if !ok {
		return Claims{}, ErrTokenKey
	}
	sum := sha256.Sum256(raw)
	id := [16]byte(sum[:])
	t.mu.RLock()
	_, verified := t.verified[id]
	t.mu.RUnlock()
	if !verified && !key.Verify(tokenPurpose(keys.Home()), raw[:end], raw[end:]) {
		return Claims{}, ErrBadToken
	}
	c, _ := readClaims(raw)
	if !verified {
		if c.Check() != nil {
			return Claims{}, ErrBadToken
		}
		t.remember(id)
	}
	return c, nil
}

func (t *TokenChecker) remember(id [16]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.verified == nil || len(t.verified) >= maxVerified {
		t.verified = map[[16]byte]struct{}{}
	}
	t.verified[id] = struct{}{}
}
