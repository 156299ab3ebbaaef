package httpapi_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab/labtest"
)

func soleSite(t *testing.T) (labtest.Lab, site) {
	l := labtest.Start(t, 1, 1, "norvale")
	home := l.Networks["norvale"]
	l.Do("advance", "2h")
	return l, site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
}

// tokenNow returns a batch's field for a new time token, and the network's time.
func (w *writer) tokenNow() (field string, now time.Time) {
	reading, err := w.operator.Time(w.t.Context())
	must(w.t, err)
	return `"time_token":"` + reading.Token + `",`, reading.Latest
}

// loneCrew starts a network with one source, and returns a time token of its first moment.
func loneCrew(t *testing.T) (l labtest.Lab, crew *writer, token string) {
	l, s := soleSite(t)
	crew = &writer{site: s, t: t, token: s.source(t, "crew")}
	token, _ = crew.tokenNow()
	return l, crew, token
}

func TestARetryGainsNoLowerBound(t *testing.T) {
	t.Parallel()
	l, s := soleSite(t)
	crew, other := &writer{site: s, t: t, token: s.source(t, "crew")}, &writer{site: s, t: t, token: s.source(t, "other")}
	crew.say("bridge/held", "status", `"value":"closed"`, "")
	crew.say("bridge/dated", "status", `"value":"closed"`, "")
	l.Do("advance", "15m")
	token, now := other.tokenNow()
	at := func(field string, d time.Duration) string {
		return fmt.Sprintf(`"%s":"%s",`, field, now.Add(d).Format(time.RFC3339Nano))
	}
	batches := map[string][2]string{
		"bridge/held":  {token + at("sent_at", 0), other.row("bridge/held", "status", at("observed_at", -25*time.Minute)+`"value":"open"`)},
		"bridge/dated": {token + at("time_token_at", 0), other.row("bridge/dated", "status", at("observed_at", 15*time.Minute)+`"dated":true,"value":"open"`)},
	}
	for range 2 {
		for thing, batch := range batches {
			if result := other.batch(batch[0], batch[1])[0]; result.Error != "" {
				t.Fatal(result.Error)
			}
			other.shows(thing, "status", "closed")
		}
		l.Do("advance", "45m")
	}
}

func TestASlowClocksWarningKeepsItsToken(t *testing.T) {
	t.Parallel()
	_, crew, _ := loneCrew(t)
	token, now := crew.tokenNow()
	for _, c := range []struct {
		value   string
		slow    time.Duration
		bounded bool
	}{{"closed", 30 * time.Second, true}, {"closed", 40 * time.Minute, true}, {"closed", 90 * time.Minute, false}, {"open", 30 * time.Second, false}} {
		fields := fmt.Sprintf(`"observed_at":%q,"value":%q`, now.Add(-c.slow).Format(time.RFC3339Nano), c.value)
		if result := crew.batch(token, crew.row("road/1", "status", fields))[0]; result.Error != "" || (result.Stamp.Earliest != nil) != c.bounded {
			t.Errorf("%+v gets %+v", c, result)
		}
	}
}

func TestAFreshClosureWithAnAgeKeepsItsStamp(t *testing.T) {
	t.Parallel()
	l, crew, old := loneCrew(t)
	l.Do("advance", "10h")
	fresh, _ := crew.tokenNow()
	l.Do("advance", "10m")
	crew.batch(old, crew.row("bridge/1", "status", `"value":"open"`))
	crew.batch(fresh, crew.row("bridge/1", "status", `"value":"closed","age_seconds":300`))
	f, err := crew.operator.Fact(t.Context(), "bridge/1", "status")
	must(t, err)
	if in := f.Inputs[0]; !in.Hazard || in.Earliest == nil || in.Latest.Sub(*in.Earliest) > time.Hour {
		t.Errorf("it leads with %+v", in)
	}
}

