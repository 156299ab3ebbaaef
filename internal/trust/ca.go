package trust

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
)

// A Certificate is an X.509 certificate and its private key, both in PEM. These
// serve only the public API, and use P-256 because browsers refuse Ed25519.
type Certificate struct{ Public, Private []byte }

// NewCA returns a network's certificate authority. Clients pin its Public half.
func NewCA(network string) (Certificate, error) {
	return issue(&x509.Certificate{
		Subject:  pkix.Name{CommonName: network + " Entente API"},
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil)
}

// Issue returns a server's certificate for a host name or IP address.
func (c Certificate) Issue(host string) (Certificate, error) {
	ca, err := c.TLS()
	if err != nil {
		return Certificate{}, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Entente store"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	return issue(template, &ca)
}

// TLS returns the pair as package tls takes it.
func (c Certificate) TLS() (tls.Certificate, error) { return tls.X509KeyPair(c.Public, c.Private) }

func issue(template *x509.Certificate, ca *tls.Certificate) (Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Certificate{}, err
	}
	if ca == nil {
		ca = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = always, never
	der, err := x509.CreateCertificate(rand.Reader, template, ca.Leaf, key.Public(), ca.PrivateKey)
	if err != nil {
		return Certificate{}, fmt.Errorf("make certificate: %w", err)
	}
	return Certificate{pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), encodeKey(key)}, nil
}
