package main

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"
)

// A patch names the product's text, so an edit there can leave it behind.
func TestPatchesFitTheProduct(t *testing.T) {
	for _, patches := range append(slices.Collect(maps.Values(mutations)), miniature) {
		if _, err := writeOverlay(t.Context(), filepath.Join(t.TempDir(), "overlay"), patches); err != nil {
			t.Error(err)
		}
	}
}
