package webhook

import (
	"context"
	"fmt"
	"slices"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/ordering"
)

var alarmUnconfirmed = alarm.Declare("webhook_unconfirmed", alarm.Ticket)

// unconfirmed reports whether a hook's removal may have been forgotten: in a loss, or by a restarted store while the one that holds it is away.
func (s *Service) unconfirmed(c catalogue, name string) bool {
	return c.unsure || s.fromBeforeALoss(c, name)
}

func (s *Service) fromBeforeALoss(c catalogue, name string) bool {
	// Of an edit by an earlier release, only the losses before its account are known.
	return c.Losses[name] != ordering.LastLoss(s.store.Board.State()) && c.Hooks[name].Losses != s.reader.Losses()
}

// Confirm sets a hook again as it is.
func (s *Service) Confirm(ctx context.Context, w apitypes.WebhookName) error {
	return s.change(ctx, w.Name, w.Nonce, func(h hook) (hook, error) {
		if h.URL == "" {
			return h, fmt.Errorf("%w: name: there is no webhook %q", rpc.ErrRefused, w.Name)
		}
		return h, nil
	})
}

// askToConfirm keeps an alarm for each unconfirmed hook. It takes and returns their names.
func (s *Service) askToConfirm(c catalogue, before []string) (names []string) {
	for name := range c.Hooks {
		if s.fromBeforeALoss(c, name) {
			names = append(names, name)
			s.store.Alarms.Raise(alarmUnconfirmed, name, "The webhook %q is from before a loss of data, which may have taken its removal. "+
				"It is sent nothing home-only or restricted. Run 'entente webhook confirm' or 'entente webhook remove'.", name)
		} else if c.unsure && c.narrowed[name] {
			names = append(names, name)
			s.store.Alarms.Raise(alarmUnconfirmed, name, "The webhook %q is sent nothing home-only or restricted, since a store that is away may hold its removal. "+
				"Start or replace that store.", name)
		}
	}
	for _, name := range before {
		if !slices.Contains(names, name) {
			s.store.Alarms.Clear(alarmUnconfirmed, name)
		}
	}
	return names
}
