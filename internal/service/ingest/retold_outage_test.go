package ingest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
)

func (n *network) agree(a, b string) {
	chief := n.report("chief", 4, "", "")
	for _, statement := range sameas.Records([2]string{a, b}, "same", 2, 0, chief.Teller) {
		statement.Stamp = chief.Stamp
		n.save(statement)
	}
}

func (n *network) toldClosure(source, thing string, homeOnly bool) record.Record {
	r := n.report(source, 2, thing, "closed")
	r.HomeOnly, r.Extra = homeOnly, &record.Extra{Bulletin: "police:17"}
	return r
}

func (n *network) crosses(thing string) bool {
	return slices.ContainsFunc(n.abroad(thing), func(r record.Record) bool { return r.Attribute == "status" })
}

func TestAWarningIsHeldWhileALinkedIDsPartitionIsDown(t *testing.T) {
	withNetwork(t, func(n *network) {
		const pairs = 40
		var probes []record.Record
		for i := range pairs {
			a, b := fmt.Sprint("road/a", i), fmt.Sprint("road/b", i)
			if n.agree(a, b); i%2 == 1 {
				n.write(0, n.toldClosure("liaison", b, true))
			}
			for _, thing := range []string{a, b} {
				probe := n.report("probe", 2, thing, "x")
				probe.Attribute = "probe"
				probes = append(probes, probe)
			}
		}
		n.Stores[3].Stop()
		n.Stores[4].Stop()
		time.Sleep(10 * time.Second)
		probed := rowsOf(probes...)
		n.at(0).Write(n.Context(), probed)
		secret := map[string]bool{}
		for i := range pairs {
			if thing := probed[2*i].Thing; probed[2*i].Err == nil && probed[2*i+1].Err != nil {
				withdrawal := n.report("desk", 2, thing, "")
				withdrawal.Value = record.Value{Kind: record.Withdrawn}
				rows := rowsOf(n.toldClosure("desk", thing, false), withdrawal)
				if n.at(0).Write(n.Context(), rows); rows[0].Err != nil || !rows[0].Awaits || rows[1].Err == nil {
					t.Errorf("on %s the closure gets %v, and its withdrawal %v", thing, rows[0].Err, rows[1].Err)
				}
				if secret[thing] = i%2 == 1; secret[thing] {
					n.write(0, withdrawal)
				}
			}
		}
		if len(secret) < 2 {
			t.Fatalf("only %v have their own partition and lack the other", secret)
		}
		n.Start(n.Stores[3])
		n.Start(n.Stores[4])
		n.AwaitReady()
		time.Sleep(70 * time.Second)
		for thing, is := range secret {
			if n.crosses(thing) == is {
				t.Errorf("the closure of %s crosses: %t", thing, is)
			}
		}
	})
}

func TestAHomeOnlyBulletinIsNotRetoldAbroadInAGroupThatIsCutShort(t *testing.T) {
	withNetwork(t, func(n *network) {
		for i := range sameas.MaxIDs + 2 {
			n.agree("road/hub", fmt.Sprint("road/", i))
		}
		n.write(0, n.toldClosure("liaison", "road/1", true))
		if n.write(0, n.toldClosure("desk", "road/hub", false)); n.crosses("road/hub") {
			t.Error("it crosses")
		}
	})
}
