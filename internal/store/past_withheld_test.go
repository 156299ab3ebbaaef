package store_test

import (
	"bytes"
	"regexp"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/service/evidence"
)

// With five stores, some ask others for the thing. It has a twin, so those ask further.
func TestEveryRouteToThePastNamesTheKindsThenWithheld(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, excluded := w.found("tessaly", 1), w.found("norvale", 5)
		w.link(origin, excluded)
		w.boot()
		origin.save(origin.report("crew", 3, "road/a", "open"), origin.report("crew", 3, "road/A", "open"))
		withheld := map[time.Time]bool{}
		for _, with := range []string{"all", "nobody", "all", "nobody"} {
			origin.share("substation", with)
			time.Sleep(30 * time.Second)
			withheld[excluded.now()] = with == "nobody"
			time.Sleep(5 * time.Second)
		}
		named := regexp.MustCompile(`(partial[^"]*": ?\[\s*"|but for )substation`)
		for at, want := range withheld {
			for _, m := range excluded.stores {
				for _, route := range []string{"fact?attribute=status&thing=road/a", "fact?attribute=status&thing=substation/1", "thing?thing=road/a", "prov?thing=road/a"} {
					if status, body := excluded.get(m, "/v1/"+route+"&known_at="+at.Format(time.RFC3339Nano)); named.MatchString(body) != want {
						w.Errorf("at %s, %s gives %d: %s", at, route, status, body)
					}
				}
				var bundle bytes.Buffer
				w.must(excluded.at(m).Evidence(w.Context(), &bundle, "road/a", client.KnownAt(at)))
				if c, err := evidence.Verify(bundle.Bytes()); err != nil || slices.Contains(c.Imports[origin.name].Partial, "substation") != want {
					w.Errorf("at %s, the evidence is %+v, %v", at, c, err)
				}
			}
			for _, format := range []string{"csv", "geojson"} {
				var file bytes.Buffer
				label, err := excluded.api().ExportLabelled(w.Context(), &file, format, client.KnownAt(at))
				if err != nil || named.Match(file.Bytes()) != want || slices.Contains(label.Imports[origin.name].Partial, "substation") != want {
					w.Errorf("at %s, the export is %s, labelled %+v, %v", at, &file, label, err)
				}
			}
		}
	})
}
