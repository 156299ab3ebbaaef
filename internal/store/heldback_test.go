package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
)

func closureOf(seq uint64, thing string, repeats *client.Reference) client.Observation {
	return client.Observation{Seq: seq, Thing: thing, Attribute: "status", Value: client.Text("closed"), Repeats: repeats}
}

// keptOnSuspicion saves a repeat as an earlier release did: in an era before this one's, and as if its sender had marked it.
func (n *network) keptOnSuspicion(thing, of string) client.ID {
	r := n.report("desk", 2, thing, "closed")
	r.HomeOnly, r.Stamp.Era = true, r.Stamp.Era-1
	r.Extra = &record.Extra{Repeats: fmt.Sprintf(`{"network":%q,"source":%q,"boot":"b","seq":1}`, n.name, of)}
	n.save(r)
	return r.ID()
}

func (n *network) holdsBack(want ...string) {
	n.Helper()
	all, err := n.api().HeldBack(n.Context())
	n.must(err)
	var things []string
	for _, o := range all.Observations {
		things = append(things, o.Thing)
	}
	if slices.Sort(things); !slices.Equal(things, want) {
		n.Fatalf("%v are held back, want %v", things, want)
	}
}

// hasFromDesk is a check on the things of which the network holds that source's reports.
func (n *network) hasFromDesk(want ...string) func() error {
	return func() error {
		var things []string
		err := n.api().Observations(n.Context(), func(o *client.Saved) error {
			if o.Source == "desk" {
				things = append(things, o.Thing)
			}
			return nil
		})
		if slices.Sort(things); err == nil && !slices.Equal(things, want) {
			err = fmt.Errorf("%s has reports on %v, want %v", n.name, things, want)
		}
		return err
	}
}

func TestTheOperatorReleasesWhatWasHeldBack(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		secret, marked := closureOf(1, "refuge/1", nil), closureOf(2, "bridge/9", &client.Reference{Network: a.name, Source: "crew", Boot: "b", Seq: 1})
		secret.HomeOnly, marked.HomeOnly = true, true
		saved, err := a.sender(w, "desk")("b", secret, marked)
		w.must(err)
		ids := []client.ID{
			a.keptOnSuspicion("bridge/7", "crew"), a.keptOnSuspicion("refuge/1", "desk"), a.keptOnSuspicion("refuge/2", "desk"), saved[0].ID, saved[1].ID,
		}
		a.keptOnSuspicion("bridge/8", "crew")
		byOfficer, err := a.officer().Release(w.Context(), ids...)
		if w.must(err); len(byOfficer.IDs) > 0 {
			w.Errorf("an officer released %v, which no loss had held", byOfficer.IDs)
		}
		a.holdsBack("bridge/7", "bridge/8")
		for _, want := range [][]client.ID{ids[:1], nil} {
			released, err := a.api().Release(w.Context(), ids...)
			if w.must(err); !slices.Equal(released.IDs, want) {
				w.Errorf("%v were released, want %v", released.IDs, want)
			}
		}
		w.await(time.Minute, b.hasFromDesk("bridge/7"))
		a.holdsBack("bridge/8")
	})
}

func TestAMarkedRepeatIsNotHeldBackAfterARestart(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		marked := closureOf(1, "bridge/9", &client.Reference{Network: n.name, Source: "crew", Boot: "b", Seq: 1})
		marked.HomeOnly = true
		_, err := n.sender(w, "desk")("b", marked)
		w.must(err)
		time.Sleep(time.Minute)
		n.halt()
		n.start()
		time.Sleep(time.Minute)
		n.dismiss()
		time.Sleep(time.Minute)
		n.holdsBack()
	})
}

