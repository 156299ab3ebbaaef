package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/ports"
)

func TestMovingReplacingAndSalvagingStores(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "N="+l.Networks["norvale"].Folder)
	expect := func(script string, wants ...string) {
		t.Helper()
		out := person.must(script)
		for _, want := range wants {
			if !strings.Contains(out, want) {
				t.Fatalf("%s\nprinted %q, want %q", script, out, want)
			}
		}
	}
	port, release, err := ports.Reserve(8)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	spec := func(file, name string) {
		person.must(fmt.Sprintf(`printf '[[store]]\nname="%s"\naddress="127.0.0.1:%d"\nurl="http://127.0.0.1:%d"\n' >> %s`, name, port, port+1, file))
		port += 2
	}
	spec("new.toml", "new")
	first := fmt.Sprintf("--url http://127.0.0.1:%d", port+1)
	for i := 1; i <= 3; i++ {
		spec("site.toml", fmt.Sprint("norvale-store-", i))
	}

	expect(`entente report bridge/1 status closed`, "saved ")
	l.Do("kill", "norvale-store-2")
	l.Do("kill", "norvale-store-3")
	expect(`! entente node replace $N norvale-store-3 new.toml && [ ! -e $N/nodes/new ]`, "256 partitions have no majority")
	expect(`entente node list $N | grep norvale-store-2`, "not answering")
	expect(`! entente status`, "ALARM", "norvale-store-2 does not answer")
	l.Do("kill", "norvale-store-1")

	expect(`! entente node move $N new.toml --offline --take-over`, "has no store of this name")
	expect(`entente node move $N site.toml --offline --take-over
		entente serve $N/nodes/norvale-store-1 2> 1.log &
		entente serve $N/nodes/norvale-store-2 2> 2.log &`, "Nodes moved: 3")
	person.env = append(person.env, "ENTENTE_DIR=", "ENTENTE_TOKEN="+l.Networks["norvale"].OperatorToken)
	expect(`until entente why bridge/1 `+first+`; do sleep 0.2; done`, "closed (SETTLED")

	expect(`entente node replace $N norvale-store-3 new.toml && entente provision $N/nodes/new
		entente serve $N/nodes/new 2> new.log &
		until entente node list $N | grep "Map 2 is settled"; do sleep 0.2; done
		! entente node retire $N norvale-store-3`, "has not handed over")
	expect(`! entente provision $N/nodes/norvale-store-1`, "has run before")
	expect(`entente node retire $N norvale-store-3 --abandon
		entente node salvage $N/nodes/norvale-store-3 rest.entente
		entente restore rest.entente --json `+first, "retired: 1", `"added":0`)
}

func TestANetworkOfOneStoreCallsOffThoseThatWereNeverInstalled(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "N="+l.Networks["norvale"].Folder)
	port, release, err := ports.Reserve(4)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	for i := range 2 {
		person.must(fmt.Sprintf(`printf '[[store]]\nname="new-%d"\naddress="127.0.0.1:%d"\nurl="http://127.0.0.1:%d"\n' >> new.toml`, i, port+2*i, port+2*i+1))
	}
	person.must(`entente node add $N new.toml`)
	if out := person.must(`! entente node drain $N new-0 new-1 --offline`); !strings.Contains(out, "that would leave 1 stores") {
		t.Errorf("offline, a drain printed %q", out)
	}
	person.must(`entente node drain $N new-0 new-1`)
	person.must(`until entente node list $N | grep "Map 3 is settled"; do sleep 0.2; done`)
}

func TestAFolderKeptOffTheNetworkRetiresADrainedStore(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 4, 1, "norvale", "tessaly")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "N="+l.Networks["norvale"].Folder, "T="+l.Networks["tessaly"].Folder)
	out := person.must(`cp -r $N apart; entente node drain apart norvale-store-4 --offline; entente publish apart/documents
		until entente node list $N | grep 'norvale-store-4 .* drained'; do sleep 0.2; done
		{ entente node retire apart norvale-store-4 --offline || entente sync apart --from $T/documents || true; } 2>&1
		entente publish apart/documents --reply stick; entente sync apart --from stick
		entente node retire apart norvale-store-4 --offline; entente publish apart/documents
		! entente node list $N | grep norvale-store-4`)
	for _, want := range []string{"entente sync --from", "not written from a store of this network", "retired: 1"} {
		if !strings.Contains(out, want) {
			t.Errorf("it prints %s, without %q", out, want)
		}
	}
}

