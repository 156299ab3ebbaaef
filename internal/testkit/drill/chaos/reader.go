package chaos

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
)

// An asker fills in one kind of answer.
type asker func(context.Context, *client.Client, *check.Read) error

func askFact(ctx context.Context, c *client.Client, read *check.Read) (err error) {
	if read.Fact, err = c.Fact(ctx, read.Thing, read.Attribute); client.NotFound(err) {
		read.Fact, err = new(answer.Fact), nil
	}
	return err
}

func askHistory(ctx context.Context, c *client.Client, read *check.Read) error {
	read.History = []answer.Observation{}
	return c.Observations(ctx, func(o *client.Saved) error {
		read.History = append(read.History, *o)
		return nil
	}, client.About(read.Thing))
}

func askStatus(ctx context.Context, c *client.Client, read *check.Read) (err error) {
	read.Status, err = c.Status(ctx)
	return err
}

func askTime(ctx context.Context, c *client.Client, read *check.Read) error {
	now, err := c.Time(ctx)
	if err == nil {
		read.Latest, read.Era = &now.Latest, now.Era
	}
	return err
}

// ask makes a call, and records it if it is answered.
func (r *Run) ask(ctx context.Context, c *client.Client, read check.Read, how asker) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	read.Began = r.now()
	err := how(ctx, c, &read)
	read.Ended = r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.failed++
	} else {
		r.history.Reads = append(r.history.Reads, read)
	}
	return err
}

// startReaders gives each store a reader of its own, so that a store which is
// behind is asked and not avoided. One more follows the network's time.
func (r *Run) startReaders(n fleet.Network, operator *client.Client) error {
	for _, store := range r.Lab.Select(n.Name, lab.Store) {
		access := n.Access
		access.URLs = []string{store.URL}
		clients, err := eachStore(access)
		if err != nil {
			return err
		}
		random := r.random(store.Name)
		r.clients.Go(func() error {
			for i := 0; host.Sleep(r.calling, 25*time.Millisecond); i++ {
				how := askFact
				if i%20 == 0 {
					how = askStatus
				} else if i%5 == 0 {
					how = askHistory
				}
				_ = r.ask(r.calling, clients[0], check.Read{Network: n.Name, Store: store.Name, Key: r.recent(random)}, how) // counted
			}
			return nil
		})
	}
	r.clients.Go(func() error {
		for host.Sleep(r.calling, 25*time.Millisecond) {
			_ = r.ask(r.calling, operator, check.Read{Network: n.Name}, askTime) // counted
		}
		return nil
	})
	return nil
}

// recent draws a fact, mostly one that was just written: that is where a store would be behind.
func (r *Run) recent(random *rand.Rand) answer.Key {
	r.mu.Lock()
	defer r.mu.Unlock()
	writes := r.history.Writes
	if back := 1 + random.IntN(1<<random.IntN(12)); back <= len(writes) {
		return answer.Key{Thing: writes[len(writes)-back].Thing, Attribute: writes[len(writes)-back].Attribute}
	}
	key, _ := anyFact(random)
	return key
}

// lastReads reads every thing in every network, once all is quiet, and tests
// that each contested fact is in the queue.
func (r *Run) lastReads(ctx context.Context) (problems []string, err error) {
	patient, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	if _, err := r.Lab.Agreement(patient, r.Lab.Select("", lab.Store)); err != nil {
		return []string{"P2, P4: after the faults healed, " + err.Error()}, ctx.Err()
	}
	for _, n := range r.World.Networks {
		operator, err := client.New(n.Access)
		if err != nil {
			return nil, err
		}
		defer operator.Close()
		var queue escalations
		for i := range 2 * things {
			read := check.Read{Network: n.Name, Store: n.Name, Key: factOf(i/2, i%2 == 0)}
			if err := r.ask(ctx, operator, read, askHistory); err != nil {
				return nil, err
			}
			fact, err := r.askBeside(ctx, operator, read, &queue)
			if err != nil {
				return nil, err
			}
			if (fact.Status == "contested" || fact.Rank > 0) != queue.keys[read.Key] && len(problems) < 5 {
				problems = append(problems, fmt.Sprintf("P6: %v is %q in %s, but the queue disagrees", read.Key, fact.Status, n.Name))
			}
		}
	}
	return problems, nil
}

// askBeside reads a fact, and the queue again if that was made under another policy version.
// A network may still cross with another, or state lost time, when all else is quiet.
func (r *Run) askBeside(ctx context.Context, c *client.Client, read check.Read, queue *escalations) (*answer.Fact, error) {
	const mostTries = 5
	for range mostTries {
		if err := r.ask(ctx, c, read, askFact); err != nil {
			return nil, err
		}
		fact := r.history.Reads[len(r.history.Reads)-1].Fact
		// A fact of which nothing is known comes with no version.
		if queue.policy != "" && cmp.Or(fact.PolicyVersion, queue.policy) == queue.policy {
			return fact, nil
		}
		if err := queue.read(ctx, c); err != nil {
			return nil, fmt.Errorf("read the contested queue: %w", err)
		}
	}
	return nil, fmt.Errorf("the policy version of %s keeps changing, though all is quiet", read.Network)
}

// escalations are the facts in a network's queue under one policy version, which is "" if its pages had several.
type escalations struct {
	keys   map[answer.Key]bool
	policy string
}

func (e *escalations) read(ctx context.Context, c *client.Client) error {
	*e = escalations{keys: map[answer.Key]bool{}}
	for cursor := ""; ; {
		page, err := c.Contested(ctx, client.Limit(1000), client.Cursor(cursor))
		if err != nil {
			return err
		}
		if cursor == "" {
			e.policy = page.PolicyVersion
		} else if page.PolicyVersion != e.policy {
			e.policy = ""
		}
		for _, fact := range page.Facts {
			e.keys[fact.Key] = true
		}
		if cursor = page.Next; cursor == "" {
			return nil
		}
	}
}
