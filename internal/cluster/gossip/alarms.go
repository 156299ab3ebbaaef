package gossip

import (
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/platform/alarm"
)

var (
	alarmBudgetHalf    = alarm.Declare("budget_half_spent", alarm.Ticket)
	alarmBudgetSpent   = alarm.Declare("budget_spent", alarm.Page)
	alarmOverdrawn     = alarm.Declare("partner_overdrawn", alarm.Page)
	alarmRosterRefused = alarm.Declare("roster_refused", alarm.Ticket)
	alarmRivalRotation = alarm.Declare("rival_rotation", alarm.Page)
	alarmRivalRoots    = alarm.Declare("rival_roots", alarm.Ticket)
)

const rivalAdvice = "One of the two signers stole that root. Ask its network's operator, by another way, which is theirs; if it is not the one in force here, pause that network."

// watchState raises the alarms that follow from the documents held.
func (b *Board) watchState() {
	b.c.Alarms.Watch(alarmBudgetHalf, func() map[string]string {
		return b.budgetsPast(2, "Stores stop signing at three quarters. Raise budget_scale in the next treaty.")
	})
	b.c.Alarms.Watch(alarmBudgetSpent, func() map[string]string {
		return b.budgetsPast(3, "Stores sign no more. A revocation now ends a token, and takes no weight, until a new treaty raises budget_scale.")
	})
	b.c.Alarms.Watch(alarmOverdrawn, func() map[string]string {
		state, troubles := b.State(), map[string]string{}
		for _, network := range state.Overdrawn() {
			if stores := state.Forkers(network); len(stores) > 0 {
				troubles[network] = network + " has signed two histories of one log, so only its hazards count. " +
					"That ends when its operator retires as stolen the key that sealed the false one, which is that of " + strings.Join(stores, " or ") +
					". It must then report its all-clears again."
				continue
			}
			var kinds []string
			for _, budget := range state.Budgets(network) {
				if budget.Spent > budget.Limit {
					kinds = append(kinds, budget.Kind)
				}
			}
			troubles[network] = fmt.Sprintf("%s is over its budget of documents (%s), so only its hazards count. Its operator can retire a stolen key that signed them; or raise budget_scale in a new treaty.",
				network, strings.Join(kinds, ", "))
		}
		return troubles
	})
	b.c.Alarms.Watch(alarmRosterRefused, func() map[string]string {
		state, troubles := b.State(), map[string]string{}
		for network, lacking := range state.RefusedRosters() {
			effect := "Only those of the maps that its stores have begun are taken."
			if m := state.Map(network); len(lacking) > 0 && (m == nil || m.ID < slices.Max(lacking)) {
				effect = fmt.Sprintf("That of its map %d is not held, so imports may stand still.", slices.Max(lacking).Version())
			}
			troubles[network] = fmt.Sprintf("%s is over its budget of rosters, which say where its partitions are. %s Unless it has had thousands of maps, "+
				"its root key has been misused: tell its operator. A new treaty can raise budget_scale.", network, effect)
		}
		return troubles
	})
	b.c.Alarms.Watch(alarmRivalRoots, func() map[string]string {
		troubles := map[string]string{}
		for _, network := range b.State().RivalRoots() {
			troubles[network] = fmt.Sprintf("A root of %s signed two rotations, which reached different stores at once; the lower counts. %s", network, rivalAdvice)
		}
		return troubles
	})
}

// budgetsPast describes home's budgets of which so many quarters are spent, or all but a few documents of that.
func (b *Board) budgetsPast(quarters int, advice string) map[string]string {
	const near = 64 << 10
	state, troubles := b.State(), map[string]string{}
	for _, budget := range state.Budgets(state.Home()) {
		if budget.Spent+near > budget.Limit/4*quarters {
			troubles[budget.Kind] = fmt.Sprintf("This network's %s documents take %d KiB of their %d MiB. %s", budget.Kind, budget.Spent>>10, budget.Limit>>20, advice)
		}
	}
	return troubles
}
