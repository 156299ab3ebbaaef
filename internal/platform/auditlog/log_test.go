package auditlog

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"example.org/entente/internal/platform/alarm"
)

func drain(l *Log) {
	ctx, stop := context.WithCancel(context.Background())
	stop()
	l.Run(ctx)
}

func numbersIn(t *testing.T, l *Log, series string) (all []int) {
	if err := l.Read(series, func(line []byte) error {
		n, err := strconv.Atoi(string(line))
		all = append(all, n)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return all
}

func TestAFloodOfOneSeriesIsBoundedAndPushesOutNoOther(t *testing.T) {
	l := New(filepath.Join(t.TempDir(), "audit"), nil)
	l.fileBytes = 100
	l.Add("acts", 7)
	for n := range 1000 {
		l.Add("reads", n)
	}
	drain(l)
	reads := numbersIn(t, l, "reads")
	if n := len(reads); n < 150 || n > 220 || !slices.IsSorted(reads) || reads[0] != 1000-n || reads[n-1] != 999 {
		t.Errorf("the reads are %v", reads)
	}
	if acts := numbersIn(t, l, "acts"); !slices.Equal(acts, []int{7}) {
		t.Errorf("the acts are %v", acts)
	}
}

func TestALineThatWasCutShortSpoilsNoOther(t *testing.T) {
	l := New(t.TempDir(), nil)
	if err := os.WriteFile(l.path("acts", 0), []byte("1\n{\"ti"), 0o600); err != nil {
		t.Fatal(err)
	}
	l.Add("acts", 2)
	if drain(l); !slices.Equal(numbersIn(t, l, "acts"), []int{1, 2}) {
		t.Errorf("the acts are %v", numbersIn(t, l, "acts"))
	}
}

func TestALineThatCannotBeWrittenRaisesAnAlarm(t *testing.T) {
	alarms := alarm.New("s1", slog.New(slog.DiscardHandler))
	l := New(filepath.Join(t.TempDir(), "gone", "audit"), alarms)
	l.Add("acts", 1)
	if drain(l); len(alarms.List()) != 1 {
		t.Errorf("the alarms are %v", alarms.List())
	}
}
