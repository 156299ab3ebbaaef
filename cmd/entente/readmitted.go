package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.org/entente/client"
)

// listReadmitted says whose tokens work after a loss. A revocation that was lost with the disks left no trace, so only the operator can repeat it.
func listReadmitted(ctx context.Context, api *client.Client, to io.Writer) {
	const most = 100
	if status, err := api.Status(ctx, client.Stale()); err == nil && status.Loss == nil {
		return
	}
	fmt.Fprintln(to, "Whoever was revoked or retired since the backup may be let in again. Repeat 'entente source revoke' or 'source retire' for each, enrolled since or not.")
	sources, err := api.Sources(ctx)
	if err != nil {
		fmt.Fprintf(to, "'entente source list' shows whose tokens work, and just now fails: %v\n", err)
		return
	}
	var names []string
	for _, s := range slices.DeleteFunc(sources, func(s client.Source) bool { return s.Revoked || s.Retired }) {
		names = append(names, fmt.Sprintf("%q (%s)", s.Name, s.Role))
	}
	if len(names) > most {
		names = append(names[:most], fmt.Sprintf("and %d more, in 'entente source list'", len(names)-most))
	}
	if len(names) > 0 {
		fmt.Fprintf(to, "These tokens work, as do any that were issued since the backup: %s.\n", strings.Join(names, ", "))
	}
}
