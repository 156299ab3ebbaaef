package httpapi_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/intake"
)

// The device restarts with the time that it last saved, and keeps its token.
func TestARenumberedClosureWithAResetClockIsShownAndARetryIsNot(t *testing.T) {
	t.Parallel()
	l, crew, _ := loneCrew(t)
	token, then := crew.tokenNow()
	at := func(d time.Duration) string { return then.Add(d).Format(time.RFC3339Nano) }
	row := func(thing, value string, d time.Duration) string {
		return crew.row(thing, "status", fmt.Sprintf(`"value":%q,"observed_at":%q`, value, at(d)))
	}
	timed := token + fmt.Sprintf(`"time_token_at":%q,`, at(0))
	for n, header := range []string{token, timed, timed + `"steady":true,`, timed + fmt.Sprintf(`"steady":true,"sent_at":%q,`, at(2*time.Minute))} {
		renumbered, retried := fmt.Sprint("bridge/renumbered-", n), fmt.Sprint("bridge/retried-", n)
		unsent, retry := row(renumbered, "closed", time.Minute), row(retried, "closed", time.Minute)
		l.Do("advance", "2m")
		crew.batch(header, retry)
		crew.batch(header, row(renumbered, "open", 2*time.Minute), row(retried, "open", 2*time.Minute))
		l.Do("advance", "1h")
		for range 2 {
			crew.batch(header, unsent, retry)
			crew.shows(renumbered, "status", "closed")
			if f := crew.shows(retried, "status", "open"); f.Rank > 0 {
				t.Errorf("a retry has queued its fact: %s", f.Sentence)
			}
		}
		crew.say(renumbered, "status", `"value":"open"`, "")
		crew.shows(renumbered, "status", "open")
	}
}

// The closure was seen at 50 and told at 60, under a token of 0. The all-clear was seen at 45, told at 61, and sent at 80.
func TestAnAgedAllClearWithAReadingThatWasHeldBackEndsNoClosure(t *testing.T) {
	t.Parallel()
	l, crew, old := loneCrew(t)
	_, then := crew.tokenNow()
	row := func(thing, value string, told, age time.Duration) string {
		return crew.row(thing, "status", fmt.Sprintf(`"value":%q,"observed_at":%q,"age_seconds":%v`, value, then.Add(told*time.Minute).Format(time.RFC3339Nano), (age*time.Minute).Seconds()))
	}
	l.Do("advance", "1h")
	crew.batch(old, row("bridge/1", "closed", 60, 10))
	overtaken := row("bridge/2", "closed", 60, 10)
	fresh, _ := crew.tokenNow()
	l.Do("advance", "20m")
	allClears := []string{row("bridge/1", "open", 61, 16), row("bridge/2", "open", 61, 5)}
	for range 2 {
		crew.batch(fresh, allClears...)
		crew.batch(old, overtaken)
		crew.shows("bridge/1", "status", "closed")
		crew.shows("bridge/2", "status", "closed")
	}
	l.Do("advance", "10m")
	fresh, _ = crew.tokenNow()
	for _, thing := range []string{"bridge/1", "bridge/2"} {
		crew.batch(fresh, row(thing, "open", 90, 1))
		crew.shows(thing, "status", "open")
	}
}

// The device has its newer token from before the first all-clear was saved, so the closure is not provably later.
func TestALateAllClearEndsNoRenumberedClosureWithANewerToken(t *testing.T) {
	t.Parallel()
	l, crew, old := loneCrew(t)
	row := func(value string) string { return crew.row("bridge/1", "status", fmt.Sprintf(`"value":%q`, value)) }
	closure, late, first := row("closed"), row("open"), row("open")
	l.Do("advance", "1h")
	fresh, _ := crew.tokenNow()
	crew.batch(old, first)
	l.Do("advance", "10m")
	crew.batch(fresh, closure)
	crew.shows("bridge/1", "status", "closed")
	l.Do("advance", "1m")
	crew.batch(old, late)
	crew.shows("bridge/1", "status", "closed")
}

// note returns the fields of a report that is told at a time, of what was seen ten minutes before.
func note(value string, told time.Time) string {
	return fmt.Sprintf(`"value":%s,"observed_at":%q,"age_seconds":600`, value, told.Format(time.RFC3339Nano))
}

func TestANoteIsReadAsItWasTold(t *testing.T) {
	t.Parallel()
	_, crew, token := loneCrew(t)
	told := time.Date(2027, 1, 2, 3, 4, 5, 6000, time.UTC)
	for thing, cites := range map[string]string{"bridge/1": "", "bridge/2": `["log 7"]`} {
		fields := note(`"closed"`, told)
		if cites != "" {
			fields += `,"cites":` + cites
		}
		crew.batch(token, crew.row(thing, "status", fields))
		if in := crew.shows(thing, "status", "closed").Inputs[0]; in.ObservedAt == nil || !in.ObservedAt.Equal(told) || string(in.Cites) != cites {
			t.Errorf("%s was told at %v, and cites %s", thing, in.ObservedAt, in.Cites)
		}
	}
}

