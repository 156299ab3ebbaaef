package compat

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab"
)

func TestUpgradedNetworksGoOnWhereTheyStopped(t *testing.T) {
	eachRelease(t, "corpus", func(t *testing.T, s *site) {
		s.start()
		s.holdsWhatItHeld("norvale")
		s.holdsWhatItHeld("tessaly")

		// What is sent again keeps its id, and is not doubled.
		type receipt struct{ Results []struct{ ID string } }
		then := decode[receipt](t, strings.NewReader(s.read("answers/receipt.json")))
		now := decode[receipt](t, s.call("norvale", s.read("tokens/crew-7"), "/v1/observations", s.read("batch.json")))
		for i, result := range then.Results {
			if result.ID != "" && now.Results[i].ID != result.ID {
				t.Errorf("report %d had the id %s, and sent again has %q", i+1, result.ID, now.Results[i].ID)
			}
		}
		s.expect(`as norvale loader import -m feeds/own-shelters.toml feeds/own-shelters.csv`, "reported 0 ")
		s.expect(`as norvale loader import -m feeds/fema-shelters.toml feeds/fema-shelters.json --as-of 2026-10-02T12:00:00Z`, "reported 0 ")

		// Tokens, codes, revocations and settings stand.
		s.expect(`as norvale wall-screen status && ! as norvale old-screen status && ! as norvale prankster report road/9 status open`, "revoked")
		s.expect(`entente field enrol --state tablet-2 --code "$(cat tokens/tablet-2.code)"`, "enrolled as tablet-2")
		s.expect(`entente partner list lab/networks/norvale && entente webhook list`, "open, capped at 50", "duty-desk")

		// The outbox drains, and remembers its keys and its numbering.
		s.expect(`entente field status --state agent --json`, `"waiting":2`)
		s.expect(`entente field report --state agent road/13 status closed --key road-13-closed`, "report 2")
		// Its waiting reports are of another boot, so only time can put this one after them.
		s.expect(`sleep 1.5 && entente field report --state agent road/13 water_depth_cm 60 && entente field status --state agent --json`, "report 4", `"waiting":0`)
		if s.release == "0.1.0" {
			s.expect(`entente why road/13`, "closed (SETTLED", "60 (SETTLED", "tablet-1")
		} else { // later folders know where they were made, so this one is a new witness, and how much later depends on the machine
			s.expect(`entente why road/13`, "closed (SETTLED", "water_depth_cm: 60 (", "tablet-1, witness copy-")
		}

		// The carried file loads, and then the link brings the rest.
		s.expect(`entente carry import for-norvale.entente && entente why bridge/51`, "closed (SETTLED", "patrol")
		check(t, s.lab.Fault(t.Context(), "heal"))
		if slices.Contains(releasesWithState, s.release) { // whose Tessaly keeps a kind to itself
			s.expect(`entente share set lab/networks/tessaly --kind substation --with all`)
		}
		if s.release == firstWithAdmissions { // whose Norvale has declined one, and has taken it from the file only since its newcomer may want it
			s.expect(`entente why meter/1 && entente share accept lab/networks/norvale --kind meter`, "patrol", "NOT HELD")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		must(s.lab.Agreement(ctx, s.lab.Select("", lab.Store)))(t)
		s.expect(`entente why --network tessaly bridge/50 && ! entente why bridge/52`, "closed (SETTLED", "nothing has been reported")
		s.expect(`entente why --network tessaly bridge/30 status`, "closed (SETTLED", "duty-officer")

		// The folders still govern.
		s.expect(`entente treaty draft lab/networks/tessaly > 3.toml && entente treaty sign lab/networks/tessaly 3.toml && entente treaty sign lab/networks/norvale 3.toml`)
		s.await(`entente treaty status lab/networks/tessaly | grep 'Version 3, .*: in force'`)
	})
}

func TestEveryReleasesBackupRestores(t *testing.T) {
	eachRelease(t, "corpus", func(t *testing.T, s *site) {
		for _, data := range must(filepath.Glob(s.path("lab/data/norvale-*")))(t) {
			check(t, os.RemoveAll(data))
		}
		s.start()
		s.expect(`entente restore norvale.entente`)
		s.holdsWhatItHeld("norvale")
		s.expect(`! as norvale old-screen status && entente source list`, "revoked", "tablet-2")
	})
}

func TestEveryReleasesFilesVerify(t *testing.T) {
	eachRelease(t, "corpus", func(_ *testing.T, s *site) {
		verify := `entente verify --root "$(cat lab/networks/norvale/root.pub)" --root "$(cat lab/networks/tessaly/root.pub)" `
		if s.release == firstWithAdmissions {
			verify += `--root "$(cat gulf/root.pub)" `
		}
		for _, name := range []string{"norvale.entente", "for-norvale.entente", "lab/data/norvale-store-1", "lab/data/tessaly-store-3", "bundles/gauge-7.json", "bundles/bridge-1207.json"} {
			s.expect(verify+name, "VERIFIED")
		}
		s.expect(verify+"bundles/bridge-30.json", "VERIFIED", "closed (SETTLED")
		if s.release == "0.1.0" {
			s.expect(verify+"bundles/bridge-40.json", "VERIFIED", "open (SETTLED", "version 1 of the verdict rule", "RECORDED")
		} else {
			s.expect(verify+"bundles/bridge-40.json", "VERIFIED", "open (SETTLED", "QUEUED", "revoked, unanswered")
		}
	})
}

// The origin is away, so all that the store knows of these bridges is in the summary.
func TestAStandingSummaryOutlivesAnUpgrade(t *testing.T) {
	eachRelease(t, "summaries", func(t *testing.T, s *site) {
		type list struct {
			Facts []struct {
				Thing, Value, Source string
				FromSummary          bool `json:"from_summary"`
			}
		}
		s.startOf("tessaly", 1)
		then := decode[list](t, strings.NewReader(s.read("facts.json")))
		now := decode[list](t, s.call("tessaly", s.lab.Networks["tessaly"].OperatorToken, "/v1/facts", ""))
		if len(then.Facts) < 20 || !slices.Equal(now.Facts, then.Facts) {
			t.Errorf("the store shows %v, and showed %v", now.Facts, then.Facts)
		}
	})
}
