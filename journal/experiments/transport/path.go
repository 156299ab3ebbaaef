//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.org/entente/internal/testkit/linksim"
	"example.org/entente/journal/experiments/trial"
)

const mtu = 1500

// A site is a network namespace whose only device is a TUN. It has no name, so
// it ends with the process.
type site struct {
	address string
	tun     *os.File
	space   *os.File
}

func newSite(address string) *site {
	s := &site{address: address}
	onOwnThread(func() {
		trial.Check(unix.Unshare(unix.CLONE_NEWNET))
		s.space = trial.Must(os.Open("/proc/thread-self/ns/net"))
		fd := trial.Must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0))
		device := trial.Must(unix.NewIfreq("wire"))
		device.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		trial.Check(unix.IoctlIfreq(fd, unix.TUNSETIFF, device))
		s.tun = os.NewFile(uintptr(fd), "wire")
		for _, args := range []string{"address add " + address + "/24 dev wire", fmt.Sprint("link set wire up txqueuelen 5000 mtu ", mtu)} {
			trial.Check(exec.Command("ip", strings.Fields(args)...).Run())
		}
	})
	return s
}

// within runs f in the namespace, where the sockets that it opens stay.
func (s *site) within(f func()) {
	onOwnThread(func() {
		trial.Check(unix.Setns(int(s.space.Fd()), unix.CLONE_NEWNET))
		f()
	})
}

// onOwnThread runs f on a thread that nothing else uses afterwards, since a namespace belongs to a thread.
func onOwnThread(f func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		f()
	}()
	<-done
}

// A path is one direction of a link: a queue that drops at its tail, then a
// bottleneck, then random loss and delay.
type path struct {
	linksim.Profile
	loss  float64
	queue time.Duration
}

// A tally is the bytes that found the queue full, and those that did not. Small packets are mostly acknowledgements.
type tally struct{ dropped, small, large atomic.Int64 }

func (p path) carry(from, to *site, t *tally) {
	send := p.into(func(b []byte) { trial.Must(to.tun.Write(b)) })
	for {
		b := from.read()
		switch n := int64(len(b)); {
		case !send(b):
			t.dropped.Add(n)
		case n < 200:
			t.small.Add(n)
		default:
			t.large.Add(n)
		}
	}
}

func (s *site) read() []byte {
	b := make([]byte, mtu)
	return b[:trial.Must(s.tun.Read(b))]
}

// into returns the path's entrance, which reports whether the queue had room.
func (p path) into(deliver func([]byte)) (send func([]byte) bool) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	flying := make(chan packet, 1<<16)
	go func() {
		for next := range flying {
			time.Sleep(time.Until(next.due))
			deliver(next.bytes)
		}
	}()
	var free time.Time
	return func(b []byte) bool {
		now := time.Now()
		if free.Before(now) {
			free = now
		}
		if free.Sub(now) > p.queue {
			return false
		}
		free = free.Add(time.Duration(int64(len(b)) * 8e9 / p.BitsPerSecond))
		if rand.Float64() >= p.loss {
			flying <- packet{free.Add(p.RoundTrip / 2), b}
		}
		return true
	}
}
