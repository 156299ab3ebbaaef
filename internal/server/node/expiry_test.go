package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
)

func TestACertificateRaisesAnAlarmUntilItIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		folder := t.TempDir()
		issue := func(life time.Duration) *trust.Certificate {
			public, private, _ := ed25519.GenerateKey(nil)
			template := &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().Add(life)}
			der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
			key, _ := x509.MarshalPKCS8PrivateKey(private)
			c := &trust.Certificate{Public: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), Private: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})}
			if err != nil || nodefolder.WriteFiles(folder, nodefolder.File{Name: "api.pem", Bytes: c.Public}, nodefolder.File{Name: "api.key", Bytes: c.Private}) != nil {
				t.Fatal("cannot issue a certificate", err)
			}
			return c
		}
		config, err := (&nodefolder.Node{Certificate: issue(90 * day)}).APITLS(folder)
		if err != nil {
			t.Fatal(err)
		}
		n := &Node{Alarms: alarm.New("store", slog.New(slog.DiscardHandler))}
		n.watchExpiry(config)
		for i, step := range []struct {
			renewFor, wait time.Duration
			raised         bool
		}{{0, 75 * day, false}, {0, 2 * day, true}, {0, 20 * day, true}, {6 * day, 4 * day, false}, {0, 1*day + time.Hour, true}, {365 * day, time.Minute, false}} {
			if step.renewFor > 0 {
				issue(step.renewFor)
			}
			time.Sleep(step.wait)
			if raised := n.Alarms.List(); len(raised) > 0 != step.raised {
				t.Errorf("after step %d, the alarms are %v", i, raised)
			}
		}
	})
}
