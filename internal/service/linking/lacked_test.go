package linking

import (
	"errors"
	"fmt"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
)

func TestARoundEndsIfItsPassesKeepLackingTheSameCopies(t *testing.T) {
	const passes = 1000
	for name, c := range map[string]struct {
		lacks func(pass int) []string
		want  error
	}{
		"nothing":      {func(int) []string { return nil }, nil},
		"a long chain": {func(pass int) []string { return []string{"road/hub", fmt.Sprint("road/", pass)} }, nil},
		"two by turns": {func(pass int) []string { return []string{fmt.Sprint("road/", pass%2)} }, errFruitless},
	} {
		var l lacked
		var err error
		for pass := 0; pass < passes && err == nil; pass++ {
			needs := new([record.Partitions]picture.Needs)
			needs[7].Lacking[picture.HostRows] = c.lacks(pass)
			err = l.note(needs)
		}
		if !errors.Is(err, c.want) {
			t.Errorf("passes that lack %s end with %v, want %v", name, err, c.want)
		}
	}
}
