package main

import (
	"path/filepath"
	"testing"
)

// A mutation names the product's text, so an edit there can leave it behind.
func TestPatchesFitTheProduct(t *testing.T) {
	patches, err := switchesFor(t.Context(), mutations)
	if err == nil {
		_, err = writeOverlay(t.Context(), filepath.Join(t.TempDir(), "overlay"), patches)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestAPatchSurvivesGofmt(t *testing.T) {
	old := patch{old: "size = (1 + n)"}.pattern()
	for text, want := range map[string]bool{"size = (1 + n)": true, "size   = (1+n)": true, "size = (2 + n)": false} {
		if old.MatchString(text) != want {
			t.Errorf("matching %q is not %t", text, want)
		}
	}
}
