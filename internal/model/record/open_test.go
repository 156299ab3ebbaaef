package record_test

import (
	"runtime"
	"testing"
	"weak"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
)

func TestATellerThatNothingNamesIsFreed(t *testing.T) {
	teller := weak.Make(record.Intern("norvale", "crew", "a boot that is over", "test", "officer"))
	runtime.GC()
	knownissue.Shows(t, "names-are-never-freed", teller.Value() != nil, "it has outlived a collection")
}
