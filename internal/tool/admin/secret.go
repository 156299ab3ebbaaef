package admin

import (
	"context"

	"example.org/entente/client"
)

// KeepClientSecret gives the stores the secret for sign-on, and returns its name. Call Fetch first.
func (s *Session) KeepClientSecret(ctx context.Context, secret string) (name string, err error) {
	err = s.call(func(api *client.Client) (err error) {
		name, err = api.KeepClientSecret(ctx, secret)
		return err
	})
	return name, err
}
