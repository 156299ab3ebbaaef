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
	"net/netip"
	"slices"
	"strings"
)

// A Certificate is an X.509 certificate and its private key, both in PEM. These
// serve only the public API, and use P-256 because browsers refuse Ed25519.
type Certificate struct{ Public, Private []byte }

const caSuffix, storeSubject = " Entente API", "Entente store"

// NewCA returns a network's certificate authority, which vouches for no host until it is given some with For. Clients pin its Public half.
func NewCA(network string) (Certificate, error) {
	return issue(firstAuthority(network), nil)
}

func firstAuthority(network string) *x509.Certificate {
	return authority(pkix.Name{CommonName: network + caSuffix}, nil)
}

// authority has name constraints (RFC 5280, 4.2.1.10). A kind of name that they do not
// mention is free, so each is always mentioned. A host name also permits the names under it.
func authority(subject pkix.Name, hosts []string) *x509.Certificate {
	ca := &x509.Certificate{
		Subject:  subject,
		KeyUsage: x509.KeyUsageCertSign, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		PermittedDNSDomainsCritical: true,
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if ip, err := netip.ParseAddr(host); err == nil {
			ip = ip.Unmap()
			ca.PermittedIPRanges = append(ca.PermittedIPRanges, &net.IPNet{IP: ip.AsSlice(), Mask: net.CIDRMask(ip.BitLen(), ip.BitLen())})
		} else {
			ca.PermittedDNSDomains = append(ca.PermittedDNSDomains, strings.TrimSuffix(host, "."))
		}
	}
	if ca.PermittedDNSDomains == nil {
		ca.PermittedDNSDomains = []string{"invalid"}
	}
	if ca.PermittedIPRanges == nil {
		ca.PermittedIPRanges = []*net.IPNet{{IP: net.IPv4zero.To4(), Mask: net.CIDRMask(32, 32)}}
	}
	return ca
}

// For returns the authority with the same key and name, vouching for just these host names and IP addresses.
func (c Certificate) For(hosts []string) (Certificate, error) {
	ca, err := c.TLS()
	if err != nil {
		return Certificate{}, err
	}
	next := authority(ca.Leaf.Subject, hosts)
	sameRange := func(a, b *net.IPNet) bool { return a.String() == b.String() }
	if slices.Equal(next.PermittedDNSDomains, ca.Leaf.PermittedDNSDomains) && slices.EqualFunc(next.PermittedIPRanges, ca.Leaf.PermittedIPRanges, sameRange) {
		return c, nil
	}
	next.NotBefore, next.NotAfter, next.SubjectKeyId = always, never, ca.Leaf.SubjectKeyId
	der, err := x509.CreateCertificate(rand.Reader, next, next, ca.Leaf.PublicKey, ca.PrivateKey)
	if err != nil {
		return Certificate{}, fmt.Errorf("make certificate: %w", err)
	}
	return Certificate{pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), c.Private}, nil
}

// Pinned returns the authorities of a PEM file, for a client that calls only one network's stores. It drops the name
// constraints of that network's own, so that a device need not have a new file to reach a store that is added.
func Pinned(file []byte) (*x509.CertPool, bool) {
	pool, found := x509.NewCertPool(), false
	for block, rest := pem.Decode(file); block != nil; block, rest = pem.Decode(rest) {
		if ca, err := x509.ParseCertificate(block.Bytes); err == nil {
			if strings.HasSuffix(ca.Subject.CommonName, caSuffix) {
				ca.PermittedDNSDomains, ca.PermittedIPRanges = nil, nil
			}
			pool.AddCert(ca)
			found = true
		}
	}
	return pool, found
}

// Issue returns a server's certificate for a host name or IP address.
func (c Certificate) Issue(host string) (Certificate, error) {
	ca, err := c.TLS()
	if err != nil {
		return Certificate{}, err
	}
	template := &x509.Certificate{
		// GnuTLS would hold a common name against the authority's constraints.
		Subject:     pkix.Name{Organization: []string{storeSubject}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{strings.TrimSuffix(host, ".")}
	}
	return issue(template, &ca)
}

// Reissue returns a server's certificate as it is, unless this authority gave it a common name, as earlier releases did.
func (c Certificate) Reissue(server Certificate) (Certificate, error) {
	ca, err := c.TLS()
	if err != nil {
		return server, err
	}
	if pair, err := server.TLS(); err == nil && pair.Leaf.Subject.CommonName == storeSubject && pair.Leaf.CheckSignatureFrom(ca.Leaf) == nil {
		for _, ip := range pair.Leaf.IPAddresses {
			return c.Issue(ip.String())
		}
		for _, name := range pair.Leaf.DNSNames {
			return c.Issue(name)
		}
	}
	return server, nil
}

// Serves reports whether a server's certificate names a host.
func (c Certificate) Serves(host string) bool {
	pair, err := c.TLS()
	return err == nil && pair.Leaf.VerifyHostname(host) == nil
}

// TLS returns the pair as package tls takes it.
func (c Certificate) TLS() (tls.Certificate, error) { return tls.X509KeyPair(c.Public, c.Private) }

func issue(template *x509.Certificate, ca *tls.Certificate) (Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Certificate{}, err
	}
	return sign(template, key, ca)
}

func sign(template *x509.Certificate, key *ecdsa.PrivateKey, ca *tls.Certificate) (Certificate, error) {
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
