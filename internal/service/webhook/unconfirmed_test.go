package webhook_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/testkit/memnet"
)

func TestARemovalThatOnlyAnAbsentStoreHoldsLetsNothingHomeOnlyOut(t *testing.T) {
	inCounty(t, 3, func(c *county) {
		hook := c.hook()
		hook.HomeOnly, hook.Area = true, ""
		c.Check(c.operator.SetWebhook(c.Context(), hook))
		time.Sleep(5 * time.Second)
		old, away, missed := c.Stores[0], c.Stores[1], c.Stores[2]
		image := old.Disk.Copy()
		cut := func(how memnet.Cut) {
			for _, m := range c.Stores[:2] {
				c.Net.Cut(m.Name, missed.Name, how)
				c.Net.Cut(missed.Name, m.Name, how)
			}
		}
		cut(memnet.Reset)
		c.Check(c.operator.RemoveWebhook(c.Context(), hook.Name))
		away.Stop()
		old.Stop()
		old.Disk.Restore(image)
		cut(memnet.Whole)
		c.Start(old)
		old.Host.Serve("2", old.API)
		time.Sleep(30 * time.Second)

		now, err := old.Keeper.Now(c.Context())
		c.Check(err)
		c.Check(errors.Join(old.Store.Save(c.Context(), []record.Record{{
			Thing: "road/refuge", Attribute: "status", Seq: 1, Value: record.TextValue("closed"), ObservedAt: record.NoReading, HomeOnly: true,
			Teller: record.Intern("norvale", "crew", "b1", "roads", treaty.ExampleLevel("norvale", 2)),
			Stamp:  record.Stamp{Era: now.Era, Earliest: int32(now.Earliest / record.Tick.Milliseconds()), Latest: int32(now.Latest/record.Tick.Milliseconds() + 1)},
		}})...))
		time.Sleep(time.Minute)
		if hazards, _ := c.heard(); slices.Contains(hazards, "road/refuge") {
			c.Error("the removed receiver was told of a home-only closure")
		}

		var file bytes.Buffer
		c.Check(c.operator.Backup(c.Context(), &file))
		backup, err := archive.NewReader(&file)
		if c.Check(err); !backup.Label.Unconfirmed {
			c.Error("a backup does not say that it may lack something")
		}
	})
}
