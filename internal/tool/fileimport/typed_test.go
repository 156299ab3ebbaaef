package fileimport_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/tool/fileimport"
)

// A limit is one bridge's load limit, as crews report it and sheets edit it.
type limit struct {
	feed
	seq uint64
}

func newLimit(f feed) *limit {
	f.kind = "bridge"
	return &limit{feed: f}
}

func (l *limit) of(tonnes int64) client.Observation {
	l.seq++
	return client.Observation{Seq: l.seq, Thing: l.thing("A"), Attribute: "load_limit_t", Value: client.Number(tonnes, 0)}
}

func (l *limit) says(who *client.Client, tonnes int64) {
	l.Helper()
	l.report(who, "radio", false, l.of(tonnes))
}

func (l *limit) said(who *client.Client, tonnes int64, hours int) {
	l.Helper()
	o := l.of(tonnes)
	o.ObservedAt = time.Now().Add(-time.Duration(hours) * time.Hour)
	l.report(who, "radio", true, o)
}

func (l *limit) loads(who *client.Client, s sheet, asOf string) {
	l.Helper()
	file := l.openSheetAsOf(s, asOf)
	if _, err := file.Send(l.Context(), who); err != nil || file.Problems.Count() > 0 {
		l.Fatal(err, file.Problems.First)
	}
}

// sheet returns an export with this network's time token, the partner's, or none.
func (l *limit) sheet(token string) sheet {
	l.Helper()
	s := l.export()
	theirs, err := l.partner.Time(l.Context())
	if err != nil {
		l.Fatal(err)
	}
	s["A"]["time_token"] = map[string]string{"own": s["A"]["time_token"], "foreign": theirs.Token}[token]
	return s
}

func (l *limit) shown() (tonnes int, queued bool) {
	l.Helper()
	fact, err := l.here.Fact(l.Context(), l.thing("A"), "load_limit_t")
	if err == nil {
		tonnes, err = strconv.Atoi(fact.Value.String())
	}
	if err != nil {
		l.Fatal(err)
	}
	return tonnes, len(fact.Reasons) > 0
}

func (l *limit) isFive() {
	l.Helper()
	if tonnes, queued := l.shown(); tonnes != 5 {
		l.Errorf("it is %d t (queued: %t)", tonnes, queued)
	}
}

func TestNoSheetHidesAStricterLimit(t *testing.T) {
	t.Parallel()
	r := newRoom(t)
	withEachToken := func(name string, story func(l *limit, token string)) {
		for _, token := range []string{"own", "foreign", "no"} {
			t.Run(name+" with "+token+" token", func(t *testing.T) { story(newLimit(r.feed(t, "self")), token) })
		}
	}
	withEachToken("a stated time", func(l *limit, token string) { // first, while the clocks agree
		l.said(l.junior, 20, 9)
		s := l.sheet(token).with("A", "40")
		l.said(l.junior, 5, 1)
		l.loads(l.chief, s, ago(5))
		l.isFive()
	})
	withEachToken("a junior's stricter edit", func(l *limit, token string) {
		l.says(l.chief, 40)
		s := l.sheet(token).with("A", "5")
		l.Do("advance", "50m")
		l.loads(l.junior, s, fileimport.Now)
		l.isFive()
	})
	withEachToken("an untouched row", func(l *limit, token string) {
		l.says(l.junior, 20)
		s := l.sheet(token)
		l.loads(l.chief, s.with("A", "40"), fileimport.Now)
		l.Do("advance", "5h")
		l.says(l.junior, 5)
		l.loads(l.chief, s, fileimport.Now)
		l.isFive()
	})
	withEachToken("a row put back after a laxer report", func(l *limit, token string) {
		l.says(l.junior, 5)
		s := l.sheet(token)
		l.loads(l.night, s.with("A", "20"), fileimport.Now)
		l.Do("advance", "5m")
		l.says(l.junior, 60)
		l.loads(l.night, s, fileimport.Now)
		l.isFive()
	})
	withEachToken("a row from after the edit", func(l *limit, token string) {
		l.says(l.junior, 30)
		l.loads(l.chief, l.export().with("A", "40"), fileimport.Now)
		l.Do("advance", "5h")
		l.says(l.junior, 20)
		s := l.sheet(token)
		l.says(l.junior, 5)
		l.loads(l.chief, s, fileimport.Now)
		l.isFive()
	})
	withEachToken("the next shift's load", func(l *limit, token string) {
		l.says(l.junior, 20)
		s := l.sheet(token).with("A", "40")
		l.Do("advance", "50m")
		l.says(l.junior, 5)
		l.loads(l.chief, s, fileimport.Now)
		if tonnes, queued := l.shown(); tonnes != 5 && !queued {
			l.Errorf("it is %d t, in no queue", tonnes)
		}
	})
}

