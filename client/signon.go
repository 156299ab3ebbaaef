package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"

	"example.org/entente/internal/format/apitypes"
)

type (
	// A SignInStart begins a sign-in through the network's OpenID provider.
	SignInStart = apitypes.SignInStart
	// SignInStarted is the answer to one.
	SignInStarted = apitypes.SignInStarted
	// A SignInEnd finishes it, with what the provider sent back.
	SignInEnd = apitypes.SignInEnd
	// An AuditEntry is one line of a store's audit log.
	AuditEntry = apitypes.AuditEntry
)

// StartSignIn returns where a person signs in. It needs no token.
func (c *Client) StartSignIn(ctx context.Context, start SignInStart) (*SignInStarted, error) {
	return post[SignInStarted](ctx, c, "/v1/sign-on/start", start)
}

// FinishSignIn trades the provider's code for a token that lasts one shift.
func (c *Client) FinishSignIn(ctx context.Context, end SignInEnd) (*Enrolled, error) {
	return post[Enrolled](ctx, c, "/v1/sign-on/finish", end)
}

// SignOut ends the client's token, if a sign-in gave it, and reports whether it has.
func (c *Client) SignOut(ctx context.Context) (ended bool, _ error) {
	out, err := post[apitypes.SignedOut](ctx, c, "/v1/sign-on/end", struct{}{})
	return err == nil && out.Ended, err
}

// Audit yields the audit log of one store, so give the client one URL. Its parameters are from, name and kind.
func (c *Client) Audit(ctx context.Context, yield func(AuditEntry), options ...ReadOption) error {
	_, err := c.download(ctx, io.Discard, "/v1/audit", query(options), func(r io.Reader) error {
		for lines := json.NewDecoder(r); ; {
			var e AuditEntry
			if err := lines.Decode(&e); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			yield(e)
		}
	})
	return err
}

// KeepClientSecret gives the stores the secret by which the provider knows the network, and returns its name for the signed table.
func (c *Client) KeepClientSecret(ctx context.Context, secret string) (name string, _ error) {
	kept, err := post[apitypes.SecretName](ctx, c, "/v1/sign-on/secret", apitypes.ClientSecret{Secret: secret})
	if err != nil {
		return "", err
	}
	return kept.Name, nil
}
