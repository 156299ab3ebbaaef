package drill

import (
	"context"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

// A sampler follows what the kernel and the links say of each store, to tell where its time goes.
type sampler struct {
	lab   *lab.Lab
	began time.Time
	// linkRate is the bytes a second that may come into a network from each partner, or 0 for no cap.
	linkRate float64
	// owes reports whether a store has records to fetch. It may be nil.
	owes func(store string) bool

	spells map[string][]spell
}

// start samples until the function that it returns is first called.
func (s *sampler) start(ctx context.Context) (stop func() map[string][]spell) {
	s.spells = map[string][]spell{}
	during, end := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	sampling.Go(func() {
		before, then := s.lab.Sample(ctx), 0.0
		for going := true; going; {
			// Long phases and large networks are sampled less often.
			going = host.Sleep(during, min(200*time.Millisecond+time.Since(s.began)/200, time.Second)+time.Duration(len(s.lab.Nodes))*2*time.Millisecond)
			after, now := s.lab.Sample(ctx), time.Since(s.began).Seconds()
			s.note(before, after, then, now)
			before, then = after, now
		}
	})
	return func() map[string][]spell {
		end()
		sampling.Wait()
		return s.spells
	}
}

func (s *sampler) note(before, after machine.Meter, from, to float64) {
	full := map[string]float64{} // the share of the time for which the links into a network were
	for _, link := range s.lab.Links {
		for end, sent := range after.Links[link.Name].Bytes {
			if s.linkRate > 0 {
				full[link.Networks[1-end]] += float64(max(0, sent-before.Links[link.Name].Bytes[end])) / (s.linkRate * float64(len(s.lab.Order)-1) * (to - from))
			}
		}
	}
	for _, n := range s.lab.Select("", lab.Store) {
		if was, is := before.Nodes[n.Name], after.Nodes[n.Name]; was.Cores > 0 && is.Cores > 0 {
			s.spells[n.Name] = append(s.spells[n.Name], spell{from, to, splitOf(was, is, to-from, full[n.Network], s.owes != nil && s.owes(n.Name))})
		}
	}
}

// splitOf divides a store's cores for some seconds. Each use takes from what those before it have left.
func splitOf(was, is machine.Usage, seconds, linksFull float64, owes bool) (s Split) {
	s.Computing = max(0, is.CPU-was.CPU).Seconds() // it may borrow idle cores
	left := max(0, float64(is.Cores)*seconds-s.Computing)
	take := func(most float64) float64 {
		taken := min(left, most)
		left -= taken
		return taken
	}
	s.Queued = take(max(0, is.Queued-was.Queued).Seconds())
	s.Disk = take(float64(is.Blocked) * seconds)
	if s.Sending = take(left * linksFull); owes {
		s.Partner = left
	} else {
		s.Others = left
	}
	return s
}
