package metadata_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/tool/admin"
)

var cutAt = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)

// poll loads a feed's list some minutes into a cut, and reports whether that took a statement.
func poll(n, partner *admin.Network, series string, minute int, heard bool) (said bool, err error) {
	at := cutAt.Add(time.Duration(minute) * time.Minute)
	load := metadata.Load{Series: series, After: at.Add(-time.Minute), From: at, To: at, Whole: true, Newest: true}
	doc, err := n.State.StatementOn(store(n), load, partner.State.Home(), heard)
	if err != nil || doc == nil {
		return false, err
	}
	return true, n.Add(doc)
}

func TestALongCutTakesFewStatementsAndOneChangeOfPolicy(t *testing.T) {
	a, b := allies()
	order := timeline.NewOrder(timeline.Evidence{})
	before, statements := a.State.PolicyVersion(order), 0
	const minutes = 36 * 60
	for minute := 1; minute <= minutes; minute++ {
		if must(poll(a, b, "feed@", minute, false)) {
			statements++
		}
	}
	if meet(a, b); statements > 25 || b.State.PolicyVersion(order) != before {
		t.Errorf("one side's polls took %d statements, and gave the overlaps %v", statements, b.State.Policy(order).Overlaps)
	}
	must(poll(b, a, "feed@", minutes, false))
	if !must(poll(a, b, "feed@", minutes+5, true)) || must(poll(a, b, "feed@", minutes+6, true)) {
		t.Error("the first list after the cut, and no other, should end it")
	}
	meet(a, b)
	got, at := b.State.Policy(order).Overlaps, func(minute time.Duration) int64 { return cutAt.Add(minute * time.Minute).UnixMicro() }
	if len(got) != 2 || got[0].From != at(minutes-1) || got[0].Until != at(minutes+5) || a.State.PolicyVersion(order) != b.State.PolicyVersion(order) || a.State.PolicyVersion(order) == before {
		t.Errorf("the overlaps are %+v", got)
	}
}

func TestFeedsLeaveRoomForCrossings(t *testing.T) {
	a, b := allies()
	var err error
	for n := 0; err == nil; n++ {
		_, err = poll(a, b, fmt.Sprint(n, strings.Repeat("x", 100<<10)), 1, false)
	}
	if room := a.State.MaySign(metadata.NewStatement(store(a), "note", make([]byte, 600<<10), true)); !errors.Is(err, metadata.ErrBudget) || room != nil {
		t.Errorf("feeds ended with %v, and another statement gives %v", err, room)
	}
}

// A link that fails and returns between every two polls takes two statements each time.
func TestALinkMayFlapOverAThousandTimes(t *testing.T) {
	a, b := allies()
	sizes := 0
	for minute := range 20 {
		at := cutAt.Add(time.Duration(minute) * time.Minute)
		load := metadata.Load{Series: "urn:bulletin:fema:shelters@", After: at.Add(-time.Minute), From: at, To: at, Whole: true, Newest: true}
		sizes += len(must(a.State.StatementOn(store(a), load, b.State.Home(), minute%2 == 1)))
		must(poll(a, b, load.Series, minute, minute%2 == 1))
	}
	t.Logf("a flap takes %d bytes", sizes/10)
	if flaps := 1 << 20 / (sizes / 10); flaps < 1000 {
		t.Errorf("a feed's share lasts for %d flaps", flaps)
	}
}

func TestLoadersThatAreNotCredibleLeaveRoomForThoseThatAre(t *testing.T) {
	a, b := allies()
	for n := 0; ; n++ {
		load := metadata.Load{Series: fmt.Sprint(n, strings.Repeat("x", 100<<10)), From: cutAt, To: cutAt, By: metadata.NotCredible}
		doc, err := a.State.StatementOn(store(a), load, b.State.Home(), false)
		if errors.Is(err, metadata.ErrBudget) {
			break
		} else if err := errors.Join(err, a.Add(doc)); err != nil {
			t.Fatal(err)
		}
	}
	if !must(poll(a, b, "feed@", 1, false)) {
		t.Error("a credible list took no statement")
	}
}

// Statements are never freed. The feed's name is long, so that a few hundred take a share.
func TestALinkThatFlapsForYearsNeverSpendsTheShare(t *testing.T) {
	a, b := allies()
	series := strings.Repeat("x", 16<<10)
	const hours = 5 * 365 * 24
	for hour := range hours {
		if _, err := poll(a, b, series, 60*hour, hour%2 == 1); err != nil {
			t.Fatalf("after %d breaks: %v", hour/2, err)
		}
	}
	must(poll(a, b, series, 60*hours, false))
	must(poll(b, a, series, 60*hours, false))
	meet(a, b)
	if got := b.State.Overlaps(); len(got) != 2 || got[0].Until <= cutAt.Add(hours*time.Hour).UnixMicro() {
		t.Errorf("the last cut has %d overlaps, or they end too soon", len(got))
	}
}

func TestAListThatDidNotCrossHoldsBackOnlyOlderOnes(t *testing.T) {
	at := func(minute time.Duration) time.Time { return cutAt.Add(minute * time.Minute) }
	for _, overtaken := range []bool{false, true} {
		a, b := allies()
		if overtaken { // the next list is loaded before the store finds out
			must(poll(a, b, "feed@", 11, false))
		}
		load := metadata.Load{Series: "feed@", After: at(0), From: at(10), To: at(10), Whole: true, Newest: true}
		if err := a.Add(must(a.State.StatementOnUnreceived(store(a), load, b.State.Home()))); err != nil {
			t.Fatal(err)
		}
		if again := must(a.State.StatementOnUnreceived(store(a), load, b.State.Home())); again != nil {
			t.Error("it was said twice")
		}
		must(poll(b, a, "feed@", 5, false))
		meet(a, b)
		got := b.State.Overlaps()
		if len(got) == 0 || got[0].From != at(4).UnixMicro() || !overtaken && got[0].Until != at(10).UnixMicro()+1 {
			t.Errorf("the overlaps are %+v", got)
		}
	}
}

// One source spends by naming new feeds, and another by new times of one feed.
func TestSourcesThatSpendAllTheyMayLeaveRoomForAnother(t *testing.T) {
	a, b := allies()
	long := strings.Repeat("x", 64<<10)
	say := func(load metadata.Load) error {
		doc, err := a.State.StatementOn(store(a), load, b.State.Home(), false)
		if err == nil {
			err = a.Add(doc)
		}
		return err
	}
	for _, source := range []string{"feeds", "times"} {
		var err error
		for n := 0; err == nil; n++ {
			load := metadata.Load{Series: fmt.Sprint(n, long), From: cutAt, To: cutAt, Source: source}
			if at := cutAt.AddDate(10*n, 0, 0); source == "times" {
				load.Series, load.After, load.From, load.To = long, at, at, at
			}
			err = say(load)
		}
		if !errors.Is(err, metadata.ErrBudget) {
			t.Fatal(err)
		}
	}
	if err := say(metadata.Load{Series: "roads@", From: cutAt, To: cutAt, Source: "officer"}); err != nil {
		t.Errorf("an officer's load: %v", err)
	}
}
