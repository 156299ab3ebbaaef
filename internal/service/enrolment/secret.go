package enrolment

import (
	"context"
	"crypto/rand"

	"example.org/entente/internal/store"
)

// The secret by which the network is known to its OpenID provider is in the private lane, which no gateway is given.
const (
	secretPrefix    = store.PrivatePrefix + "client-secret/"
	secretAttribute = "secret 1"
)

// KeepSecret saves a secret under a new name, which says nothing of it. It is not used until the root signs a table with that name.
func (r *Roster) KeepSecret(ctx context.Context, secret string) (name string, _ error) {
	name = rand.Text()
	_, err := r.claim(ctx, []entry{{key: key{secretPrefix + name, secretAttribute}, Value: secret}}, false)
	return name, err
}

// Secret returns the secret of a name, or "" if the stores lack it.
func (r *Roster) Secret(ctx context.Context, name string) (string, error) {
	held, err := r.read(ctx, secretPrefix+name)
	if secrets := standing(held[secretPrefix+name], secretAttribute); len(secrets) > 0 {
		return secrets[0], nil
	}
	return "", err
}
