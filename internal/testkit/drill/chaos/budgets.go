package chaos

import (
	"context"
	"slices"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/flood"
	"example.org/entente/internal/tool/admin"
)

// budgetFaults has one fault for each budget of documents.
func budgetFaults() (faults []fault) {
	for _, kind := range flood.Kinds() {
		faults = append(faults, fault{"partner fills its budget of " + kind, func(l *lane) { l.try(func() error { return l.fillBudget(kind) }) }})
	}
	return faults
}

// fillBudget hands the lane's network more than a partner's budget of one kind of
// document. The partner then retires the key that signed those of a store.
func (l *lane) fillBudget(kind string) error {
	partner := l.Lab.Order[(slices.Index(l.Lab.Order, l.network)+1)%len(l.Lab.Order)]
	operator, err := admin.Load(l.Lab.Networks[partner].Folder)
	if err != nil {
		return err
	}
	flooder, err := flood.New(operator)
	if err != nil {
		return err
	}
	home, err := client.New(l.Lab.Networks[l.network].Access())
	if err != nil {
		return err
	}
	defer home.Close()
	for _, batch := range flooder.Fill(kind, true) {
		if err := publish(l.ctx, home, batch...); err != nil {
			return err
		}
	}
	l.linger()
	return publish(l.ctx, home, flooder.Retirement())
}

// publish outlasts the faults of other lanes.
func publish(ctx context.Context, to *client.Client, docs ...metadata.Document) error {
	for {
		if err := admin.Publish(ctx, to, docs); err == nil || client.Refused(err) || !host.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
