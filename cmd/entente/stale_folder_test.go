package main

import (
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestCommandsThatShutOutFailOrTakeEffect(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "FOLDER="+l.Networks["norvale"].Folder)
	// A copy of the folder has missed a widening.
	person.must(`entente share set $FOLDER --kind substation --with nobody
		cp -r $FOLDER safe
		entente share set $FOLDER --kind substation --with all
		entente share set safe --kind substation --with nobody --offline
		entente publish safe/documents
		entente share list $FOLDER | grep nobody`)
	// The only other key was retired as routine.
	person.must(`entente node rekey safe norvale-store-1 --offline
		entente node retire safe norvale-store-1 --offline
		if entente node retire safe norvale-store-1 --stolen --offline; then exit 1; fi
		entente node retire safe norvale-store-1 --stolen --earlier --offline`)
}
