// Package part is one process of a drill, and the fixed set of calls by which
// the conductor directs it. A part may host nodes and links, or be a swarm of
// field nodes that later checks a share of the result.
package part

import (
	"context"
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"time"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab/machine"
)

// Nothing is the request or answer of a call that needs none.
type Nothing struct{}

// A Muster makes a part a swarm.
type Muster struct {
	World *fleet.World
	Share fleet.Share
	Zero  time.Duration // the part's Uptime at the world's epoch

	Advanced   time.Duration // the sum of all advances
	AfterStorm bool          // the storm is over, so the swarm needs no field nodes
}

// A Turn tells a swarm that time has passed.
type Turn struct {
	Advanced time.Duration // the sum of all advances
	Step     fleet.Step
}

// The calls. None is sent twice, except tasks that do no harm when repeated.
const (
	task         rpc.Method[machine.Task, machine.Meter]       = "drill/task"
	Uptime       rpc.Method[Nothing, time.Duration]            = "drill/uptime"
	Gather       rpc.Method[Muster, Nothing]                   = "drill/muster"
	Live         rpc.Method[Turn, Nothing]                     = "drill/turn"
	Saved        rpc.Method[Nothing, int64]                    = "drill/saved"
	StartTraffic rpc.Method[fleet.Rates, Nothing]              = "drill/traffic/start"
	ResetTraffic rpc.Method[Nothing, Nothing]                  = "drill/traffic/reset"
	StopTraffic  rpc.Method[Nothing, fleet.Service]            = "drill/traffic/stop"
	Burst        rpc.Method[int, time.Duration]                = "drill/burst"
	Told         rpc.Method[Nothing, check.Tally]              = "drill/told"
	Audit        rpc.Method[fleet.Assignment, *check.Findings] = "drill/audit"
	Dismiss      rpc.Method[Nothing, Nothing]                  = "drill/dismiss"
)

// MinSecret is the shortest secret, in bytes.
const MinSecret = 16

// ErrStranger means that the other end of a call belongs to another drill.
var ErrStranger = errors.New("the other end has a different secret")

// TLS returns the configuration of both ends of every call. Both derive one key
// from the drill's secret, and accept no other: calls carry private keys and tokens.
func TLS(secret string) (*tls.Config, error) {
	if len(secret) < MinSecret {
		return nil, fmt.Errorf("the drill's secret needs at least %d characters", MinSecret)
	}
	seed, err := pbkdf2.Key(sha256.New, secret, []byte("entente drill 1"), 100_000, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // the key is pinned below
		VerifyConnection: func(s tls.ConnectionState) error {
			if !key.Public().(ed25519.PublicKey).Equal(s.PeerCertificates[0].PublicKey) {
				return ErrStranger
			}
			return nil
		},
	}, nil
}

// A Remote is a part, as its conductor sees it.
type Remote struct {
	rpc.Endpoint
	Address string
}

// Dial returns the part at an address. It makes no call.
func Dial(address string, secure *tls.Config) *Remote {
	return &Remote{rpc.Endpoint{URL: "https://" + address, Transport: &http.Transport{
		TLSClientConfig: secure, TLSHandshakeTimeout: time.Minute, MaxIdleConnsPerHost: 16,
		DialContext: (&net.Dialer{Timeout: 30 * time.Second}).DialContext,
	}}, address}
}

// Do implements machine.Host.
func (r *Remote) Do(ctx context.Context, t machine.Task) (machine.Meter, error) {
	meter, err := task.Call(ctx, r.Endpoint, t)
	if err != nil {
		err = fmt.Errorf("%s: %w", r.Address, err)
	}
	return meter, err
}
