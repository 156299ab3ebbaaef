package ingest_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memcluster"
)

// speaking returns a home-only report on a thing, and an unmarked one that would give it away.
func (n *network) speaking(random *rand.Rand, thing string) (secret, try record.Record) {
	secret = n.timed("liaison", thing, "closed")
	secret.HomeOnly, try = true, n.timed("desk", thing, "closed")
	switch random.IntN(5) {
	case 0:
		secret.Extra = &record.Extra{Bulletin: "police:17"}
		try.Extra = secret.Extra
	case 1:
		try = n.repeat(secret, thing)
	case 2:
		try = n.repeat(secret, thing+"-approach")
	case 3:
		try.Extra = &record.Extra{Cites: n.repeat(secret, thing).Extra.Repeats}
	default:
		try = n.timed("liaison", thing, "")
		try.Value = record.Value{Kind: record.Withdrawn}
	}
	return secret, try
}

// A try is held up for a second or more at a random call of its way, as it is made or just after. Meanwhile the home-only report is saved, and so is a retry.
func TestATryThatIsHeldUpBeforeItIsWrittenStaysAtHomeWithItsRetry(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes seconds")
	}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			memcluster.Run(t, 5, func(c *memcluster.Cluster) {
				n, random, kept := &network{Cluster: c}, rand.New(rand.NewPCG(seed, 0)), 0
				for i := range 25 {
					if n.holdUpATry(random, fmt.Sprint("refuge/", seed, "-", i)) {
						kept++
					}
				}
				if kept < 8 {
					t.Errorf("only %d retries were kept while a try was held up", kept)
				}
			})
		})
	}
}

// holdUpATry tells one such story, and reports whether it came to a retry that was kept while the try was held up.
func (n *network) holdUpATry(random *rand.Rand, thing string) (told bool) {
	secret, try := n.speaking(random, thing)
	var calls atomic.Int32
	var written atomic.Bool
	held, resume := make(chan int, 1), make(chan struct{})
	nth, after := int32(1+random.IntN(6)), time.Duration(random.IntN(2))*300*time.Microsecond
	for i, m := range n.Stores {
		m.Refuse(func(_, method string) bool {
			if strings.HasSuffix(method, "store/append") {
				written.Store(true)
			} else if (strings.HasSuffix(method, "store/write") || strings.HasSuffix(method, "store/sums")) && calls.Add(1) == nth {
				pause := func() { m.Host.Pause(true); held <- i }
				if after > 0 {
					time.AfterFunc(after, pause)
				} else {
					pause()
					<-resume
				}
			}
			return false
		})
	}
	var first sync.WaitGroup
	defer first.Wait()
	at := n.at(random.IntN(len(n.Stores)))
	first.Go(func() { at.Write(n.Context(), rowsOf(try)) })
	time.Sleep(100 * time.Millisecond)
	for _, m := range n.Stores {
		m.Refuse(nil)
	}
	if len(held) == 0 {
		return false
	}
	paused, early := <-held, written.Load()
	other, rows := n.at((paused+1)%len(n.Stores)), rowsOf(secret, try)
	other.Write(n.Context(), rows[:1])
	other.Write(n.Context(), rows[1:])
	time.Sleep(time.Second)
	n.Stores[paused].Host.Pause(false)
	close(resume)
	first.Wait()
	time.Sleep(5 * time.Second)
	// A retry is not kept if the try has got to another writer before the secret did.
	if early || rows[0].Err != nil || rows[1].Err != nil || !rows[1].Kept {
		return false
	}
	if slices.ContainsFunc(n.abroad(try.Thing), func(r record.Record) bool { return r.ID() == try.ID() }) {
		n.Errorf("held up at call %d and %v after, %v on %s with %+v crosses", nth, after, try.Value, try.Thing, try.Extra)
	}
	return true
}

func TestAReviewThatItsOriginalOvertookIsOutOfDate(t *testing.T) {
	withNetwork(t, func(n *network) {
		for i, homeOnly := range []bool{false, true} {
			original := n.timed("liaison", fmt.Sprint("refuge/", i), "closed")
			rows := rowsOf(n.repeat(original, original.Thing))
			if n.at(0).Submit(n.Context(), rows) != 1 {
				t.Fatal("a repeat of nothing is not referred")
			}
			n.at(0).Review(n.Context(), rows)
			original.HomeOnly = homeOnly
			n.save(original)
			if referred := n.at(0).SaveReviewed(n.Context(), rows); (referred == 1) != homeOnly || rows[0].Err != nil {
				t.Errorf("%d rows are referred again (%v), and the original is home-only: %t", referred, rows[0].Err, homeOnly)
			}
		}
	})
}
