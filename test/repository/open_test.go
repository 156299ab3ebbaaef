package repository

import (
	"os"
	"testing"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"

	"example.org/entente/internal/testkit/knownissue"
)

func TestGoCanFetchTheModuleByItsPath(t *testing.T) {
	text, err := os.ReadFile("../../go.mod")
	if err != nil {
		t.Fatal(err)
	}
	err = module.CheckPath(modfile.ModulePath(text))
	knownissue.Shows(t, "module-path", err != nil, "%v", err)
}
