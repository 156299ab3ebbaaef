package store_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/signon"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/testkit/memdisk"
)

// signTable lets one group sign in, or with "" nobody.
func (n *network) signTable(group string) {
	var table *signon.Table
	if group != "" {
		table = &signon.Table{Issuer: "https://login.example", Groups: []signon.Group{{Name: group, Role: "reader", ShiftMS: 1}}}
	}
	n.must(n.operator.Add(metadata.NewSignOn(n.operator.State, n.operator.Root, table)))
	n.sync()
}

func (n *network) letsIn(want string, alarmed bool) {
	n.Helper()
	got := ""
	if table := metadata.SignOn(n.state()); table != nil {
		got = table.Groups[0].Name
	}
	if got != want {
		n.Errorf("the table lets in %q, want %q", got, want)
	}
	n.await(time.Minute, n.raised("sign_on_off", alarmed))
}

func TestNoRestoreOrRotationBringsBackATableForSignOn(t *testing.T) {
	for name, rebuilt := range map[string]func(*network){
		"turned off": func(n *network) { n.signTable("") },
		"changed":    func(n *network) { n.signTable("others") },
		"rotated":    func(n *network) { n.must(n.operator.RotateRoot()); n.sync() },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 1)
				w.boot()
				n.signTable("contractors")
				copied := n.operator.State
				n.signTable("visitors")
				n.signTable("staff")
				n.letsIn("staff", false)
				file := n.backup()
				n.operator.State = copied
				n.loseEveryDisk()
				time.Sleep(5 * time.Second)
				rebuilt(n)
				_, _ = n.api().Restore(w.Context(), bytes.NewReader(file)) // it names what the rotation has voided
				n.letsIn("", true)
				_ = n.operator.Add(n.state().Documents()...) // as a sync does
				n.signTable("staff")
				n.letsIn("staff", false)
			})
		})
	}
}

func TestAStoresFolderNotesWhoIsShutOutOnceItHasRoomAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		n.stores[0].folder = memdisk.New(4, time.Millisecond)
		w.boot()
		n.signTable("contractors")
		file, copied := n.backup(), n.operator.State
		n.stores[0].folder.FailSyncs(true)
		dismissed := n.dismiss()
		n.signTable("staff")
		w.await(time.Minute, n.raised("folder_refuses", true))
		n.stores[0].folder.FailSyncs(false)
		w.await(time.Minute, n.raised("folder_refuses", false))
		n.operator.State = copied
		n.loseEveryDisk()
		n.restore(file)
		if _, err := dismissed.Status(w.Context()); !client.Refused(err) {
			w.Errorf("the revoked reader gets %v", err)
		}
		n.letsIn("staff", false)
	})
}

func TestARestoreRevivesNoExpiredToken(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		lasting := func(name string, d time.Duration) *client.Client {
			return n.client(n.enrol(client.Enrolment{Name: name, Role: "reader", Lasts: int64(d.Seconds())}), n.stores...)
		}
		brief, long := lasting("brief", 2*time.Minute), lasting("long", time.Hour)
		file := n.backup()
		time.Sleep(3 * time.Minute)
		n.loseEveryDisk()
		n.restore(file)
		if _, err := brief.Me(w.Context()); !strings.Contains(fmt.Sprint(err), "expired") {
			w.Errorf("the expired token gets %v", err)
		}
		if me, err := long.Me(w.Context()); err != nil || *me.EndsIn > 57*60 || *me.EndsIn < 50*60 {
			w.Errorf("the other is %+v, %v", me, err)
		}
		time.Sleep(10 * time.Second)
		later := lasting("later", 2*time.Minute)
		n.halt()
		time.Sleep(10 * time.Minute)
		n.start()
		w.await(time.Minute, func() error { _, err := later.Me(w.Context()); return err }) // a power cut still signs nobody out
	})
}

func TestAnOperatorCanLetAnOfficersWaitingReportsBeSent(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		duty := client.Enrolment{Name: "duty", Role: "officer", Authority: "EOC", Level: treaty.ExampleLevel(n.name, 4), Lasts: 60}
		n.enrol(duty)
		time.Sleep(2 * time.Minute)
		device := n.client(n.enrol(duty), n.stores...)
		closure := client.Observation{Seq: 1, Thing: thing, Attribute: "status", Value: client.Text("closed")}
		ruling := closure
		ruling.Seq, ruling.Note, ruling.Ruling = 2, "inspected", &client.Ruling{Weighed: []client.ID{{1}}}
		receipt, err := device.Report(w.Context(), &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{closure, ruling}})
		if w.must(err); receipt.Results[0].Error != "" || !strings.Contains(receipt.Results[1].Error, "can only send") {
			w.Errorf("the results are %+v", receipt.Results)
		}
		_, rules := device.Rule(w.Context(), client.Decision{Thing: thing, Attribute: "status", Value: new(client.Text("open")), Reason: "seen", Seen: n.fact(thing).InputsDigest})
		if _, reads := device.Fact(w.Context(), thing, "status"); !strings.Contains(fmt.Sprint(rules), "can only send") || !client.Refused(reads) {
			w.Errorf("its ruling gets %v, and its read %v", rules, reads)
		}
		refused := func(why string, e client.Enrolment) {
			if _, err := n.api().Enrol(w.Context(), e); !client.Refused(err) {
				w.Errorf("%s gets %v", why, err)
			}
		}
		endless, other := duty, duty
		endless.Lasts, other.Authority = 0, "Police"
		refused("a token with no end", endless)
		refused("another authority", other)
		w.must(n.api().Revoke(w.Context(), duty.Name))
		refused("a revoked name", duty)
	})
}

func TestAStoreThatHasLeftIsListedForItsAuditLog(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		gone := n.stores[2].name
		n.install(n.add(1, gone)[0])
		n.settle(2)
		var stores apitypes.Stores
		if n.getJSON("/v1/stores", &stores); len(stores.URLs) != 3 || len(stores.Left) != 1 || !strings.Contains(stores.Left[0], gone) {
			w.Errorf("the stores are %+v", stores)
		}
	})
}
