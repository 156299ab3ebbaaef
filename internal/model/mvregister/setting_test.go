package mvregister_test

import (
	"slices"
	"testing"

	"example.org/entente/internal/model/mvregister"
)

type pause struct {
	mvregister.Edit
	on bool
}

func set(seen []pause, on bool) pause {
	return pause{mvregister.Replace(mvregister.Standing(seen)), on}
}

func paused(all ...pause) bool {
	return slices.ContainsFunc(mvregister.Standing(all), func(p pause) bool { return p.on })
}

func TestAnEditReplacesOnlyWhatItsAuthorSaw(t *testing.T) {
	first := set(nil, true)
	resume := set([]pause{first}, false)
	if !paused(first) || paused(first, resume) || paused(resume, first) {
		t.Error("a resume does not end the pause that it names")
	}
	unaware := set(nil, true)
	if !paused(first, resume, unaware) {
		t.Error("a pause by an author who missed the last two edits did nothing")
	}
	all := []pause{first, resume, unaware}
	last := set(all, false)
	if standing := mvregister.Standing(append(all, last)); len(standing) != 1 || standing[0].Nonce != last.Nonce {
		t.Errorf("standing after an edit that saw all: %v", standing)
	}
}
