package ingest_test

import (
	"errors"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/ingest"
	"example.org/entente/internal/testkit/memcluster"
)

// A network is five stores, so that some that take a report hold none of its partition.
type network struct {
	*memcluster.Cluster
	seq uint64
}

func withNetwork(t *testing.T, test func(n *network)) {
	memcluster.Run(t, 5, func(c *memcluster.Cluster) { test(&network{Cluster: c}) })
}

func (n *network) at(i int) *ingest.Service {
	return ingest.New(n.Stores[i].Store, n.Stores[i].API.Reader.Links)
}

// report returns a status report whose time overlaps that of every other.
func (n *network) report(source string, grade int, thing, value string) record.Record {
	n.seq++
	by := record.Intern("norvale", source, "b1", source+"-authority", treaty.ExampleLevel("norvale", grade))
	return record.Record{Thing: thing, Attribute: "status", Teller: by, Seq: n.seq, Value: record.TextValue(value), ObservedAt: record.NoReading, Stamp: record.Stamp{Era: 1, Latest: 4}}
}

// save saves records as they are, with no check.
func (n *network) save(records ...record.Record) {
	n.Helper()
	n.Check(errors.Join(n.Stores[0].Store.Save(n.Context(), records)...))
}

func rowsOf(records ...record.Record) []ingest.Row {
	rows := make([]ingest.Row, len(records))
	for i := range rows {
		rows[i].Record = records[i]
	}
	return rows
}
