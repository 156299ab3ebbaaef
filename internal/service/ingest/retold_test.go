package ingest_test

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
)

func TestAHomeOnlyReportIsNotRetoldAbroadUnderALinkedID(t *testing.T) {
	withNetwork(t, func(n *network) {
		chief := n.report("chief", 4, "", "")
		link := func(word, a, b string) {
			statements := sameas.Records([2]string{a, b}, word, 2, 0, chief.Teller)
			for i := range statements {
				statements[i].Stamp = chief.Stamp
			}
			n.save(statements...)
		}
		echo := &record.Extra{Repeats: fmt.Sprintf(`{"network":%q,"source":"?","boot":"?","seq":0}`, record.Unnamed)}
		for i, c := range []struct {
			word             string
			swapped, inBatch bool
			said, retold     *record.Extra
			crosses          bool
		}{
			{word: "same", retold: echo},
			{word: "part", retold: echo},
			{word: "part", retold: echo, swapped: true},
			{word: "same", retold: echo, inBatch: true},
			{word: "same", said: &record.Extra{Bulletin: "urn:bulletin:17"}, retold: &record.Extra{Bulletin: "urn:bulletin:17"}},
			{word: "same", retold: &record.Extra{Ruling: record.NewRuling([]record.ID{{1}})}},
			{word: "same", said: &record.Extra{Bulletin: "urn:bulletin:17"}, retold: &record.Extra{Bulletin: "urn:bulletin:18"}, crosses: true},
			{word: "same", crosses: true},
			{word: "apart", retold: echo, crosses: true},
		} {
			a, b := fmt.Sprint("road/a", i), fmt.Sprint("road/b", i)
			if link(c.word, a, b); c.swapped {
				a, b = b, a
			}
			secret, retold := n.report("crew", 2, a, "closed"), n.report("desk", 2, b, "closed")
			secret.HomeOnly, secret.Extra, retold.Extra = true, c.said, c.retold
			rows := rowsOf(retold, secret)
			if !c.inBatch {
				n.write(0, secret)
				rows = rows[:1]
			}
			for try := range 2 {
				again := slices.Clone(rows)
				n.at((i+try)%5).Write(n.Context(), again)
				crossed := slices.ContainsFunc(n.abroad(b), func(r record.Record) bool { return r.Attribute == "status" })
				if n.Check(again[0].Err); crossed != c.crosses || again[0].Kept == c.crosses {
					n.Errorf("case %d, try %d: it crosses: %t, and is kept: %t", i, try, crossed, again[0].Kept)
				}
			}
		}
	})
}
