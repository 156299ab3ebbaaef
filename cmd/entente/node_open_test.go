package main

import (
	"strings"
	"testing"

	"entente/internal/lab/labtest"
	"entente/internal/testkit/knownissue"
)

func TestAFolderKeptOffTheNetworkRetiresADrainedStore(t *testing.T) {
	l := labtest.Start(t, 4, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "N="+l.Networks["norvale"].Folder)
	person.must(`cp -r $N apart; entente node drain apart norvale-store-4 --offline; entente publish apart/documents
		until entente node list $N | grep 'norvale-store-4 .* drained'; do sleep 0.2; done`)
	out := person.must(`entente node retire apart norvale-store-4 --offline 2>&1 || true`)
	knownissue.Shows(t, "offline-folder-cannot-retire", strings.Contains(out, "is in use"), "it prints %s", out)
}
