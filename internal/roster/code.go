package roster

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"entente/internal/store"
	"entente/internal/trust"
)

const (
	codePrefix      = store.PrivatePrefix + "code/"
	holderAttribute = "holder 1"
)

// ErrNoCode means that this network never issued a code.
var ErrNoCode = errors.New("code: was not issued by this network; check for a typing mistake")

// newCode returns 80 random bits as four groups of four letters and digits.
func newCode() string {
	s := rand.Text()
	return s[:4] + "-" + s[4:8] + "-" + s[8:12] + "-" + s[12:16]
}

// Codes have no 0, 1 or 8, so those are a person's reading of O, I and B.
var typed = strings.NewReplacer("-", "", " ", "", "0", "O", "1", "I", "8", "B")

// Only digests of codes and secrets are stored, so a disk or backup gives none away.
func digest(s string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(s))) }

func codeThing(code string) string { return codePrefix + digest(typed.Replace(strings.ToUpper(code))) }

// Issue returns a new one-time code for each enrolment.
func (r *Roster) Issue(ctx context.Context, all []trust.Claims) ([]string, error) {
	codes, entries := make([]string, len(all)), make([]entry, len(all))
	for i, c := range all {
		codes[i] = newCode()
		entries[i] = entry{key{codeThing(codes[i]), standingAttribute}, standingOf(c)}
	}
	if err := r.write(ctx, entries); err != nil {
		return nil, fmt.Errorf("issue codes: %w", err)
	}
	return codes, nil
}

// Redeem gives a code to the first holder of a secret who asks, and to nobody
// else afterwards. It returns the enrolment that the code stands for.
func (r *Roster) Redeem(ctx context.Context, code, secret string) (trust.Claims, error) {
	issued := key{codeThing(code), standingAttribute}
	held, err := r.read(ctx, []entry{{key: issued}})
	if err != nil {
		return trust.Claims{}, fmt.Errorf("redeem code: %w", err)
	}
	if len(held[issued]) == 0 {
		return trust.Claims{}, ErrNoCode
	}
	rivals, err := r.claim(ctx, []entry{{key{issued.Thing, holderAttribute}, digest(secret)}})
	if err != nil {
		return trust.Claims{}, fmt.Errorf("redeem code: %w", err)
	}
	if rivals[0] != "" {
		return trust.Claims{}, fmt.Errorf("code: is %w by another device; ask for a new one", ErrTaken)
	}
	return claimsOf(held[issued][0]), nil
}
