package crosswalk

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"example.org/entente/client"
)

// RefuseHubs makes wrong the rows that share an id under which nothing has been reported.
// That is most likely somebody's word for no match, and would make one thing of all that have none.
func RefuseHubs(ctx context.Context, c *client.Client, rows []Row) error {
	partner, hubs := map[string]string{}, map[string]bool{}
	var trials []Row
	for _, row := range rows {
		for i := 0; i < len(row.Pair) && row.Err == nil && !row.Part; i++ {
			if id, other := row.Pair[i], row.Pair[1-i]; partner[id] == "" {
				partner[id] = other
			} else if partner[id] != other && !hubs[id] {
				hubs[id], trials = true, append(trials, Row{Pair: []string{id, other}})
			}
		}
	}
	refused := map[string]error{}
	err := Send(ctx, c, Saying{Word: "same", DryRun: true}, trials, func(trial Row, r client.PairResult) {
		switch id := trial.Pair[0]; {
		case r.Error != "":
			refused[id] = fmt.Errorf("%.80q is in several rows, of which one fails: %s", id, r.Error)
		case slices.ContainsFunc(r.Warnings, func(w string) bool { return strings.Contains(w, fmt.Sprintf("reported under %+.200q", id)) }):
			refused[id] = fmt.Errorf("%.80q is in several rows, and nothing has been reported under it; if it is an id, link it with entente same add", id)
		}
	})
	if denied, is := errors.AsType[*client.Error](err); is && denied.Status == http.StatusForbidden {
		for id := range hubs {
			refused[id] = fmt.Errorf("%.80q is in several rows, and only an officer's token can show that it is an id", id)
		}
		err = nil
	}
	for i := range rows {
		for _, id := range rows[i].Pair {
			if rows[i].Err == nil && !rows[i].Part {
				rows[i].Err = refused[id]
			}
		}
	}
	return err
}
