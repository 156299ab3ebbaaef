//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"example.org/entente/journal/experiments/trial"
)

// around runs a command, such as a drill, in a site where 10.0.0.2 is that site itself at
// the far end of a link. Each listening port under 16,384 has a link of its own. Every second
// it prints what each direction has delivered and dropped, in percent of one link's rate.
func around(command []string) {
	const firstDiallingPort = 16384
	type direction struct {
		port uint16
		back int
	}
	p, s := pathNamed(*links), newSite("10.0.0.1")
	var delivered, dropped [2]atomic.Int64
	go func() {
		entrances := map[direction]func([]byte) bool{}
		for {
			b := s.read()
			if b[0] != 0x45 {
				continue
			}
			d := direction{port: binary.BigEndian.Uint16(b[22:])}
			if d.port >= firstDiallingPort {
				d = direction{binary.BigEndian.Uint16(b[20:]), 1}
			}
			if entrances[d] == nil {
				entrances[d] = p.into(func(b []byte) {
					b[15], b[19] = b[19], b[15] // which leaves the checksums right
					delivered[d.back].Add(int64(len(b) - 20 - 4*int(b[32]>>4)))
					trial.Must(s.tun.Write(b))
				})
			}
			if !entrances[d](b) {
				dropped[d.back].Add(int64(len(b)))
			}
		}
	}()
	go func() {
		share := func(bytes *atomic.Int64) int64 { return 800 * bytes.Swap(0) / p.BitsPerSecond }
		for began := time.Now(); ; {
			time.Sleep(time.Second)
			fmt.Printf("wire %.0f %d %d dropped %d %d\n", time.Since(began).Seconds(),
				share(&delivered[0]), share(&delivered[1]), share(&dropped[0]), share(&dropped[1]))
		}
	}()
	s.within(func() {
		trial.Check(exec.Command("ip", "link", "set", "lo", "up").Run())
		c := exec.Command(command[0], command[1:]...)
		c.Stdout, c.Stderr = os.Stdout, os.Stderr
		trial.Check(c.Run())
	})
}
