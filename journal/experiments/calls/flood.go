package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
)

// flood finds the first store's best rate of one kind of call, and then offers it ten times that,
// from up to 4,000 callers that ignore Retry-After. Other sources make 50 single writes a second there.
func (b *bench) flood() {
	b.pin()
	b.network.URLs = b.network.URLs[:1]
	crews := b.enrol("filler", 1)
	for range 40 {
		must(crews[0].Report(context.Background(), batch(5000, "")))
	}
	time.Sleep(5 * time.Second)
	next := b.calls(*flooded)
	best := 0.0
	for _, callers := range []int{8, 32, 128, 512} {
		done, _ := b.offer(next, callers, 0, 4*time.Second)
		best = max(best, done)
	}
	var took []byte
	var beside sync.WaitGroup
	beside.Go(func() {
		go func() { time.Sleep(3 * time.Second); b.profile(b.stores[:1]) }()
		// In this process they would wait behind the flood's own callers.
		took = must(exec.Command(os.Args[0], "-crews-of", b.dir, "-for", span.String()).Output())
	})
	done, refusals := b.offer(next, 4000, 10*best, *span+3*time.Second)
	beside.Wait()
	fmt.Printf("%s: best %.0f a second, flooded %.0f (%.0f%%); refusals: %v; single writes: %s", *flooded, best, done, 100*done/best, refusals, took)
}

func crews(dir string) {
	b := &bench{Cluster: must(lab.ReadCluster(dir))}
	b.network = b.Networks[b.Order[0]]
	b.network.URLs = b.network.URLs[:1]
	sources := b.enrol("crew", 10)
	time.Sleep(2 * time.Second)
	fmt.Println(single(sources, 50, *span))
}

// pin gives each store two cores of its own. Start this program on others.
func (b *bench) pin() {
	for i, n := range b.stores {
		pid := bytes.TrimSpace(must(exec.Command("pgrep", "-f", fmt.Sprintf("%s.*%s ", b.dir, n.Name)).Output()))
		must(0, exec.Command("taskset", "-apc", fmt.Sprintf("%d,%d", 2*i, 2*i+1), string(pid)).Run())
	}
}

// calls returns a maker of requests, as they go on the wire.
func (b *bench) calls(kind string) func(caller int) []byte {
	var all []client.Enrolment
	for i := range 299 {
		e := fleet.Enrolment(b.Order[0], fmt.Sprint("flooder", i), 1)
		if e.Role = "officer"; kind != "reads" && kind != "searches" || i < 30 {
			all = append(all, e)
		}
	}
	tokens := must(must(client.New(b.network.Access())).EnrolAll(context.Background(), all))
	return func(caller int) []byte {
		line, body := "POST /v1/observations", []byte(nil)
		switch kind {
		case "uploads":
			body = batch(1000, "").AppendCompact(nil)
		case "writes":
			body = batch(1, "").AppendCompact(nil)
		case "reads":
			line = "GET /v1/thing?thing=" + thing()
		case "searches":
			line = "GET /v1/facts?text=77"
		}
		return fmt.Appendf(nil, "%s HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
			line, tokens[caller%len(tokens)], intake.CompactType, len(body), body)
	}
}

// offer makes calls at a rate, or with none as fast as the callers can. It returns how many a second were done.
func (b *bench) offer(next func(int) []byte, callers int, rate float64, span time.Duration) (done float64, refusals *latencies) {
	refusals = new(latencies)
	var all sync.WaitGroup
	var answered, offered atomic.Int64
	start := time.Now()
	for caller := range callers {
		all.Go(func() {
			conn := must(net.Dial("tcp", strings.TrimPrefix(b.network.URLs[0], "http://")))
			defer conn.Close()
			in := bufio.NewReader(conn)
			for request := []byte(nil); ; {
				if rate > 0 {
					time.Sleep(min(time.Duration(float64(offered.Add(1))/rate*float64(time.Second)), span) - time.Since(start))
				}
				if time.Since(start) >= span {
					return
				} else if request == nil {
					request = next(caller)
				}
				sent := time.Now()
				must(conn.Write(request))
				resp, err := http.ReadResponse(in, nil)
				must(0, err)
				text := must(io.ReadAll(resp.Body))
				switch resp.Body.Close(); resp.StatusCode {
				case http.StatusOK, http.StatusNotFound:
					if request = nil; time.Since(start) < span {
						answered.Add(1)
					}
				case http.StatusTooManyRequests, http.StatusServiceUnavailable:
					refusals.add(sent, resp.StatusCode == http.StatusTooManyRequests)
				default:
					panic(string(text))
				}
			}
		})
	}
	all.Wait()
	return float64(answered.Load()) / span.Seconds(), refusals
}
