package fieldagent

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/entente/client"
)

func TestDamageToOneFileLosesNoReport(t *testing.T) {
	for how, damage := range map[string]func(dir, name string){
		"changed": func(dir, name string) { spoilCopies(t, dir, "road/", name) },
		"emptied": func(dir, name string) { must(t, os.Truncate(filepath.Join(dir, name), 0)) },
		"removed": func(dir, name string) { must(t, os.Remove(filepath.Join(dir, name))) },
	} {
		store := newStore(t)
		dir := store.enrol(t)
		a, roads := mustOpen(t, dir), keyedRoads(300)
		must(t, accept(a, "sent/1"), a.Send(t.Context()))
		store.forget()
		mustAccept(t, a, roads[:100]...)
		// Each time, the other file has been made whole again.
		for i, name := range []string{databaseName, databaseName, spareName, databaseName} {
			if how == "changed" && name == spareName {
				name = databaseName // nothing reads the spare, so this would pass unseen
			}
			mustAccept(t, a, roads[100+50*i:150+50*i]...)
			damage(dir, name)
			_ = a.outbox.look(func(t *txn) error { t.entry(t.get(outboxTable, number(t.Last))); return nil })
		}
		must(t, a.Send(t.Context()))
		if s := statusOf(t, a); len(store.all()) != 300 || s.Lost != 0 || !store.all()[0].Steady {
			t.Errorf("with files %s, %d of 300 were saved, and the status is %+v", how, len(store.all()), s)
		}
	}
}

func TestEnrollingAgainKeepsTheReportsOfALostDatabase(t *testing.T) {
	store := newStore(t)
	dir := store.enrol(t)
	must(t, accept(mustOpen(t, dir), "bridge/1"), os.Remove(filepath.Join(dir, databaseName)))
	if _, err := Enrol(t.Context(), dir, client.Config{URLs: []string{store.url}, Token: "someone else"}, ""); err == nil {
		t.Error("the report has changed hands")
	}
	if must(t, mustOpen(t, dir).Send(t.Context())); len(store.all()) != 1 {
		t.Errorf("saved %+v", store.all())
	}
}

// Some commits fail, reports leave out of turn, and the database alone is put back.
func TestTheSpareHasEveryWaitingReportAndStaysSmall(t *testing.T) {
	d, random := newStore(t).device(t), rand.New(rand.NewPCG(1, 1))
	a, roads := d.open(), keyedRoads(20)
	restore := d.image()
	for step := range 400 {
		a.outbox.failure = map[bool]error{true: os.ErrInvalid}[random.IntN(8) == 0]
		switch n := random.IntN(20); n {
		case 0:
			restore()
		case 1:
			restore = d.image()
		}
		err := a.outbox.change(func(t *txn) error {
			for _, m := range roads[random.IntN(len(roads)):] {
				t.accept(m, timing{}, "")
			}
			for place := t.Last; place > 1 && place+30 > t.Last; place-- {
				if t.get(outboxTable, number(place)) != nil && random.IntN(2) == 0 {
					t.remove(outboxTable, number(place))
					t.Waiting--
				}
			}
			return nil
		})
		if a.outbox.failure != nil {
			continue
		}
		file, unread := os.ReadFile(a.outbox.path(spareName))
		copies := findEnvelopes(file)[outboxTable]
		must(t, err, unread, a.outbox.look(func(in *txn) error {
			for key, value := range in.all(outboxTable) {
				if string(copies[string(key)].value) != string(value) {
					t.Errorf("at step %d the spare lacks entry %x", step, key)
				}
			}
			if len(copies) > 2*in.Waiting+spareSlack+len(roads) || copies[string(number(in.Last+1))].value != nil {
				t.Errorf("at step %d the spare has %d entries for %d, or one that was never accepted", step, len(copies), in.Waiting)
			}
			return nil
		}))
	}
}

