package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
)

// A crew is used by one goroutine at a time.
type crew struct {
	*client.Client
	seq   uint64
	saved []string // the things whose reports were confirmed
}

func (c *crew) say(ctx context.Context, value string, things ...string) error {
	now, err := c.Time(ctx)
	if err != nil {
		return err
	}
	batch := &client.Batch{Header: client.Header{Boot: "b", TimeToken: now.Token}}
	for _, thing := range things {
		c.seq++
		batch.Observations = append(batch.Observations, client.Observation{Seq: c.seq, Thing: thing, Attribute: "status", Value: client.Text(value)})
	}
	receipt, err := c.Report(ctx, batch)
	for i := 0; err == nil && i < len(things); i++ {
		if !receipt.Results[i].Saved() {
			return fmt.Errorf("%s is not saved: %s", things[i], receipt.Results[i].Error)
		}
		c.saved = append(c.saved, things[i])
	}
	return err
}

func names(prefix string, n int) (things []string) {
	for i := range n {
		things = append(things, fmt.Sprint(prefix, i))
	}
	return things
}

// A call is one that the traffic has made.
type call struct {
	what  string
	began time.Time
	took  time.Duration
	err   error
}

type calls struct {
	mu  sync.Mutex
	all []call
}

// keep makes calls one after another until stop ends. Each gets to finish.
func (c *calls) keep(stop context.Context, what string, do func(ctx context.Context, turn int) error) {
	for turn := 0; host.Sleep(stop, 50*time.Millisecond); turn++ {
		began := time.Now()
		err := do(context.WithoutCancel(stop), turn)
		c.mu.Lock()
		c.all = append(c.all, call{what, began, time.Since(began), err})
		c.mu.Unlock()
	}
}

var errLapsed = errors.New("an all-clear is not clear")

// traffic writes, lists and reads some all-clears at home. The partner gets writes and lists too, which show how busy the machine is.
func traffic(home, partner *network, writers [2]*crew, allClear []string) (end func() (atHome, atPartner []call)) {
	stop, cancel := context.WithCancel(home.Context())
	var ours, theirs calls
	var running sync.WaitGroup
	for i, c := range []*calls{&ours, &theirs} {
		running.Go(func() {
			c.keep(stop, "a write", func(ctx context.Context, turn int) error {
				return writers[i].say(ctx, "closed", names(fmt.Sprintf("line/%d-%d-", i, turn), 3)...)
			})
		})
	}
	// Each store is asked in turn, ready or not. A client with every address may keep to one.
	all := home.client(home.OperatorToken())
	var readers []*client.Client
	for _, m := range home.stores {
		c, err := client.New(client.Config{URLs: home.URLs(), Token: home.OperatorToken(), Timeout: time.Minute, Transport: &first{m.url}})
		check(home.T, err)
		readers = append(readers, c)
	}
	readers = append(readers, all)
	running.Go(func() {
		ours.keep(stop, "a list", func(ctx context.Context, turn int) error {
			_, err := readers[turn%len(readers)].Contested(ctx)
			return err
		})
	})
	abroad := partner.client(partner.OperatorToken())
	running.Go(func() {
		theirs.keep(stop, "a list", func(ctx context.Context, _ int) error {
			_, err := abroad.Contested(ctx)
			return err
		})
	})
	running.Go(func() {
		ours.keep(stop, "a read", func(ctx context.Context, turn int) error {
			fact, err := readers[turn%len(readers)].Fact(ctx, allClear[turn%len(allClear)], "status")
			if err == nil && !fact.Clear {
				err = fmt.Errorf("%w: %+v", errLapsed, fact)
			}
			return err
		})
	})
	home.Cleanup(func() { cancel(); running.Wait() })
	return func() (_, _ []call) {
		cancel()
		running.Wait()
		return ours.all, theirs.all
	}
}

// first sends each call to one store, and only if that fails to the one that the client chose.
type first struct{ url string }

func (f *first) RoundTrip(r *http.Request) (*http.Response, error) {
	tried := r.Clone(r.Context())
	tried.URL.Host, tried.Host = f.url[len("http://"):], ""
	if resp, err := http.DefaultTransport.RoundTrip(tried); err == nil && resp.StatusCode != http.StatusServiceUnavailable {
		return resp, nil
	} else if err == nil {
		_ = resp.Body.Close() // it is tried again
	}
	return http.DefaultTransport.RoundTrip(r)
}

// limitFor returns how long a call may take: a second, and up to two more by as much as the machine held up the partner, which nothing disturbs.
// A call at home takes several steps through five stores, and the partner has one.
func limitFor(c call, atPartner []call) time.Duration {
	const steps, around, longest = 10, 2 * time.Second, 3 * time.Second
	near := slices.DeleteFunc(slices.Clone(atPartner), func(p call) bool {
		return p.began.After(c.began.Add(c.took+around)) || p.began.Add(p.took+around).Before(c.began)
	})
	var stalled time.Duration
	for _, p := range near {
		stalled = max(stalled, p.took)
	}
	return min(time.Second+steps*stalled, longest)
}