func TestAnAllClearThatWasSeenEarlierEndsNoClosureWithAnOldToken(t *testing.T) {
	t.Parallel()
	l, s := soleSite(t)
	crew := &writer{site: s, t: t, token: s.source(t, "crew")}
	closure := func(thing string) string { return crew.row(thing, "status", `"value":"closed"`) }
	allClear := func(thing string) string { return crew.row(thing, "status", `"value":"open","age_seconds":1800`) }
	old, _ := crew.tokenNow()
	l.Do("advance", "1h")
	crew.batch(old, closure("bridge/1"))
	overtaken := closure("bridge/2")
	l.Do("advance", "1m")
	fresh, _ := crew.tokenNow()
	rows := []string{allClear("bridge/1"), allClear("bridge/2")}
	crew.batch(fresh, rows...)
	crew.batch(old, overtaken)
	for range 2 {
		crew.shows("bridge/1", "status", "closed")
		l.Do("advance", "45m")
		crew.batch(fresh, rows[0])
	}
	crew.shows("bridge/2", "status", "closed")
}

func TestNotesOfEarlierSightingsEndNoClosureWithAnOldToken(t *testing.T) {
	t.Parallel()
	l, crew, old := loneCrew(t)
	l.Do("advance", "1h")
	crew.batch(old, crew.row("bridge/notebook", "status", `"value":"closed"`), crew.row("bridge/dated", "status", `"value":"closed"`),
		crew.row("bridge/accuracy", "status", `"value":"closed"`), crew.row("bridge/aged", "status", `"value":"closed","age_seconds":60`),
		crew.row("bridge/both", "status", `"value":"closed","age_seconds":60`))
	l.Do("advance", "1m")
	fresh, now := crew.tokenNow()
	crew.batch(fresh, crew.row("bridge/notebook", "status", `"value":"closed","age_seconds":2400`), crew.row("bridge/notebook", "status", `"value":"open","age_seconds":1200`))
	at := func(d time.Duration) string { return now.Add(d).Format(time.RFC3339Nano) }
	crew.batch(fresh+fmt.Sprintf(`"time_token_at":%q,"sent_at":%[1]q,`, at(0)),
		crew.row("bridge/dated", "status", fmt.Sprintf(`"value":"open","dated":true,"observed_at":%q`, at(-20*time.Minute))))
	crew.batch(fresh+fmt.Sprintf(`"time_token_at":%q,"sent_at":%[1]q,"accuracy_seconds":60,`, at(0)),
		crew.row("bridge/accuracy", "status", fmt.Sprintf(`"value":"open","observed_at":%q`, at(-20*time.Minute))))
	aged := crew.row("bridge/aged", "status", `"value":"open","age_seconds":1200`)
	crew.batch(fresh, aged)
	crew.batch(fresh+fmt.Sprintf(`"time_token_at":%q,"sent_at":%[1]q,`, at(0)),
		crew.row("bridge/both", "status", fmt.Sprintf(`"value":"open","dated":true,"observed_at":%q`, at(-20*time.Minute))))
	l.Do("advance", "45m")
	crew.batch(fresh, aged)
	things := []string{"bridge/notebook", "bridge/dated", "bridge/accuracy", "bridge/aged", "bridge/both"}
	for _, thing := range things {
		crew.shows(thing, "status", "closed")
	}
	l.Do("advance", "3m")
	fresh, _ = crew.tokenNow()
	for _, thing := range things {
		crew.batch(fresh, crew.row(thing, "status", `"value":"open","age_seconds":60`))
		crew.shows(thing, "status", "open")
	}
}

func TestARetryUnderANewerTokenEndsNoClosure(t *testing.T) {
	t.Parallel()
	l, s := soleSite(t)
	crew := &writer{site: s, t: t, token: s.source(t, "crew")}
	token, now := crew.tokenNow()
	rows := []string{crew.row("bridge/bare", "status", `"value":"open"`),
		crew.row("bridge/read", "status", fmt.Sprintf(`"value":"open","observed_at":%q`, now.Format(time.RFC3339Nano)))}
	crew.batch(token, rows...)
	l.Do("advance", "20m")
	things := []string{"bridge/bare", "bridge/read"}
	for _, thing := range things {
		crew.say(thing, "status", `"value":"closed"`, "")
	}
	l.Do("advance", "20m")
	token, _ = crew.tokenNow()
	crew.batch(token, rows...)
	for _, thing := range things {
		crew.shows(thing, "status", "closed")
	}
}

