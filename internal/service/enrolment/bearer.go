package enrolment

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
)

// bearerAttribute is of a name's own thing. Its value is a digest of what the one who got its token knew.
const bearerAttribute = "bearer 1"

func errBorne(name string) error {
	return fmt.Errorf("name: %q is %w by an officer, whose token is given only once; if it is lost, retire the name and enrol a new one, or ask for one that expires, which can only report", name, ErrTaken)
}

// Unborne returns, for each name, nil if nobody has had its token but those who knew a secret,
// or else an error that wraps ErrTaken. The first release kept no account, so all its names have had theirs.
func (r *Roster) Unborne(ctx context.Context, names []string, secret string) ([]error, error) {
	things := sourceThings(names)
	held, err := r.read(ctx, things...)
	refusals := make([]error, len(names))
	for i, thing := range things {
		if slices.ContainsFunc(held[thing], func(e entry) bool {
			return !e.Withdrawn && (e.Attribute == bearerAttribute && e.Value != digest(secret) || e.Attribute == standingAttribute && e.Attempt == 0)
		}) {
			refusals[i] = errBorne(names[i])
		}
	}
	return refusals, err
}

// Bear gives each name's token to the first who asks, and again only to a caller with the same
// secret, if there is one. It returns, for each, nil or an error that wraps ErrTaken.
func (r *Roster) Bear(ctx context.Context, names []string, secret string) ([]error, error) {
	if secret == "" {
		secret = rand.Text()
	}
	entries := make([]entry, len(names))
	for i, name := range names {
		entries[i] = entry{key: key{sourcePrefix + name, bearerAttribute}, Value: digest(secret)}
	}
	rivals, err := r.claim(ctx, entries, false)
	refusals := make([]error, len(names))
	for i, rival := range rivals {
		if rival != "" {
			refusals[i] = errBorne(names[i])
		}
	}
	return refusals, err
}
