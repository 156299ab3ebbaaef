package main

import (
	"testing"

	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestPublishingARotationSucceedsThoughItEndsTheCallersToken(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "FOLDER="+l.Networks["norvale"].Folder)
	// The publisher waits a moment for the store that is paused.
	l.Do("pause", "norvale-store-3")
	person.must(`export ENTENTE_TOKEN=$(cat $FOLDER/operator.token) ENTENTE_URL=` + l.Select("norvale", lab.Store)[0].URL + `
		entente rotate $FOLDER --offline; entente publish $FOLDER/documents`)
}
