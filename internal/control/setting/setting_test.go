package setting_test

import (
	"slices"
	"testing"

	"entente/internal/control/setting"
)

type pause struct {
	setting.Edit
	on bool
}

func set(seen []pause, on bool) pause { return pause{setting.Replace(setting.Standing(seen)), on} }

func paused(all ...pause) bool {
	return slices.ContainsFunc(setting.Standing(all), func(p pause) bool { return p.on })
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
	if standing := setting.Standing(append(all, last)); len(standing) != 1 || standing[0].Nonce != last.Nonce {
		t.Errorf("standing after an edit that saw all: %v", standing)
	}
}
