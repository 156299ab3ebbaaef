package enrolment

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
)

// A person who signs on is known by the provider's subject, which lasts. They keep the name of their first sign-in, and so stay one witness.
const (
	personPrefix    = store.PrivatePrefix + "person/"
	signInPrefix    = store.PrivatePrefix + "sign-in/"
	nameAttribute   = "name 1"
	personAttribute = "person 1" // of a name's own thing
)

// ErrReplayed means that a sign-in has been used before.
var ErrReplayed = errors.New("this sign-in has been used already; sign in again")

// Spend lets each sign-in through once.
func (r *Roster) Spend(ctx context.Context, nonce string) error {
	rivals, err := r.claim(ctx, []entry{{key: key{signInPrefix + digest(nonce), "spent 1"}, Value: rand.Text()}}, false)
	if err == nil && rivals[0] != "" {
		return ErrReplayed
	}
	return err
}

// NameOf returns the name under which a subject first signed on, or "".
func (r *Roster) NameOf(ctx context.Context, subject string) (string, error) {
	thing := personPrefix + digest(subject)
	held, err := r.read(ctx, thing)
	if names := standing(held[thing], nameAttribute); len(names) > 0 {
		return names[0], nil
	}
	return "", err
}

// LastHeld returns the last of some names that a subject has been given, or else the first.
func (r *Roster) LastHeld(ctx context.Context, subject string, names []string) (string, error) {
	things := sourceThings(names[1:])
	held, err := r.read(ctx, things...)
	for i, thing := range slices.Backward(things) {
		if slices.Contains(standing(held[thing], personAttribute), digest(subject)) {
			return names[1+i], nil
		}
	}
	return names[0], err
}

// Admit gives a subject a name for good, and enrols that with a standing in place of any earlier one.
// first is the subject's name before any renaming. It fails with ErrTaken if the name is somebody else's.
func (r *Roster) Admit(ctx context.Context, subject, first string, c trust.Claims) error {
	person, thing := digest(subject), sourcePrefix+c.Name
	held, err := r.read(ctx, thing, personPrefix+person)
	if err != nil {
		return err
	}
	claims := []entry{{key: key{thing, personAttribute}, Value: person}, {key: key{personPrefix + person, nameAttribute}, Value: first}}
	for _, claim := range claims { // one at a time, so that nobody is bound to a name that they cannot have
		own := held[claim.Thing]
		if slices.Equal(standing(own, claim.Attribute), []string{claim.Value}) {
			continue
		}
		rivals := standing(own, standingAttribute)
		if rivals == nil {
			rivals, err = r.claim(ctx, []entry{claim}, false)
		}
		if err != nil {
			return err
		} else if rivals[0] != "" {
			return fmt.Errorf("the name %q is %w by somebody else", c.Name, ErrTaken)
		}
	}
	var changes []entry
	for _, e := range held[thing] {
		if e.Attribute == standingAttribute && !e.Withdrawn && e.Value != standingOf(c) {
			changes = append(changes, e.withdrawal())
		}
	}
	if err := r.write(ctx, changes); err != nil {
		return err
	}
	_, err = r.claim(ctx, []entry{{key: key{thing, standingAttribute}, Value: standingOf(c)}}, true) // a rival is the same person's other sign-in
	return err
}

// People returns, for each name, an error that wraps ErrTaken if it is that of a person who signs on, and otherwise nil.
func (r *Roster) People(ctx context.Context, all []trust.Claims) ([]error, error) {
	things := make([]string, len(all))
	for i, c := range all {
		things[i] = sourcePrefix + c.Name
	}
	held, err := r.read(ctx, things...)
	refusals := make([]error, len(all))
	for i, thing := range things {
		if standing(held[thing], personAttribute) != nil {
			refusals[i] = fmt.Errorf("name: %q is %w by a person who signs on; enrol under another, or ask for a token that expires, with their authority and level, which can only report", all[i].Name, ErrTaken)
		}
	}
	return refusals, err
}
