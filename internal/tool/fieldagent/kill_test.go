package fieldagent

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"
)

// TestMain turns the test binary into an agent when a test starts it as one.
func TestMain(m *testing.M) {
	if len(os.Args) < 3 || os.Args[1] != "agent" {
		os.Exit(m.Run())
	}
	ctx := context.Background()
	fmt.Println("started")
	a, err := Open(os.Args[2], quiet)
	if err == nil {
		go a.Run(ctx)
		if len(os.Args) > 3 {
			err = a.Listen(ctx, Broker{URL: &url.URL{Scheme: "mqtt", Host: os.Args[3]}, Topics: []Topic{{Filter: "reports/#"}}})
		} else {
			err = a.ReadLines(ctx, os.Stdin, func(ack Ack) error { return json.NewEncoder(os.Stdout).Encode(ack) })
		}
	}
	fmt.Fprintln(os.Stderr, "agent:", err)
	os.Exit(1)
}

// live runs an agent process, feeds it, and kills it after a while. It returns what the agent printed.
func live(t *testing.T, life time.Duration, feed func(io.Writer), args ...string) (lines []string) {
	agent := exec.Command(os.Args[0], append([]string{"agent"}, args...)...)
	agent.Stderr = os.Stderr
	in, inErr := agent.StdinPipe()
	out, outErr := agent.StdoutPipe()
	must(t, inErr, outErr, agent.Start())
	var feeder sync.WaitGroup
	printed := bufio.NewScanner(out)
	printed.Scan()
	feeder.Go(func() { feed(in) })
	time.AfterFunc(life, func() { _ = agent.Process.Kill() })
	for printed.Scan() {
		lines = append(lines, printed.Text())
	}
	if _ = agent.Wait(); agent.ProcessState.Exited() {
		t.Fatal("the agent ended before it was killed")
	}
	feeder.Wait()
	return lines
}

// A producer goes on from its last acknowledged line, so it repeats what it is unsure of.
func TestAThousandKillsLoseAndDoubleNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	const agents, killsEach = 8, 125
	for agent := range uint64(agents) {
		t.Run(fmt.Sprint("seed ", agent), func(t *testing.T) {
			t.Parallel()
			store, random := newStore(t), rand.New(rand.NewPCG(agent, 0))
			dir := store.enrol(t)
			// Lives are scaled to this disk, so that kills land in every phase of a write.
			longest, accepted := 10*time.Millisecond, 0
			for range killsEach {
				store.offline.Store(random.IntN(5) == 0)
				next := accepted
				acks := live(t, time.Duration(random.Int64N(int64(longest))), func(w io.Writer) {
					for ; ; next++ {
						if _, err := fmt.Fprintf(w, `{"thing":"gauge/1","attribute":"depth","value":%d,"key":"%[1]d"}`+"\n", next); err != nil {
							return
						}
						time.Sleep(200 * time.Microsecond)
					}
				}, dir)
				if accepted += len(acks); len(acks) == 0 {
					longest += longest / 4
				} else {
					longest -= longest / 16
				}
			}
			sentAlive := len(store.all())
			store.offline.Store(false)
			must(t, mustOpen(t, dir).Send(t.Context()))
			all := store.all()
			t.Logf("%d accepted, %d saved, %d of them by agents that were killed", accepted, len(all), sentAlive)
			if sentAlive == 0 || len(all) < accepted {
				t.Fatal("too few")
			}
			for i, s := range all {
				if s.Value.String() != fmt.Sprint(i) || s.Seq != uint64(i+1) {
					t.Fatalf("report %d arrived as value %v with seq %d", i, s.Value, s.Seq)
				}
			}
		})
	}
}
