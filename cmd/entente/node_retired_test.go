package main

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/ports"
)

func TestAMachineThatHasHandedOverPagesNobodyOnceItsKeyIsRetired(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	port, release, err := ports.Reserve(2)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	url := fmt.Sprintf("http://127.0.0.1:%d", port+1)
	person.env = append(person.env, "ENTENTE_URL="+url, "ENTENTE_TOKEN="+l.Networks["norvale"].OperatorToken, "N="+l.Networks["norvale"].Folder)
	l.Do("kill", "norvale-store-1")
	// The gateway tells the old machine of the move, once the new one has taken over.
	person.must(fmt.Sprintf(`printf '[[store]]\nname="norvale-store-1"\naddress="127.0.0.1:%d"\nurl="%s"\ndata="data"\n' > site.toml
		cp -r $N apart`, port, url))
	moveUnsaid(t, person.dir, "apart")
	person.must(`entente serve $N/nodes/norvale-store-1 2> old.log &
		entente serve apart/nodes/norvale-store-1 2> new.log & new=$!
		until entente sync apart --take-over; do sleep 0.2; done
		until entente accept-loss; do sleep 0.2; done
		until grep "handed everything over" old.log; do sleep 0.2; done
		kill $new; wait $new || true
		entente node rekey apart norvale-store-1 --offline; entente node retire apart norvale-store-1 --offline
		entente serve apart/nodes/norvale-store-1 2> new.log &`)
	out := person.must(`until entente status 2>&1 | grep "still runs at its former address"; do sleep 1; done`)
	if strings.Contains(out, "It may confirm reports") {
		t.Errorf("the status says %s", out)
	}
}
