package fieldagent

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"
)

func TestAPinnedBrokerIsTrustedWhateverTheDate(t *testing.T) {
	issue := func(from time.Time) (*x509.Certificate, *x509.CertPool) {
		public, private, err := ed25519.GenerateKey(nil)
		must(t, err)
		template := &x509.Certificate{DNSNames: []string{"broker"}, NotBefore: from, NotAfter: from.AddDate(1, 0, 0)}
		der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		c, parsed := x509.ParseCertificate(der)
		must(t, err, parsed)
		pool := x509.NewCertPool()
		pool.AddCert(c)
		return c, pool
	}
	future, authority := issue(time.Now().AddDate(30, 0, 0))
	stranger, _ := issue(time.Now())
	var passed time.Time
	verify := func(c *x509.Certificate, host string) error {
		return PinnedTLS(authority, host, func() time.Time { return passed }).VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{c}})
	}
	if must(t, verify(future, "broker")); verify(future, "other") == nil || verify(stranger, "broker") == nil {
		t.Error("another name or another authority is trusted")
	}
	if passed = future.NotAfter.Add(time.Hour); verify(future, "broker") == nil {
		t.Error("a certificate is trusted that has expired by the network's clocks")
	}
}