// Sending the earlier reports has the spare rewritten before the damage is met.
func TestDamageLateInABacklogLosesNoReport(t *testing.T) {
	const page, reports = 4096, 2500
	for how, damage := range map[string]func(page []byte){
		"zeroed":        func(page []byte) { clear(page) },
		"with no count": func(page []byte) { clear(page[10:12]) },
		"changed":       func(page []byte) { page[bytes.Index(page, []byte("road/2480"))]++ },
	} {
		store := newStore(t)
		dir := store.enrol(t)
		a := mustOpen(t, dir)
		mustAccept(t, a, keyedRoads(reports)...)
		spoil(t, dir, databaseName, func(file []byte) []byte {
			for one := range slices.Chunk(file, page) {
				if bytes.Contains(one, []byte("road/2480")) {
					damage(one)
				}
			}
			return file
		})
		if must(t, a.Send(t.Context())); len(store.all()) != reports {
			t.Errorf("with a page %s, %d of %d were saved", how, len(store.all()), reports)
		}
	}
}

// A process may be killed at any point of the rewriting, so the old file is never written to.
func TestTheSpareIsWholeWhileItIsRewritten(t *testing.T) {
	dir := newStore(t).enrol(t)
	a, roads := mustOpen(t, dir), keyedRoads(20)
	mustAccept(t, a, roads[:10]...)
	old := filepath.Join(t.TempDir(), "old")
	want, err := os.ReadFile(a.outbox.path(spareName))
	must(t, err, os.Link(a.outbox.path(spareName), old), os.Remove(a.outbox.path(databaseName)))
	mustAccept(t, a, roads[10:]...)
	if got, err := os.ReadFile(old); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the old spare was written to (%v)", err)
	}
	if file, err := os.ReadFile(a.outbox.path(spareName)); err != nil || len(findEnvelopes(file)[outboxTable]) != len(roads) {
		t.Errorf("the new spare lacks reports (%v)", err)
	}
}

func TestAnIdleAgentThatLosesItsDatabaseKeepsItsSession(t *testing.T) {
	dir := newStore(t).enrol(t)
	a := mustOpen(t, dir)
	must(t, a.outbox.change(func(t *txn) error { t.Session, t.changed = "the broker holds its messages", true; return nil }))
	must(t, accept(a, "bridge/1"), a.Send(t.Context()), os.Remove(filepath.Join(dir, databaseName)))
	must(t, mustOpen(t, dir).outbox.look(func(in *txn) error {
		if in.Session != "the broker holds its messages" {
			t.Errorf("its session is %q", in.Session)
		}
		return nil
	}))
}

// bbolt looks at how many pages one spans only as it frees it.
func TestDamageThatIsMetInACommitSavesAReportOnce(t *testing.T) {
	const overflowAt = 12
	for page := 2; page < 12; page++ {
		store := newStore(t)
		dir := store.enrol(t)
		a, roads := mustOpen(t, dir), keyedRoads(4)
		for _, m := range roads[:3] {
			mustAccept(t, a, m)
		}
		spoil(t, dir, databaseName, func(file []byte) []byte {
			if at := page*os.Getpagesize() + overflowAt; at < len(file) {
				file[at] = 8
			}
			return file
		})
		mustAccept(t, a, roads[3])
		if must(t, a.Send(t.Context())); len(store.all()) != len(roads) {
			t.Errorf("with page %d damaged, %d reports were saved as %d", page, len(roads), len(store.all()))
		}
	}
}

// The commit fails, as if the process were killed once it had rewritten the spare.
func TestReportsThatWereSentAreNotCountedAsLost(t *testing.T) {
	const sent = 2 * spareSlack
	for _, left := range []int{0, 5} {
		dir := newStore(t).enrol(t)
		a := mustOpen(t, dir)
		mustAccept(t, a, keyedRoads(sent+left)...)
		a.outbox.failure = os.ErrInvalid
		_ = a.outbox.change(func(t *txn) error {
			for place := range uint64(sent) {
				t.remove(outboxTable, number(t.Last-place))
			}
			t.Waiting = left
			return nil
		})
		must(t, os.Remove(filepath.Join(dir, databaseName)))
		if s := statusOf(t, mustOpen(t, dir)); s.Lost != 0 || s.Waiting != left {
			t.Errorf("with %d unsent, %d are waiting and %d lost", left, s.Waiting, s.Lost)
		}
	}
}
