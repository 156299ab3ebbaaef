package trust

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.org/entente/internal/platform/rpc"
)

// proofExtension is the certificate extension that holds a Proof's documents.
// It lies in the arc that ITU-T X.660 leaves free for examples and private use.
var proofExtension = asn1.ObjectIdentifier{2, 999, 3683, 1}

// X.509 demands dates. These hold on a clock that has been reset, and RFC 5280,
// section 4.1.2.5, reads the second as "never".
var (
	always = time.Unix(0, 0) // Firefox and rustls refuse an earlier date
	never  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// A Gate is one node's end of mutual TLS 1.3. A certificate is only the wrapper
// for a Proof of its key; host names, issuers and dates play no part.
type Gate struct {
	certificate tls.Certificate
	admit       func(*Proof) error
	admitted    sync.Map // the extension's bytes -> *Proof, so that a chain is checked once
}

// NewGate returns a gate that lets through the peers that admit accepts. Pass a
// board's AdmitHome or AdmitPartner.
func NewGate(id *Identity, admit func(*Proof) error) (*Gate, error) {
	template := &x509.Certificate{
		Subject:   pkix.Name{Organization: []string{id.Network}, CommonName: id.Node},
		NotBefore: always, NotAfter: never,
		KeyUsage:        x509.KeyUsageDigitalSignature,
		ExtraExtensions: []pkix.Extension{{Id: proofExtension, Value: Join(id.Proof.Documents)}},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, id.key.Public(), id.key)
	if err != nil {
		return nil, fmt.Errorf("make certificate: %w", err)
	}
	return &Gate{certificate: tls.Certificate{Certificate: [][]byte{der}, PrivateKey: id.key}, admit: admit}, nil
}

// Config returns a configuration for either end of a connection. If network is
// not empty, the peer must also belong to that network.
func (g *Gate) Config(network string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{g.certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true, // tickets expire by the wall clock
		InsecureSkipVerify:     true, // VerifyConnection stands in for the web's rules
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := g.Peer(&state)
			if err == nil && network != "" && peer.Network != network {
				return fmt.Errorf("%w: reached %s in place of %s", rpc.ErrForbidden, peer.Network, network)
			}
			return err
		},
	}
}

// Peer returns who is at the other end of a connection, if it would be admitted
// now. It is cheap enough to ask for every call. Errors wrap rpc.ErrForbidden.
func (g *Gate) Peer(state *tls.ConnectionState) (rpc.Peer, error) {
	proof, err := g.check(state)
	if err != nil {
		return rpc.Peer{}, fmt.Errorf("%w: %w", rpc.ErrForbidden, err)
	}
	return proof.Peer(), nil
}

// Recheck returns a cheaper Peer for many calls on one connection: it asks only whether that peer is still admitted.
func (g *Gate) Recheck(state *tls.ConnectionState) func() error {
	proof, err := g.check(state)
	return func() error {
		why := err
		if why == nil {
			why = g.admit(proof)
		}
		if why != nil {
			return fmt.Errorf("%w: %w", rpc.ErrForbidden, why)
		}
		return nil
	}
}

func (g *Gate) check(state *tls.ConnectionState) (*Proof, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return nil, errors.New("peer showed no certificate")
	}
	certificate := state.PeerCertificates[0]
	var file []byte
	for _, e := range certificate.Extensions {
		if e.Id.Equal(proofExtension) {
			file = e.Value
		}
	}
	id := Document(file).ID()
	cached, known := g.admitted.Load(id)
	proof, _ := cached.(*Proof)
	if !known {
		var err error
		if proof, err = OpenProof(Split(file)); err != nil {
			return nil, fmt.Errorf("peer's certificate: %w", err)
		}
	}
	if !ed25519.PublicKey(proof.Key[:]).Equal(certificate.PublicKey) {
		return nil, fmt.Errorf("peer showed the credential of %s with another key", proof.Node)
	}
	if err := g.admit(proof); err != nil {
		return nil, err
	}
	if !known {
		g.admitted.Store(id, proof)
	}
	return proof, nil
}

// Handler sets rpc.Caller for next. It asks again on every request, so that a
// retired key gains nothing from a connection that it already had.
func (g *Gate) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		peer, err := g.Peer(r.TLS)
		if err != nil {
			w.Header().Set("Connection", "close")
			rpc.WriteError(w, err)
			return
		}
		next.ServeHTTP(w, r.WithContext(rpc.WithCaller(r.Context(), peer)))
	})
}
