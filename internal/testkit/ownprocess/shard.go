package ownprocess

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// RunInShards is m.Run, with the tests dealt out to one process for every few cores. It is for a package
// whose tests wait for each other in one runtime. A run that selects tests, or takes a profile, is left whole.
func RunInShards(m *testing.M) int {
	const coresEach = 4
	flag.Parse()
	shards := runtime.GOMAXPROCS(0) / coresEach
	flag.Visit(func(f *flag.Flag) {
		if !slices.Contains([]string{"test.count", "test.paniconexit0", "test.short", "test.testlogfile", "test.timeout", "test.v"}, f.Name) {
			shards = 1
		}
	})
	if shards < 2 {
		return m.Run()
	}
	list, err := exec.Command(os.Args[0], "-test.list", "^(Test|Fuzz|Example)").Output()
	if err != nil {
		fmt.Println("list the tests:", err)
		return 1
	}
	names, outputs := make([][]string, shards), make([][]byte, shards)
	for i, name := range strings.Fields(string(list)) {
		names[i%shards] = append(names[i%shards], name)
	}
	var g errgroup.Group
	for i := range shards {
		g.Go(func() (err error) {
			cmd := exec.Command(os.Args[0], "-test.paniconexit0", "-test.run", "^("+strings.Join(names[i], "|")+")$")
			cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", coresEach))
			PassOn(cmd, "test.count", "test.short", "test.timeout", "test.v")
			outputs[i], err = cmd.CombinedOutput()
			return err
		})
	}
	err = g.Wait()
	fmt.Print(string(slices.Concat(outputs...)))
	if err != nil {
		fmt.Println("a shard of the tests ended with", err)
		return 1
	}
	return 0
}
