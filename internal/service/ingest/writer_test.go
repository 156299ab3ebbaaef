package ingest_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/ingest"
	"example.org/entente/internal/testkit/memcluster"
	"example.org/entente/internal/testkit/memnet"
)

// timed returns a report that had a time token.
func (n *network) timed(source, thing, value string) record.Record {
	r := n.report(source, 2, thing, value)
	r.Stamp.Earliest = 1
	return r
}

func (n *network) repeat(original record.Record, thing string) record.Record {
	r := n.timed("desk", thing, original.Value.Text)
	r.Extra = &record.Extra{Repeats: fmt.Sprintf(`{"network":"norvale","source":%q,"boot":"b1","seq":%d}`, original.Teller.Source, original.Seq)}
	return r
}

// again returns a report as its sender, who has lost its time token, sends it later.
func again(r record.Record, later int) record.Record {
	r.Stamp.Earliest, r.Stamp.Latest = record.NoEarliest, r.Stamp.Latest+int32(later)
	return r
}

func TestWritersDecideOrdinaryReportsByThemselves(t *testing.T) {
	withNetwork(t, func(n *network) {
		var originals, batch []record.Record
		for i := range 200 {
			thing := fmt.Sprint("road/", i)
			original, secret, telling := n.timed("crew", thing, "open"), n.timed("police", thing, "closed"), n.timed("desk", thing, "closed")
			secret.HomeOnly, telling.Extra = true, &record.Extra{Bulletin: "dot:5"}
			originals, batch = append(originals, original, secret), append(batch, again(original, 9), n.timed("crew", thing, "open"), n.repeat(original, thing), telling)
		}
		n.save(originals...)
		time.Sleep(2 * time.Second) // in which each store hears that the others are confirmed
		rows := rowsOf(batch...)
		if referred := n.at(3).Submit(n.Context(), rows); referred > 0 {
			t.Errorf("%d rows were referred", referred)
		}
		for _, row := range rows {
			if row.Err != nil || row.Stamp != originals[0].Stamp || row.Flags.Has(writes.CheckAgain) {
				t.Fatalf("its writer left %+v", row)
			}
		}
	})
}

// harm does one thing to a store, and returns what mends it.
func (n *network) harm(random *rand.Rand, m *memcluster.Machine) (mend func()) {
	cut := func(how memnet.Cut, from []*memcluster.Machine) {
		for _, other := range from {
			if other != m {
				n.Net.Cut(m.Name, other.Name, how)
				n.Net.Cut(other.Name, m.Name, how)
			}
		}
	}
	switch random.IntN(6) {
	case 0:
		m.Stop()
		return func() { n.Start(m); n.AwaitReady() }
	case 1:
		m.Disk.SetSyncTime(time.Duration(20+random.IntN(300)) * time.Millisecond)
		return func() { m.Disk.SetSyncTime(time.Millisecond) }
	case 2:
		m.Disk.FailSyncs(true)
		return func() { m.Disk.FailSyncs(false) }
	case 3:
		cut(memnet.Reset, n.Stores[random.IntN(len(n.Stores)):][:1])
	default:
		cut(memnet.Reset, n.Stores)
	}
	return func() { cut(memnet.Whole, n.Stores) }
}

// The model is the list of what has been confirmed. A store is harmed, others take its place as a writer, and it is
// then asked about what it missed, before it can have repaired itself.
func TestARowIsDecidedAgainstAllThatWasSavedBefore(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes seconds")
	}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			memcluster.Run(t, 3+int(seed%2), func(c *memcluster.Cluster) {
				s := story{network: &network{Cluster: c}, random: rand.New(rand.NewPCG(seed, 0))}
				for range 12 {
					victim := s.random.IntN(len(c.Stores))
					mend := s.harm(s.random, c.Stores[victim])
					s.tell((victim+1)%len(c.Stores), 6)
					mend()
					s.tell(victim, 2)
				}
				if s.checked < 500 {
					t.Errorf("only %d rows were confirmed", s.checked)
				}
			})
		})
	}
}

type story struct {
	*network
	random  *rand.Rand
	saved   []record.Record
	checked int
}

// tell sends a store some batches of new reports, repeats and retries, each beside an all-clear that races its withdrawal.
func (s *story) tell(store, batches int) {
	service, key := s.at(store), s.Stores[store].Board.State().SaltKey()
	for range batches {
		var sent, want []record.Record
		for range 8 {
			fresh := s.timed("crew", fmt.Sprint("road/", s.random.IntN(500)), "open")
			fresh.HomeOnly = s.random.IntN(2) == 0
			sent, want = append(sent, fresh), append(want, fresh)
		}
		fresh := len(sent)
		for range min(len(s.saved), 12) {
			earlier := s.saved[max(0, len(s.saved)-1-s.random.IntN(8<<(4*s.random.IntN(2))))]
			row, expected := again(earlier, 1+s.random.IntN(1000)), earlier
			if s.random.IntN(2) == 0 {
				row = s.repeat(earlier, [...]string{earlier.Thing, earlier.Thing, "bridge/1"}[s.random.IntN(3)])
				expected = row
				expected.HomeOnly = earlier.HomeOnly
			}
			sent, want = append(sent, row), append(want, expected)
		}
		rows := rowsOf(sent...)
		s.race(service, func() { service.Write(s.Context(), rows) })
		for i, row := range rows {
			if row.Err != nil {
				continue
			} else if s.checked++; !reflect.DeepEqual(row.Record, key.Salted(want[i])) {
				s.Fatalf("%+v was saved as %+v", want[i], row.Record)
			} else if i < fresh {
				s.saved = append(s.saved, row.Record)
			}
		}
	}
}

func (s *story) race(service *ingest.Service, beside func()) {
	thing := fmt.Sprint("bridge/race-", s.seq)
	rows := rowsOf(s.timed("crew", thing, "closed"), s.timed("crew", thing, "open"), s.timed("crew", thing, ""))
	rows[0].HomeOnly, rows[2].Value = true, record.Value{Kind: record.Withdrawn}
	delay := time.Duration(s.random.IntN(12_000)) * time.Microsecond
	var all sync.WaitGroup
	all.Go(beside)
	service.Write(s.Context(), rows[:1])
	all.Go(func() { time.Sleep(delay); service.Write(s.Context(), rows[1:2]) })
	all.Go(func() { service.Write(s.Context(), rows[2:]) })
	if all.Wait(); rows[1].Err != nil || rows[2].Err != nil || rows[1].Kept {
		return
	}
	for _, m := range s.Stores {
		if m.Stop == nil {
			continue
		} else if shared, err := s.shareableAt(m, thing); err == nil && !hasWithdrawal(shared) {
			s.Fatalf("of %s the partner gets only %+v", thing, shared)
		} else if err == nil {
			return
		}
	}
}
