package fieldagent

import (
	"crypto/tls"
	"crypto/x509"
	"time"
)

// PinnedTLS trusts a host's certificate under one authority, whatever the device's date.
// It has expired only if it has by the date that passed returns.
func PinnedTLS(authority *x509.CertPool, host string, passed func() time.Time) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS12,
		InsecureSkipVerify: true, // the chain is verified below, as of that date or else the day on which all of it had begun
		VerifyConnection: func(s tls.ConnectionState) error {
			options := x509.VerifyOptions{Roots: authority, DNSName: host, Intermediates: x509.NewCertPool(), CurrentTime: passed()}
			for _, c := range s.PeerCertificates {
				if options.Intermediates.AddCert(c); c.NotBefore.After(options.CurrentTime) {
					options.CurrentTime = c.NotBefore
				}
			}
			_, err := s.PeerCertificates[0].Verify(options)
			return err
		},
	}
}