func TestAShareableStampShowsNoHomeOnlyReport(t *testing.T) {
	t.Parallel()
	const secret = `"home_only":true,`
	l, crew, old := loneCrew(t)
	renumbered := crew.row("bridge/1", "status", `"value":"closed","observed_at":"2001-01-01T00:00:00Z"`)
	retried := []string{crew.row("bridge/2", "status", `"value":"restricted"`), crew.row("bridge/8", "status", `"value":"restricted"`)}
	crew.batch(old, retried...)
	l.Do("advance", "1h")
	fresh, now := crew.tokenNow()
	crew.batch(old, crew.row("bridge/1", "status", secret+`"value":"open","observed_at":"2002-01-01T00:00:00Z"`),
		crew.row("bridge/2", "status", secret+`"value":"open"`), crew.row("bridge/3", "status", secret+note(`"closed"`, now)))
	inBatch, alone := crew.row("bridge/4", "status", `"value":"closed"`), crew.row("bridge/5", "status", `"value":"closed"`)
	crew.batch(old, crew.row("bridge/4", "status", `"value":"open"`), crew.row("bridge/5", "status", `"value":"open"`))
	l.Do("advance", "1m")
	for name, pair := range map[string][]intake.ShownResult{
		"a lower number": crew.batch(old, renumbered, crew.row("bridge/6", "status", `"value":"closed"`)),
		"a retry":        crew.batch(fresh, retried...),
		"a note":         crew.batch(fresh, crew.row("bridge/3", "status", note(`"open"`, now)), crew.row("bridge/7", "status", note(`"open"`, now))),
		"a batch":        crew.batch(old, inBatch, alone, crew.row("bridge/4", "status", secret+`"value":"open"`)),
	} {
		if got, want := pair[0].Stamp.Earliest, pair[1].Stamp.Earliest; (got == nil) != (want == nil) || got != nil && !got.Equal(*want) {
			t.Errorf("%s starts at %v beside a home-only report, and otherwise at %v", name, got, want)
		}
	}
	crew.shows("bridge/1", "status", "closed")
	crew.shows("bridge/2", "status", "restricted")
	crew.shows("bridge/3", "status", "closed")
}

func TestAVolunteersSecondNoteStillOutweighsAnOldReport(t *testing.T) {
	t.Parallel()
	l, s := soleSite(t)
	atLevel := func(name string, level int) *writer {
		s.topLevel = l.Networks["norvale"].Levels[level]
		return &writer{site: s, t: t, token: s.source(t, name)}
	}
	volunteer, other := atLevel("volunteer", 0), atLevel("crew", 2)
	stories := map[string][3]string{"status": {`"open"`, `"closed"`, `"restricted"`}, "load_limit_t": {"40", "5", "10"}}
	for attribute, values := range stories {
		other.say("bridge/1", attribute, `"value":`+values[0], "")
		old, _ := volunteer.tokenNow()
		l.Do("advance", "5h")
		fresh, now := volunteer.tokenNow()
		volunteer.batch(old, volunteer.row("bridge/1", attribute, note(values[1], now)))
		l.Do("advance", "1m")
		volunteer.batch(fresh, volunteer.row("bridge/1", attribute, note(values[2], now.Add(time.Minute))))
		if f := volunteer.shows("bridge/1", attribute, strings.Trim(values[2], `"`)); f.Rank == 0 {
			t.Errorf("the graver note is ended with no proof: %s", f.Sentence)
		}
	}
}

func TestANoteEndsNoClosureWithNoToken(t *testing.T) {
	t.Parallel()
	l, crew, token := loneCrew(t)
	l.Do("advance", "1h")
	for thing, order := range map[string][]int{"bridge/1": {1, 2}, "bridge/2": {2, 1}} {
		_, now := crew.tokenNow()
		var rows []string
		for _, value := range []string{`"closed"`, `"restricted"`, `"open"`} {
			rows = append(rows, crew.row(thing, "status", note(value, now)))
		}
		crew.batch("", rows[0])
		l.Do("advance", "1m")
		crew.batch(token, rows[order[0]], rows[order[1]])
		crew.shows(thing, "status", "closed")
	}
}

func TestAStoreKeepsARestrictionHeardBesideItsWithdrawal(t *testing.T) {
	t.Parallel()
	l, crew, old := loneCrew(t)
	crew.topLevel = l.Networks["norvale"].Levels[0]
	passerBy := &writer{site: crew.site, t: t, token: crew.source(t, "passer-by")}
	passerBy.say("bridge/1", "status", `"value":"open"`, "")
	passerBy.say("bridge/2", "status", `"value":"open"`, "")
	again := crew.row("bridge/2", "status", `"value":"restricted"`)
	crew.batch(old, again, crew.row("bridge/2", "status", `"withdrawn":true`))
	l.Do("advance", "1h")
	fresh, now := crew.tokenNow()
	crew.batch(old, crew.row("bridge/1", "status", note(`"restricted"`, now)))
	l.Do("advance", "20m")
	heldBack := fmt.Sprintf(`"withdrawn":true,"observed_at":%q,"age_seconds":960`, now.Add(time.Minute).Format(time.RFC3339Nano))
	crew.batch(fresh, again, crew.row("bridge/1", "status", heldBack))
	crew.shows("bridge/1", "status", "restricted")
	crew.shows("bridge/2", "status", "restricted")
}