func TestWhatMentionsAReleasedReportCanFollowIt(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		send := n.sender(w, "desk")
		save := func(o client.Observation) client.ID {
			o.Attribute, o.Value = "status", client.Text("closed")
			saved, err := send("b", o)
			w.must(err)
			return saved[0].ID
		}
		secret, repeat := save(client.Observation{Seq: 1, Thing: "refuge/1", HomeOnly: true}), n.keptOnSuspicion("bridge/7", "crew")
		closure := save(client.Observation{Seq: 3, Thing: "road/1", Note: "as in " + repeat.String()})
		save(client.Observation{Seq: 4, Thing: "road/2", Note: "as in " + repeat.String() + " and " + secret.String()})
		save(client.Observation{Seq: 5, Thing: "road/3", Note: "ticket 0123456789abcdef0123456789abcdef", HomeOnly: true})
		save(client.Observation{Seq: 6, Thing: "road/4", Note: "as in " + repeat.String(), HomeOnly: true})
		for i, thing := range []string{"bridge/7", "road/1"} {
			n.holdsBack(thing)
			_, err := n.api().Release(w.Context(), []client.ID{repeat, closure}[i])
			w.must(err)
		}
		n.holdsBack()
		w.must(n.api().Observations(w.Context(), func(o *client.Saved) error {
			if slices.Contains(o.Flags, "twin") {
				w.Errorf("the report of %s is flagged as if its device were cloned", o.Thing)
			}
			return nil
		}))
	})
}

func TestARepeatIsHeldOnlyIfItsOriginalMayHaveBeenLost(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		desk, crew := a.sender(w, "desk"), a.sender(w, "crew")
		_, err := crew("old", closureOf(1, "Bridge/1", nil))
		w.must(err)
		file := a.backup()
		a.loseEveryDisk()
		a.refusesAsLost("may have lost")
		a.restore(file)
		time.Sleep(time.Minute)
		since := a.report("crew", 2, "road/1", "closed")
		a.save(since)

		of := func(boot string, seq uint64) *client.Reference {
			return &client.Reference{Network: a.name, Source: "crew", Boot: boot, Seq: seq}
		}
		rows := []client.Observation{
			closureOf(1, "bridge/1", of("old", 1)), closureOf(2, "bridge/2", of(since.Teller.Boot, since.Seq+1)), closureOf(3, "bridge/3", of("old", 3)),
			closureOf(4, "bridge/4", of("old", 4)), closureOf(5, "bridge/5", of("old", 5)), closureOf(6, "refuge/6", of("old", 6)),
		}
		rows[2].Shareable = true
		saved, err := desk("b", rows...)
		w.must(err)
		for i, result := range saved {
			if !result.Saved() || slices.Contains(result.Warnings, intake.HeldForItsOriginal) != (i >= 3) {
				w.Errorf("the repeat on %s gets %+v", rows[i].Thing, result)
			}
		}
		time.Sleep(time.Minute)
		w.must(b.hasFromDesk("bridge/1", "bridge/2", "bridge/3")())
		w.must(a.alarmed("A repeat is held")())
		a.holdsBack("bridge/4", "bridge/5", "refuge/6")
		if f := a.fact("bridge/4"); f.Rank == 0 {
			w.Errorf("the held closure is in no queue: %s", f.Sentence)
		}

		citing := []client.Observation{closureOf(1, "bridge/4", nil), closureOf(2, "road/8", nil), closureOf(3, "road/9", nil)}
		citing[0].Cites = fmt.Appendf(nil, `{"network":%q,"source":"desk","boot":"b","seq":4}`, a.name)
		citing[1].Cites, citing[2].Note = citing[0].Cites, "see "+saved[3].ID.String()
		results, err := a.sender(w, "scout")("b", citing...)
		w.must(err)
		for i, result := range results {
			if !result.Saved() || slices.Contains(result.Warnings, intake.KeptHome) {
				w.Errorf("the closure of %s, which speaks of a held repeat, gets %+v", citing[i].Thing, result)
			}
		}

		secret := closureOf(6, "refuge/6", nil)
		secret.HomeOnly = true
		_, err = crew("old", closureOf(4, "bridge/4", nil), secret)
		w.must(err)
		_, err = a.officer().Release(w.Context(), saved[4].ID)
		w.must(err)
		time.Sleep(2 * time.Minute)
		w.must(b.hasFromDesk("bridge/1", "bridge/2", "bridge/3", "bridge/4", "bridge/5")())
		if a.holdsBack(); a.alarmed("A repeat is held")() == nil {
			w.Error("the alarm stands")
		}
	})
}

