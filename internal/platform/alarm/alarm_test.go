package alarm

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAlarmsStandAsLongAsTheirCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		s := New("store-1", slog.New(slog.NewTextHandler(&log, nil)))
		stands := func(want string) {
			t.Helper()
			var got []string
			for _, a := range s.List() {
				got = append(got, a.Message)
			}
			if strings.Join(got, ",") != want {
				t.Errorf("the alarms are %q, want %q", got, want)
			}
		}
		raised, noted, watched := Kind{"raised", Ticket}, Kind{"noted", Page}, Kind{"watched", Ticket}
		troubles := map[string]string{"x": "seen"}
		s.Watch(watched, func() map[string]string { return troubles })
		for range 100 {
			s.Raise(raised, "disk", "is %s", "full")
			s.Note(noted, "disk", "failed")
		}
		stands("failed,is full,seen")
		if lines := strings.Count(log.String(), "\n"); lines != 3 {
			t.Errorf("three alarms took %d lines of the log", lines)
		}
		time.Sleep(Linger + time.Second)
		stands("is full,seen")
		troubles = nil
		stands("is full")
		s.Clear(raised, "disk")
		stands("")

		for i := range 10 * maxSubjects {
			s.Raise(raised, fmt.Sprint(i), "one of many")
		}
		if n := len(s.List()); n != maxSubjects {
			t.Errorf("%d alarms of one kind stand", n)
		}
	})
}
