package socket

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type countedConn struct {
	net.Conn
	open *atomic.Int32
}

func (c countedConn) Close() error { c.open.Add(-1); return nil }

// Each address is silent, refuses, or answers after a while, and they change between dials.
func TestADialEndsSoonAfterAnyAddressCouldAnswer(t *testing.T) {
	t.Parallel()
	const silent, refuses, limit = -1, -2, 10 * time.Second
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random, name := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("name-", seed)
			addresses := []string{"a", "b", "c", "d", "e", "f", "g", "h"}[:1+random.IntN(8)]
			var open atomic.Int32
			for range 5 {
				delays, quickest := make([]time.Duration, len(addresses)), limit
				for i := range delays {
					if delays[i] = []time.Duration{silent, silent, refuses, time.Millisecond, 600 * time.Millisecond}[random.IntN(5)]; delays[i] > 0 {
						quickest = min(quickest, delays[i])
					}
				}
				dial := func(ctx context.Context, address string) (net.Conn, error) {
					switch delay := delays[slices.Index(addresses, address)]; delay {
					case silent:
						<-ctx.Done()
						return nil, ctx.Err()
					case refuses:
						return nil, errors.New("refused")
					default:
						time.Sleep(delay)
						open.Add(1)
						return countedConn{open: &open}, nil
					}
				}
				// The second dial must go straight to the address that answered the first.
				for _, most := range []time.Duration{time.Duration(len(addresses)-1)*attemptDelay + quickest, 600 * time.Millisecond} {
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					began := time.Now()
					conn, err := race(ctx, name, addresses, dial)
					if cancel(); (err == nil) != (quickest < limit) || err == nil && time.Since(began) > most {
						t.Fatalf("seed %d: with the delays %v, a dial took %s and gave %v", seed, delays, time.Since(began), err)
					} else if err == nil {
						_ = conn.Close()
					}
				}
				if time.Sleep(limit); open.Load() != 0 {
					t.Fatalf("seed %d: %d connections that lost the race are open", seed, open.Load())
				}
			}
		})
	}
}
