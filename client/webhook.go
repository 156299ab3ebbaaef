package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
)

// An Escalation is the body of a webhook message.
type Escalation = answer.Escalation

// SecretPrefix starts a webhook's secret.
const SecretPrefix = apitypes.SecretPrefix

// A Webhook is where a network sends news of escalated facts.
type Webhook = apitypes.Webhook

// A WebhookName names a webhook to remove.
type WebhookName = apitypes.WebhookName

// A WebhookState is a webhook without its secret, and how sending is going.
type WebhookState = apitypes.WebhookState

// A WebhookSender is one store's account of one webhook.
type WebhookSender = apitypes.WebhookSender

// Webhooks is a network's webhooks, by name.
type Webhooks = apitypes.Webhooks

// NewSecret returns a fresh secret for a Webhook.
func NewSecret() string {
	key := make([]byte, 32)
	rand.Read(key)
	return SecretPrefix + base64.StdEncoding.EncodeToString(key)
}

// AddWebhook adds a webhook, in place of any with its name. It warns of each of its kinds that no thing is of.
func (c *Client) AddWebhook(ctx context.Context, w Webhook) (warnings []string, _ error) {
	w.Nonce = cmp.Or(w.Nonce, rand.Text())
	added, err := change[apitypes.WebhookAdded](ctx, c, "/v1/webhooks", w)
	if err != nil {
		return nil, err
	}
	return added.Warnings, nil
}

// SetWebhook is AddWebhook without the warnings.
func (c *Client) SetWebhook(ctx context.Context, w Webhook) error {
	_, err := c.AddWebhook(ctx, w)
	return err
}

// RemoveWebhook ends the webhook with this name, if there is one.
func (c *Client) RemoveWebhook(ctx context.Context, name string) error {
	_, err := change[WebhookName](ctx, c, "/v1/webhooks/remove", WebhookName{Name: name, Nonce: rand.Text()})
	return err
}

// ConfirmWebhook says that a webhook from before a loss is still wanted, as it is.
func (c *Client) ConfirmWebhook(ctx context.Context, name string) error {
	_, err := change[WebhookName](ctx, c, "/v1/webhooks/confirm", WebhookName{Name: name, Nonce: rand.Text()})
	return err
}

// Webhooks lists the webhooks.
func (c *Client) Webhooks(ctx context.Context) (*Webhooks, error) {
	return get[Webhooks](ctx, c, "/v1/webhooks", nil)
}
