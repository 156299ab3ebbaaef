package compat

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/entente/internal/testkit/ownprocess"
)

// firstWithAdmissions is also the first release with parts, declined kinds, sign-on, tokens that expire, chains of backups and records of an incident.
const firstWithAdmissions = "ef412895"

func TestAdmissionsPartsDeclinesAndDeadlinesOutliveAnUpgrade(t *testing.T) {
	t.Parallel()
	ownprocess.WithOwnPorts(t, func() {
		s := copySite(t, "corpus", firstWithAdmissions)
		s.start()
		s.expect(`entente treaty status lab/networks/norvale`, "Admission of gulf", "in force, signed by norvale")
		s.expect(`entente why road/n90 status && entente same list road/n90`, "closed (", "road/t91", "part")
		s.expect(`entente why --network tessaly meter/1 && entente share list lab/networks/tessaly | grep -i declin`, "down (SETTLED", "meter")
		s.expect(`entente sign-on show lab/networks/norvale`, "127.0.0.1:9397/staff", "eoc-staff")
		s.expect(`as norvale seasonal report road/91 status closed && ! as norvale one-shift report road/91 status open`, "saved", "expired")
		s.expect(`entente verify --root "$(cat lab/networks/norvale/root.pub)" incident.zip`, "VERIFIED")
	})
}

func TestAChainOfBackupsOutlivesAnUpgrade(t *testing.T) {
	t.Parallel()
	ownprocess.WithOwnPorts(t, func() {
		s := copySite(t, "corpus", firstWithAdmissions)
		for _, data := range must(filepath.Glob(s.path("lab/data/norvale-*")))(t) {
			check(t, os.RemoveAll(data))
		}
		s.start()
		s.expect(`entente restore second.entente`)
		s.holdsWhatItHeld("norvale")
	})
}
