package httpapi

import (
	"context"

	"example.org/entente/client"
)

func (s *Server) routeWebhooks() {
	route(s, "GET /v1/webhooks", Operators, "List the webhooks, and how sending is going",
		func(ctx context.Context, _ *struct{}) (client.Webhooks, error) {
			hooks, err := s.Webhooks.List(ctx)
			return client.Webhooks{Webhooks: hooks}, err
		})
	route(s, "POST /v1/webhooks", Operators, "Send news of escalated facts to a URL",
		func(ctx context.Context, in *body[client.Webhook]) (client.WebhookName, error) {
			return client.WebhookName{Name: in.Body.Name}, s.Webhooks.Set(ctx, in.Body)
		})
	route(s, "POST /v1/webhooks/remove", Operators, "Remove a webhook",
		func(ctx context.Context, in *body[client.WebhookName]) (client.WebhookName, error) {
			return in.Body, s.Webhooks.Remove(ctx, in.Body)
		})
}
