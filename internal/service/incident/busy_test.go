package incident_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/paulmach/orb"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/incident"
	"example.org/entente/internal/testkit/memcluster"
)

// Each thing has more before its place than may wait in memory.
func TestABusyThingGoesByAPlaceThatComesLast(t *testing.T) {
	if testing.Short() {
		t.Skip("it saves 50 MB")
	}
	memcluster.Run(t, 3, func(c *memcluster.Cluster) {
		const each = 4200
		m, by, era := c.Stores[0], record.Intern("norvale", "gauge", "b", "Rivers", "sensor"), record.NewEra(time.Now(), 1)
		long := &record.Extra{Note: strings.Repeat("n", 4000)}
		for thing, place := range map[string][]byte{"gauge/in": inKent, "gauge/out": elsewhere, "gauge/unplaced\xff": nil} {
			records := make([]record.Record, each)
			for i := range records {
				records[i] = record.Record{Thing: thing, Attribute: "status", Teller: by, Seq: uint64(i + 1), Value: record.TextValue("open"), Stamp: record.Stamp{Era: era, Latest: 4}, Extra: long}
			}
			records[each-1].Extra = &record.Extra{Location: string(place), Note: "the last"}
			c.Check(errors.Join(m.Store.Save(c.Context(), records)...))
		}
		atlas := &geometry.Atlas{IDs: []string{"kent"}}
		atlas.Index([]geometry.Region{geometry.NewRegion(orb.MultiPolygon{{{{1, 1}, {3, 1}, {3, 3}, {1, 3}, {1, 1}}}})})
		w := incident.Writer{
			Scope: incident.Scope{From: time.Now().UTC().Add(-time.Hour), To: time.Now().UTC().Add(time.Hour)},
			Atlas: atlas, Reader: m.API.Reader, Policy: m.Store.Policy, Home: "norvale", Signer: m.Store.Identity,
		}
		var file bytes.Buffer
		archive := zip.NewWriter(&file)
		for part := range incident.Parts {
			c.Check(w.WritePart(c.Context(), archive, part))
		}
		c.Check(errors.Join(w.WriteCover(c.Context(), archive, m.Store.Board.State()), archive.Close()))
		r, err := incident.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
		c.Check(err)
		if c.Check(r.CheckReports()); r.Counts != (incident.Counts{Reports: 2 * each, MayBeInArea: each}) {
			t.Errorf("the record has %+v", r.Counts)
		}
	})
}
