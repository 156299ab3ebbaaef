package compat

import (
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/ownprocess"
)

// releasesWithState have links, areas, marks and sharing rules, which earlier ones had none of.
var releasesWithState = []string{"cfa23309", "df37a1cc", "ef412895"}

func TestLinksAreasMarksAndSharingRulesOutliveAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, release := range releasesWithState {
		t.Run(release, func(t *testing.T) { stateOutlivesAnUpgrade(t, release) })
	}
}

func stateOutlivesAnUpgrade(t *testing.T, release string) {
	t.Parallel()
	labtest.Install(t)
	ownprocess.WithOwnPorts(t, func() {
		s := copySite(t, "corpus", release)
		s.start()
		s.expect(`entente same list bridge/n60`, "bridge/t60", "agreed")
		s.expect(`entente why bridge/n60 status`, "closed (SETTLED", "duty-officer")
		s.expect(`entente why bridge/n61 status && entente same list bridge/n61`, "open (", "disputed")
		s.expect(`entente share list lab/networks/norvale && ! entente why substation/3`, "substation", "nobody")
		s.expect(`entente why --network tessaly substation/3`, "down (SETTLED")
		s.expect(`! entente area list | grep Former && ! entente webhook list | grep former`)
		s.expect(`entente export --area Coast`, "road/70")

		// Release 0.3.0 saved Lakeside, and then could not index it.
		s.expect(`entente carry import for-norvale.entente && entente export --area Lakeside && entente queue list`, "bridge/51", "bridge/40")
		s.expect(`entente area remove Lakeside && ! entente area list | grep Lakeside`)
	})
}
