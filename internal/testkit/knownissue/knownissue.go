// Package knownissue marks a test that shows a fault or a limit.
package knownissue

import (
	"fmt"
	"testing"
)

// Shows records that a test has met the open bug which test/known describes under name.
// The test sets up as any other, and wrong says whether the product then misbehaved. Once it no
// longer does, the test fails, so that the mark and its file go when the bug does.
func Shows(t testing.TB, name string, wrong bool, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	if !wrong {
		t.Errorf("the known issue %q did not show (%s). If it is mended, assert the right outcome here, and delete its file in test/known", name, seen)
		return
	}
	t.Logf("expected failure, known issue %q: %s", name, seen)
}

// Limit is Shows for what no system can avoid. The calling test must have a row in docs/guarantees.md, and needs no file in test/known.
func Limit(t testing.TB, name string, wrong bool, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	if !wrong {
		t.Errorf("the limit %q did not show (%s). Check that the harmless story in journal/true-limits.md still gets its answer, and then correct docs/guarantees.md", name, seen)
		return
	}
	t.Logf("the limit %q: %s", name, seen)
}
