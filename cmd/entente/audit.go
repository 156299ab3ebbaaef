package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("audit", groupOperate, "List who did, exported, read and was refused what, at every store.", &auditCmd{})
}

type auditCmd struct {
	Since time.Duration `help:"Go back this far." default:"24h"`
	Name  string        `help:"Only what this caller did, or what was done to this name."`
	Kind  string        `help:"Only act, export, refusal or read." enum:",act,export,refusal,read" default:""`
	JSON  bool          `help:"Print one JSON object a line." name:"json"`
	remote
}

func (*auditCmd) Help() string {
	return `It needs an operator's token, and fails after printing if some store's log is missing.

Examples:

  entente audit --kind refusal --dir demo
  entente audit --name crew-7 --since 720h --json --dir demo`
}

func (c *auditCmd) Run(ctx context.Context) error {
	api, err := c.connect()
	if err != nil {
		return err
	}
	stores, err := api.Stores(ctx)
	if err != nil {
		return err
	}
	options := []client.ReadOption{client.Param("from", time.Now().Add(-c.Since).UTC().Format(time.RFC3339))}
	for name, value := range map[string]string{"name": c.Name, "kind": c.Kind} {
		if value != "" {
			options = append(options, client.Param(name, value))
		}
	}
	var entries []client.AuditEntry
	var missing []error
	config, _ := c.config() // connect has checked it
	for _, url := range slices.Concat(stores.URLs, stores.Left) {
		config.URLs = []string{url}
		store, err := client.New(config)
		if err == nil {
			err = store.Audit(ctx, func(e client.AuditEntry) { entries = append(entries, e) }, options...)
		}
		if err != nil {
			missing = append(missing, fmt.Errorf("the log of %s is missing: %w", url, err))
		}
	}
	slices.SortStableFunc(entries, func(a, b client.AuditEntry) int { return a.Time.Compare(b.Time) })
	return errors.Join(c.print(entries), errors.Join(missing...))
}

func (c *auditCmd) print(entries []client.AuditEntry) error {
	if c.JSON {
		out := json.NewEncoder(os.Stdout)
		for _, e := range entries {
			if err := out.Encode(e); err != nil {
				return err
			}
		}
		return nil
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("TIME (UTC)", "STORE", "KIND", "WHO", "FROM", "CALL", "STATUS", "DETAIL")
	for _, e := range entries {
		const shown = 3
		details := slices.Clone(e.Subjects[:min(len(e.Subjects), shown)])
		if len(e.Subjects) > shown {
			details = append(details, fmt.Sprintf("and %d more", len(e.Subjects)-shown))
		}
		for _, name := range slices.Sorted(maps.Keys(e.Query)) {
			details = append(details, name+"="+e.Query[name])
		}
		if e.Reason != "" {
			details = append(details, e.Reason)
		}
		if e.Repeats > 0 {
			details = append(details, fmt.Sprintf("%d more times", e.Repeats))
		}
		t.Row(e.Time.Format(time.DateTime), e.Store, e.Kind, e.Name, e.Address, e.Route, fmt.Sprint(e.Status), strings.Join(details, "; "))
	}
	return t.Flush()
}
