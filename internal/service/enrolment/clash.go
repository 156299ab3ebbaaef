package enrolment

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
)

var alarmClash = alarm.Declare("enrolment_clash", alarm.Ticket)

// An audit looks for clashes in the partitions that its store leads. One can appear
// with no call to notice it, when a store that was away brings back a claim.
type audit struct {
	roster  *Roster
	records map[record.Partition]int                     // how many each held when it was last scanned
	clashes map[record.Partition]map[string]trust.Claims // what was found then, by thing
	raised  map[string]string
}

// Run raises an alarm for each clash, until ctx ends.
func (r *Roster) Run(ctx context.Context) {
	a := audit{r, map[record.Partition]int{}, map[record.Partition]map[string]trust.Claims{}, nil}
	for rest := 5 * clashAge; host.Sleep(ctx, rest); {
		start := time.Now()
		a.look(ctx)
		rest = max(5*clashAge, 50*time.Since(start))
	}
}

func (a *audit) look(ctx context.Context) {
	lasting, alarms := map[string]trust.Claims{}, a.roster.store.Alarms
	for _, shard := range a.roster.store.LedShards() {
		p, before := shard.Partition, a.clashes[shard.Partition]
		if n := shard.PrivateRecords(); n != a.records[p] {
			if found, err := clashesIn(shard); err == nil {
				a.records[p], a.clashes[p] = n, found
			}
		}
		for thing, c := range a.clashes[p] {
			if _, seen := before[thing]; seen {
				lasting[thing] = c
			}
		}
	}
	troubles := map[string]string{}
	for _, thing := range slices.Sorted(maps.Keys(lasting)) {
		if name := lasting[thing].Name; strings.HasPrefix(thing, sourcePrefix) {
			troubles[name] = fmt.Sprintf("%q is enrolled with two standings, and either may have a token. Enrol it again as it should be, or revoke it.", name)
		} else if _, current, err := a.roster.currentIssue(ctx, lasting[thing], thing); current || err != nil {
			troubles[name] = fmt.Sprintf("Two devices have redeemed the code of %q, and either may have a token. Revoke the name, or if both are yours issue a new code.", name)
		}
	}
	maps.DeleteFunc(troubles, func(name, _ string) bool { return a.roster.store.Board.State().RevokedAtHome(name) })
	for name := range a.raised {
		if troubles[name] == "" {
			alarms.Clear(alarmClash, name)
		}
	}
	for name, message := range troubles {
		alarms.Raise(alarmClash, name, "%s", message)
	}
	a.raised = troubles
}

// clashesIn returns an enrolment that each clash concerns, by thing.
func clashesIn(shard store.Shard) (map[string]trust.Claims, error) {
	found := map[string]trust.Claims{}
	for prefix, attribute := range map[string]string{sourcePrefix: standingAttribute, codePrefix: holderAttribute} {
		err := scan(shard, prefix, "", func(history []record.Record) bool {
			if len(history) > 1 {
				entries := entriesOf(history)
				if enrolled := standing(entries, standingAttribute); len(enrolled) > 0 && len(standing(entries, attribute)) > 1 {
					found[entries[0].Thing] = claimsOf(enrolled[0])
				}
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}
