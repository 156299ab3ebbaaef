//go:build linux

package main

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.org/entente/journal/experiments/trial"
)

// rules say, from the first live stream, whether the backlog should wait.
var rules = map[string]func(*watched) bool{
	"":        func(*watched) bool { return false },
	"blocked": func(w *watched) bool { return w.writing.Load() },
	"unsent":  func(w *watched) bool { return w.info().Notsent_bytes > 3000 },
	"age1.5":  func(w *watched) bool { return w.age() > 1500*time.Millisecond },
	"age2.5":  func(w *watched) bool { return w.age() > 2500*time.Millisecond },
}

// A watched is the sending end of a live stream.
type watched struct {
	stream  io.Writer
	writing atomic.Bool

	mu     sync.Mutex
	writes []write // not yet acknowledged
}

type write struct {
	at   time.Time
	from uint64 // its place in the TCP stream
}

func (w *watched) Write(b []byte) (int, error) {
	if _, isTCP := w.stream.(*tls.Conn); isTCP {
		info := w.info()
		w.mu.Lock()
		w.writes = append(w.writes, write{time.Now(), info.Bytes_sent - info.Bytes_retrans + uint64(info.Notsent_bytes)})
		w.mu.Unlock()
	}
	w.writing.Store(true)
	defer w.writing.Store(false)
	return w.stream.Write(b)
}

func (w *watched) info() (info *unix.TCPInfo) {
	raw := trial.Must(w.stream.(*tls.Conn).NetConn().(*net.TCPConn).SyscallConn())
	trial.Check(raw.Control(func(fd uintptr) { info = trial.Must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)) }))
	return info
}

// age returns how long ago the oldest byte that is not acknowledged was written.
func (w *watched) age() time.Duration {
	info := w.info()
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.writes) > 1 && w.writes[1].from <= info.Bytes_acked {
		w.writes = w.writes[1:]
	}
	if len(w.writes) == 0 || info.Unacked == 0 && info.Notsent_bytes == 0 {
		return 0
	}
	return time.Since(w.writes[0].at)
}
