package sim

import (
	"context"
	"log/slog"
	"slices"
)

const summaryFalse, pictureWrong = "summary_false", "picture_wrong"

// accusations are the alarms that no fault gives cause for, while every network is honest and runs once.
var accusations = []string{"network_copied", "fork", summaryFalse, pictureWrong}

// An alarmWatch hears the alarms that a node logs, since a restart forgets them.
type alarmWatch struct {
	slog.Handler
	m *machine
}

func (a alarmWatch) WithAttrs(attrs []slog.Attr) slog.Handler {
	return alarmWatch{a.Handler.WithAttrs(attrs), a.m}
}

func (a alarmWatch) Handle(ctx context.Context, r slog.Record) error {
	said := map[string]string{}
	if r.Message == "alarm" {
		r.Attrs(func(attr slog.Attr) bool { said[attr.Key] = attr.Value.String(); return true })
	}
	if kind := said["kind"]; slices.Contains(accusations, kind) {
		a.m.w.history.accused(a.m, kind, said["message"])
	}
	return a.Handler.Handle(ctx, r)
}

func (h *history) accused(by *machine, kind, message string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.accusations[kind]++; kind != h.deserved {
		h.breach("alarms", "%s raised %s without cause: %s", by.name, kind, message)
	}
}
