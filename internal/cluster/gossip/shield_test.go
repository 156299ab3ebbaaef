package gossip

import (
	"testing"

	"example.org/entente/internal/platform/host"
)

func TestTheFirstReleaseCannotDraftInAShieldedDirectory(t *testing.T) {
	const itsDraft = "documents.new"
	dir := host.Dir(t.TempDir())
	check(must(dir.Create(itsDraft)).Close())
	for range 2 {
		check(Shield(string(dir)))
		if _, err := dir.Create(itsDraft); err == nil {
			t.Error("it could")
		}
		if names := must(dir.List()); len(names) > 0 {
			t.Errorf("the store would take %v for files", names)
		}
	}
}
