package record_test

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

func TestRulingFormats(t *testing.T) {
	ids := []record.ID{{1}, {15: 2}}
	const spelt = "\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02"
	for _, c := range []struct {
		ruling, want string
		lasts        time.Duration
	}{
		{record.NewRuling(ids), "\x01" + spelt, 0},
		{record.NewTimedRuling(ids, 0), "\x02\x00\x00\x00\x00" + spelt, 0},
		{record.NewTimedRuling(ids, time.Hour-time.Millisecond), "\x02\x00\x00\x0e\x10" + spelt, time.Hour},
	} {
		weighed, ok := record.Weighed(c.ruling)
		if lasts, _ := record.Lasts(c.ruling); c.ruling != c.want || !ok || !slices.Equal(weighed, ids) || lasts != c.lasts {
			t.Errorf("%q names %v and lasts %v; want %q", c.ruling, weighed, lasts, c.want)
		}
	}
	for _, bad := range []string{"", "\x02", "\x01\x00\x00\x00\x00", "\x03" + spelt} {
		if _, ok := record.Weighed(bad); ok {
			t.Errorf("%q was read", bad)
		}
	}
}
