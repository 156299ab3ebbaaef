package httpapi

import (
	"context"

	"example.org/entente/internal/format/apitypes"
)

func (s *Server) routeWebhooks() {
	route(s, "GET /v1/webhooks", Operators.Reading(Refuses), "List the webhooks, and how sending is going",
		func(ctx context.Context, _ *struct{}) (apitypes.Webhooks, error) {
			hooks, err := s.Webhooks.List(ctx)
			return apitypes.Webhooks{Webhooks: hooks}, err
		})
	route(s, "POST /v1/webhooks", Operators, "Send news of escalated facts to a URL",
		func(ctx context.Context, in *body[apitypes.Webhook]) (apitypes.WebhookAdded, error) {
			warnings, err := s.Webhooks.Set(ctx, in.Body)
			return apitypes.WebhookAdded{Name: in.Body.Name, Warnings: warnings}, err
		})
	route(s, "POST /v1/webhooks/confirm", Operators, "Say that a webhook from before a loss is still wanted",
		func(ctx context.Context, in *body[apitypes.WebhookName]) (apitypes.WebhookName, error) {
			return in.Body, s.Webhooks.Confirm(ctx, in.Body)
		})
	route(s, "POST /v1/webhooks/remove", Operators, "Remove a webhook",
		func(ctx context.Context, in *body[apitypes.WebhookName]) (apitypes.WebhookName, error) {
			return in.Body, s.Webhooks.Remove(ctx, in.Body)
		})
}
