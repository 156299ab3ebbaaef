package query_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/testkit/memcluster"
)

// A network is five real stores in simulated time, so that every answer is joined from several.
type network struct {
	*memcluster.Cluster
	seq uint64
	era record.Era // the first
}

func storeName(i int) string { return fmt.Sprint("store-", i) }

func withNetwork(t *testing.T, test func(n *network)) {
	memcluster.Run(t, 5, func(c *memcluster.Cluster) {
		n := &network{Cluster: c}
		n.era = must(n.Stores[0].Store.Keeper.Now(c.Context()))(n).Era
		test(n)
	})
}

func must[T any](v T, err error) func(*network) T {
	return func(n *network) T {
		n.Helper()
		n.Check(err)
		return v
	}
}

func (n *network) reader(i int) *query.Reader { return query.New(n.Stores[i].Store) }

// report returns a status report whose time overlaps that of every other.
func (n *network) report(source string, grade int, thing, value string) record.Record {
	n.seq++
	return record.Record{
		Thing: thing, Attribute: "status", Seq: n.seq, Value: record.TextValue(value), ObservedAt: record.NoReading,
		Teller: record.Intern("norvale", source, "b1", source+"-authority", treaty.ExampleLevel("norvale", grade)),
		Stamp:  record.Stamp{Era: n.era, Latest: 4},
	}
}

func (n *network) save(records ...record.Record) {
	n.Helper()
	for _, err := range n.Stores[0].Store.Save(n.Context(), records) {
		n.Check(err)
	}
}

// populate reports on things numbered from 0, each a little east of the last.
// Every third is contested.
func (n *network) populate(things int) {
	var records []record.Record
	for i := range things {
		r := n.report("crew", 2, thingName(i), "open")
		r.Extra = &record.Extra{Location: fmt.Sprintf(`{"type":"Point","coordinates":[%g,%d]}`, float64(i+1)/100, i%60)}
		if records = append(records, r); i%3 == 0 {
			records = append(records, n.report("police", 3, r.Thing, "closed"))
		}
	}
	n.save(records...)
}

func thingName(i int) string { return fmt.Sprintf("%s/%04d", [...]string{"bridge", "road"}[i%2], i) }

func (n *network) export(i int) map[answer.Key]answer.Summary {
	all := map[answer.Key]answer.Summary{}
	n.Check(n.reader(i).Export(n.Context(), query.ExportRequest{Shareable: true}, func(answer.Freshness, []string) {}, func(page answer.Page) error {
		for _, f := range page.Facts {
			if _, twice := all[f.Key]; twice {
				n.Errorf("%v is exported twice", f.Key)
			}
			all[f.Key] = f
		}
		return nil
	}))
	return all
}

// lenientDraft returns a treaty under which populate's police outweigh its crews.
func (n *network) lenientDraft() []byte {
	return []byte(strings.NewReplacer(
		`{ name = "officer", class = "professional" }`, `{ name = "officer", class = "authoritative" }`,
	).Replace(string(must(n.Founded.Draft())(n))))
}

func (n *network) adopt(text []byte) {
	n.Check(n.Founded.Sign(text))
	n.Check(n.Stores[0].Board.Publish(n.Context(), n.Founded.State.Documents()...))
}