func TestANetworkSaysThatAnOldMachineRunsUnderARetiredKey(t *testing.T) {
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
	person.must(fmt.Sprintf(`printf '[[store]]\nname="norvale-store-1"\naddress="127.0.0.1:%d"\nurl="%s"\ndata="data"\n' > site.toml
		cp -r $N apart`, port, url))
	moveUnsaid(t, person.dir, "apart")
	person.must(`entente node rekey apart norvale-store-1 --offline; entente node retire apart norvale-store-1 --offline
		entente serve apart/nodes/norvale-store-1 2> new.log &`)
	l.Do("start", "norvale-store-1")
	person.must(`until entente status 2>&1 | grep "Its key is retired"; do sleep 1; done`)
}

func TestMachinesWhoseKeysWereRetiredWhileTheyWereOffServeNothing(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "N="+l.Networks["norvale"].Folder)
	stores, crew := l.Select("norvale", lab.Store), l.Reporter("norvale", "crew", "volunteer")
	for _, node := range slices.Concat(stores, l.Select("norvale", lab.Gateway)) {
		l.Do("kill", node.Name)
	}
	person.must(`cp -r $N apart
		for s in norvale-store-2 norvale-store-3; do entente node rekey apart $s --offline; entente node retire apart $s --offline; done
		cp apart/nodes/norvale-store-1/documents $N/nodes/norvale-store-1/`)
	l.Do("start", "norvale-store-2")
	l.Do("start", "norvale-store-3")
	confirms := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		closure := client.Observation{Seq: uint64(time.Now().UnixMilli()), Thing: "bridge/1", Attribute: "status", Value: client.Text("closed")}
		receipt, err := crew.Report(ctx, &client.Batch{Header: client.Header{Boot: labtest.ReporterBoot}, Observations: []client.Observation{closure}})
		return err == nil && receipt.Results[0].Error == ""
	}
	await := func(want bool) {
		for start := time.Now(); confirms() != want; time.Sleep(100 * time.Millisecond) {
			if time.Since(start) > 2*time.Minute {
				t.Fatalf("they confirm reports: %t", !want)
			}
		}
	}
	await(true) // out of its reach, they cannot know
	l.Do("start", "norvale-store-1")
	await(false)
	if confirms() {
		t.Error("they confirm reports again")
	}
}

func TestATakeoverStandsTheOldMachineDownUntilItIsAskedToHandOver(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	port, release, err := ports.Reserve(2)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	url, old := fmt.Sprintf("http://127.0.0.1:%d", port+1), l.Select("norvale", lab.Store)[0]
	person.env = append(person.env, "ENTENTE_URL="+url, "OLD="+old.URL, "ENTENTE_TOKEN="+l.Networks["norvale"].OperatorToken, "N="+l.Networks["norvale"].Folder)
	person.must(`ENTENTE_URL=$OLD entente report bridge/1 status closed --token= --dir ` + l.Dir)
	l.Do("kill", l.Select("norvale", lab.Gateway)[0].Name) // which would tell it of the move
	person.must(fmt.Sprintf(`printf '[[store]]\nname="norvale-store-1"\naddress="127.0.0.1:%d"\nurl="%s"\ndata="data"\n' > site.toml
		cp -r $N apart; entente node move apart site.toml --offline --take-over | grep "now site 1"
		entente serve apart/nodes/norvale-store-1 2> new.log &
		until entente accept-loss; do sleep 0.2; done
		until entente status --stale --url $OLD 2>&1 | grep "another site has taken"; do sleep 0.2; done
		! entente why bridge/1 | grep closed
		entente sync apart --url $OLD
		until entente why bridge/1 | grep closed; do sleep 0.2; done`, port, url))
}
