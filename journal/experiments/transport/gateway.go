//go:build linux

package main

import (
	"context"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/gateway"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/journal/experiments/trial"
)

// gatewayCalls names the trickle's call. Gateways are blind to one whose name they do not know.
var gatewayCalls = map[string]rpc.Stream[int]{"gateway": route.LiveCall, "blind": "contest/watch"}

const fetch rpc.Stream[int] = route.BacklogCall

// throughGateways links two of the product's gateways, each with a stand-in for a store, and starts the traffic.
func throughGateways(a, b *site, watch rpc.Stream[int], bulk, live int) *score {
	ctx, log := context.Background(), slog.New(slog.DiscardHandler)
	home := memnet.New(1, func(string, string) memnet.Path { return memnet.Path{} })
	trickles := make(chan io.Writer)
	var ends []rpc.Endpoint
	for name, partner := range map[string]string{"a": "b", "b": "a"} {
		door := home.Start(name+"-gateway", rpc.Peer{Network: name, Node: name + "-gateway", Role: trust.RoleGateway})
		store := home.Start(name+"-store", rpc.Peer{Network: name, Node: name + "-store", Role: trust.RoleStore})
		identity := trial.Must(trial.Must(trust.NewRoot(name)).Certify(name+"-gateway", trust.RoleGateway))
		c := gateway.Config{
			Certificate: trial.Must(trust.NewGate(identity, nil)).Config("").Certificates[0], Transport: door, Log: log,
			Identify: func(*x509.Certificate) (rpc.Peer, error) {
				return rpc.Peer{Network: partner, Node: partner + "-gateway", Role: trust.RoleGateway}, nil
			},
		}
		if address := b.address + ":7443"; name == "b" {
			b.within(func() { c.Listener = trial.Must(gateway.ListenTCP(ctx, address)) })
		} else {
			c.Targets = []gateway.Target{{Network: partner, Address: address}}
			c.Dial = func(ctx context.Context, address string) (conn net.Conn, err error) {
				a.within(func() { conn, err = gateway.DialTCP(ctx, address) })
				return conn, err
			}
		}
		g, calls, answers := gateway.New(c), http.NewServeMux(), http.NewServeMux()
		g.Register(calls)
		g.SetTerms(gateway.Terms{
			TreatyVersion: 1, Partners: map[string]gateway.Admission{partner: {}}, Stores: map[string]string{name + "-store": name + "-store:1"},
		})
		fetch.Handle(answers, func(_ context.Context, size int, w io.Writer) error {
			_, err := w.Write(make([]byte, size))
			return err
		})
		watch.Handle(answers, func(ctx context.Context, _ int, w io.Writer) error {
			trial.Must(w.Write([]byte{0}))
			trickles <- w
			<-ctx.Done()
			return ctx.Err()
		})
		door.Serve("1", calls)
		store.Serve("1", answers)
		routes := route.New(store, log)
		routes.SetGateways(map[string]string{name + "-gateway": name + "-gateway:1"})
		go g.Run(ctx)
		go routes.Run(ctx)
		ends = append(ends, routes.Endpoint(name+"-gateway", partner, partner+"-store"))
	}
	time.Sleep(10 * time.Second) // for the link to come up

	var froms []io.Writer
	var tos []io.Reader
	for i := range 2 * live {
		to := trial.Must(watch.Open(ctx, ends[i%2], 0))
		trial.Must(io.ReadFull(to, []byte{0}))
		froms, tos = append(froms, <-trickles), append(tos, to)
	}
	s := &score{began: time.Now()}
	for i := range 2 * live {
		go s.trickle(froms[i], tos[i], i/2, live)
	}
	for i := range 2 * bulk {
		go func() {
			for time.Since(s.began) < *lasts {
				block := trial.Must(fetch.Open(ctx, ends[i%2], *blockBytes))
				trial.Must(io.Copy(s, block))
				block.Close()
			}
		}()
	}
	return s
}