func TestAWithdrawalOfWhatALossMayHaveTakenNamesNoThingAbroad(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		desk := a.sender(w, "desk")
		_, err := desk("b", closureOf(1, "bridge/1", nil))
		w.must(err)
		file := a.backup()
		secret := closureOf(2, "refuge/2", nil)
		secret.HomeOnly = true
		_, err = desk("b", secret)
		w.must(err)
		a.loseEveryDisk()
		a.refusesAsLost("may have lost")
		a.restore(file)

		var rows []client.Observation
		for i, thing := range []string{"bridge/1", "refuge/2", "bridge/3", "refuge/4", "bridge/5"} {
			rows = append(rows, client.Observation{Seq: uint64(11 + i), Thing: thing, Attribute: "status", Withdrawn: true})
		}
		var saved []client.Result
		for range 2 { // the second is a retry
			saved, err = desk("b", rows...)
			w.must(err)
			for i, result := range saved {
				if !result.Saved() || slices.Contains(result.Warnings, intake.HeldForItsOriginal) != (i > 0) {
					w.Errorf("the withdrawal on %s gets %+v", rows[i].Thing, result)
				}
			}
		}
		time.Sleep(time.Minute)
		w.must(b.hasFromDesk("bridge/1", "bridge/1")())
		w.must(a.alarmed("A repeat is held")())

		allClear, late := closureOf(3, "bridge/3", nil), closureOf(4, "refuge/4", nil)
		allClear.Value, late.HomeOnly = client.Text("open"), true
		_, err = desk("b", allClear, late)
		w.must(err)
		officer := a.officer()
		_, err = officer.Release(w.Context(), saved[4].ID)
		w.must(err)
		_, err = officer.Rule(w.Context(), client.Decision{
			Thing: "refuge/2", Attribute: "status", Value: new(client.Text("closed")), Reason: "a secret", HomeOnly: new(true), Seen: a.fact("refuge/2").InputsDigest,
		})
		w.must(err)
		time.Sleep(2 * time.Minute)
		w.must(b.hasFromDesk("bridge/1", "bridge/1", "bridge/3", "bridge/3", "bridge/5")())
		if a.alarmed("A repeat is held")() == nil {
			w.Error("the alarm stands")
		}
	})
}

func TestAWithdrawalAfterALossNamesNoThingThatOnlySecretsSpeakOf(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		desk, crew := a.sender(w, "desk"), a.sender(w, "crew")
		secretOf := func(seq uint64, thing string) client.Observation {
			o := closureOf(seq, thing, nil)
			o.HomeOnly = true
			return o
		}
		send := func(from func(string, ...client.Observation) ([]client.Result, error), rows ...client.Observation) []client.Result {
			results, err := from("b", rows...)
			w.must(err)
			return results
		}
		send(crew, secretOf(1, "refuge/1"), secretOf(2, "refuge/2"))
		ofAnotherFact := secretOf(9, "refuge/1")
		ofAnotherFact.Attribute = "description"
		send(desk, secretOf(1, "refuge/2"), ofAnotherFact)
		file := a.backup()
		send(desk, secretOf(2, "refuge/1"), secretOf(3, "refuge/3"))
		a.loseEveryDisk()
		a.refusesAsLost("may have lost")
		a.restore(file)

		var rows []client.Observation
		for i, thing := range []string{"refuge/1", "refuge/2", "refuge/3"} {
			rows = append(rows, client.Observation{Seq: uint64(11 + i), Thing: thing, Attribute: "status", Withdrawn: true})
		}
		first := send(desk, rows...)
		send(crew, secretOf(3, "refuge/3"))
		for i, retry := range send(desk, rows...) {
			// What the second takes back is at hand, so it stays at home for good.
			if !retry.Saved() || retry.ID != first[i].ID || slices.Contains(retry.Warnings, intake.HeldForItsOriginal) != (i != 1) {
				w.Errorf("the withdrawal on %s gets %+v, and then %+v", rows[i].Thing, first[i], retry)
			}
		}
		time.Sleep(time.Minute)
		w.must(b.hasFromDesk()())
		a.holdsBack("refuge/1", "refuge/3")

		allClear := closureOf(4, "refuge/1", nil)
		allClear.Value, allClear.Shareable = client.Text("open"), true
		send(desk, allClear)
		w.await(2*time.Minute, b.hasFromDesk("refuge/1", "refuge/1"))
	})
}