func TestARenumberedRestrictionIsShownAndEndsNoClosure(t *testing.T) {
	t.Parallel()
	l, s := soleSite(t)
	crew, other := &writer{site: s, t: t, token: s.source(t, "crew")}, &writer{site: s, t: t, token: s.source(t, "other")}
	token, _ := crew.tokenNow()
	rows := []string{crew.row("bridge/1", "status", `"value":"restricted"`), crew.row("bridge/2", "status", `"value":"restricted"`)}
	crew.batch(token, rows...)
	l.Do("advance", "20m")
	crew.say("bridge/1", "status", `"value":"open"`, "")
	crew.say("bridge/2", "status", `"value":"open"`, "")
	l.Do("advance", "20m")
	other.say("bridge/2", "status", `"value":"closed"`, "")
	l.Do("advance", "20m")
	token, _ = crew.tokenNow()
	crew.batch(token, rows...)
	crew.shows("bridge/2", "status", "closed")
	f, err := s.operator.Fact(t.Context(), "bridge/1", "status")
	must(t, err)
	if f.Rank == 0 {
		t.Errorf("it is in no queue: %s", f.Sentence)
	}
	crew.shows("bridge/1", "status", "restricted")
}

func TestNotesOfTwoFormsEndNoClosureWithAnAge(t *testing.T) {
	t.Parallel()
	l, s := soleSite(t)
	crew := &writer{site: s, t: t, token: s.source(t, "crew")}
	token, then := crew.tokenNow()
	say := func(before time.Duration, fields string) {
		_, now := crew.tokenNow()
		crew.batch(token+fmt.Sprintf(`"time_token_at":%q,"sent_at":%q,`, then.Format(time.RFC3339Nano), now.Format(time.RFC3339Nano)),
			crew.row("bridge/1", "status", fmt.Sprintf(`"observed_at":%q,`, now.Add(-before).Format(time.RFC3339Nano))+fields))
	}
	l.Do("advance", "1h")
	say(0, `"value":"closed","age_seconds":15`)
	l.Do("advance", "1m")
	say(0, `"value":"open","age_seconds":2700`)
	say(20*time.Minute, `"value":"open","dated":true`)
	crew.shows("bridge/1", "status", "closed")
}

func TestARenumberedClosureUnderAnOldTokenIsShownAndARetryIsNot(t *testing.T) {
	t.Parallel()
	l, crew, token := loneCrew(t)
	unsent, retried := crew.row("bridge/1", "status", `"value":"closed"`), crew.row("bridge/2", "status", `"value":"closed"`)
	crew.batch(token, retried)
	crew.batch(token, crew.row("bridge/1", "status", `"value":"open"`), crew.row("bridge/2", "status", `"value":"open"`))
	l.Do("advance", "1h")
	crew.batch(token, unsent, retried)
	crew.shows("bridge/1", "status", "closed")
	crew.shows("bridge/2", "status", "open")
}

func TestABulletinsWarningThatIsToldAgainIsHeardAgain(t *testing.T) {
	t.Parallel()
	l, crew, _ := loneCrew(t)
	for _, value := range []string{"closed", "open", "closed", "open"} {
		l.Do("advance", "20m")
		for range 10 {
			crew.say("bridge/1", "status", fmt.Sprintf(`"value":%q,"bulletin":"urn:bulletin:dot:5"`, value), "")
		}
		crew.shows("bridge/1", "status", value)
	}
}

// The restarts keep the era, and make the stores forget their recent writes. Only the stamps that are held can then tell a retry from news.
func TestARetryWithNoReadingNeitherRevivesNorEndsAClosure(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	home := l.Networks["norvale"]
	l.Do("advance", "2h")
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	crew := &writer{site: s, t: t, token: s.source(t, "crew")}
	token, _ := crew.tokenNow()
	ended, unsent := crew.row("bridge/1", "status", `"value":"closed"`), crew.row("bridge/2", "status", `"value":"closed"`)
	allClear := crew.row("bridge/2", "status", `"value":"open"`)
	crew.batch(token, ended)
	crew.batch(token, crew.row("bridge/1", "status", `"value":"open"`), allClear)
	l.Do("advance", "1h")
	crew.batch(token, unsent)
	l.Do("advance", "1h")
	for _, store := range []string{"norvale-store-1", "norvale-store-2", "norvale-store-3"} {
		l.Do("kill", store)
		l.Do("start", store)
		l.Settle()
	}
	crew.batch(token, ended, allClear)
	crew.shows("bridge/1", "status", "open")
	crew.shows("bridge/2", "status", "closed")
}
