package api_test

import (
	"fmt"
	"testing"
	"time"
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
	for n, header := range []string{token, token + fmt.Sprintf(`"time_token_at":%q,`, at(0))} {
		renumbered, retried := fmt.Sprint("bridge/renumbered-", n), fmt.Sprint("bridge/retried-", n)
		unsent, retry := row(renumbered, "closed", time.Minute), row(retried, "closed", time.Minute)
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