func TestAnOutweighedEditEndsNoUnseenReport(t *testing.T) {
	t.Parallel()
	l := newLimit(newRoom(t).feed(t, "self"))
	l.says(l.chief, 40)
	s := l.export().with("A", "20")
	l.Do("advance", "1h")
	unseen := l.of(5)
	unseen.HomeOnly = true
	l.report(l.night, "radio", false, unseen)
	l.Do("advance", "3h")
	l.loads(l.junior, s, fileimport.Now)
	l.isFive()
}

func TestAGraverEditShowsThoughASecretOutweighsIt(t *testing.T) {
	t.Parallel()
	l := newLimit(newRoom(t).feed(t, "self"))
	l.said(l.junior, 40, 9)
	s := l.export().with("A", "5")
	secret := l.of(40)
	secret.HomeOnly = true
	l.report(l.chief, "radio", false, secret)
	l.Do("advance", "50m")
	l.loads(l.junior, s, fileimport.Now)
	l.isFive()
}

func TestAnUntouchedRowOutweighsNoUnseenReport(t *testing.T) {
	t.Parallel()
	l := newLimit(newRoom(t).feed(t, "self"))
	l.says(l.junior, 20)
	l.Do("advance", "1h")
	s := l.export()
	l.loads(l.chief, s.with("A", "40"), fileimport.Now)
	l.Do("advance", "5h")
	unseen := l.of(5)
	unseen.HomeOnly = true
	l.report(l.junior, "radio", false, unseen)
	l.Do("advance", "1h")
	l.loads(l.chief, s, fileimport.Now)
	l.isFive()
}

func TestAPartnersUntouchedRowBringsBackNoClosure(t *testing.T) {
	t.Parallel()
	f := newRoom(t).feed(t, "self")
	f.saw(f.junior, "closed", 9)
	f.crossed("A")
	theirs := f.exportOf(f.there)
	f.loadSheet(f.export().with("A", "open"))
	f.shows("A,open,-")
	f.loadSheet(theirs)
	if fact := f.status(); !fact.Clear {
		t.Errorf("it is %v, with the reasons %v", fact.Value, fact.Reasons)
	}

	f = f.elsewhere()
	f.saw(f.junior, "closed", 9)
	f.crossed("A")
	theirs = f.exportOf(f.there)
	f.loadSheet(theirs.with("A", "open"))
	f.loadSheet(theirs) // the edit was made in this one
	f.shows("A,closed,-")
}

func TestAnEditThatIsLoadedAgainHoldsAgain(t *testing.T) {
	t.Parallel()
	f := newRoom(t).feed(t, "self")
	f.saw(f.junior, "open", 9)
	s := f.export().with("A", "closed")
	for seq := range uint64(2) {
		for _, doubts := range []int{1, 0} {
			if sent, err := f.openSheet(s).Send(t.Context(), f.day); err != nil || sent.Doubted != doubts || sent.Reports() != doubts*int(1-seq) {
				t.Errorf("round %d gave %+v, %v", seq, sent, err)
			}
		}
		f.shows("A,closed" + strings.Repeat("?", int(seq)) + ",-")
		f.Do("advance", "1h")
		f.report(f.night, "radio", false, client.Observation{Seq: seq + 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("open")})
		f.Do("advance", "1h")
		f.shows("A,open,-")
	}
}

func TestAnEditsHomeOnlyIsReadOrRefused(t *testing.T) {
	t.Parallel()
	f := newRoom(t).feed(t, "self")
	f.saw(f.junior, "open", 1)
	s := f.export().with("A", "closed")
	for text, want := range map[string]struct{ atHome, wrong int }{
		"false": {}, "FALSE": {}, "0": {}, "true": {1, 0}, "1": {1, 0}, "": {1, 0}, "FALSCH": {0, 1}, "WAHR": {0, 1},
	} {
		s["A"]["home_only"] = text
		file := f.openSheet(s)
		if file.AtHome != want.atHome || file.Problems.Count() != want.wrong || want.wrong > 0 && !strings.Contains(fmt.Sprint(file.Problems.First), "home_only") {
			t.Errorf("with %q, %d edits stay at home, and the wrong rows are %v", text, file.AtHome, file.Problems.First)
		}
	}
}
