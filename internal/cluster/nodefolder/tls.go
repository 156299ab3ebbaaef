package nodefolder

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// APITLS returns the public API's TLS configuration, or nil for plain HTTP. An agency's own certificate
// is renewed every few weeks, so a new pair in the folder is served within a second, with no restart.
func (n *Node) APITLS(folder string) (*tls.Config, error) {
	if n.Certificate == nil {
		return nil, nil
	}
	first, err := n.Certificate.TLS()
	if err != nil {
		return nil, fmt.Errorf("API certificate: %w", err)
	}
	var served atomic.Pointer[tls.Certificate]
	served.Store(&first)
	looks := rate.NewLimiter(rate.Every(time.Second), 1)
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if looks.Allow() {
			// While only one of the two files has been replaced, the last pair stays.
			if pair, err := tls.LoadX509KeyPair(filepath.Join(folder, apiCertFile), filepath.Join(folder, apiKeyFile)); err == nil {
				served.Store(&pair)
			}
		}
		return served.Load(), nil
	}}, nil
}
