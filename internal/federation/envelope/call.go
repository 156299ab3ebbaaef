package envelope

import (
	"bytes"
	"crypto/cipher"
	"crypto/ecdh"
	"encoding/binary"
	"io"
	"net/http"

	"example.org/entente/internal/cluster/metadata"
)

// Transport returns one that puts calls to a partner into envelopes, if the partner reads those.
func (g *Guard) Transport(partner string, next http.RoundTripper) http.RoundTripper {
	return transport{g, partner, next}
}

type transport struct {
	*Guard
	partner string
	next    http.RoundTripper
}

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if isOpen(callOf(r)) {
		return t.next.RoundTrip(r)
	}
	body, err := io.ReadAll(r.Body)
	if r.Body.Close(); err != nil {
		return nil, err
	}
	if t.State().ProtocolWith(t.partner) < metadata.Protocol3 {
		// The partner may have heard of this network's upgrade before this store has heard of the partner's.
		resp, err := t.next.RoundTrip(withBody(r, body))
		if err != nil || resp.StatusCode != http.StatusUnauthorized {
			return resp, err
		}
		resp.Body.Close()
	}
	own := freshKey()
	h := head{Mark: mark, Signer: t.Identity.KeyID(), Fresh: [keySize]byte(own.PublicKey().Bytes())}
	h.Signature = [64]byte(t.Identity.Sign(purpose, h.signed(t.Identity.Network, t.partner, callOf(r), body)))
	request, err := binary.Append(nil, binary.BigEndian, h)
	if err != nil {
		return nil, err
	}
	resp, err := t.next.RoundTrip(withBody(r, append(request, body...)))
	if err == nil && resp.StatusCode == http.StatusOK {
		resp.Body, resp.ContentLength = &answerReader{ReadCloser: resp.Body, own: own}, max(resp.ContentLength-keySize, -1)
	}
	return resp, err
}

func withBody(r *http.Request, body []byte) *http.Request {
	r = r.Clone(r.Context())
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	r.Body, _ = r.GetBody()
	r.ContentLength = int64(len(body))
	return r
}

type answerReader struct {
	io.ReadCloser
	own    *ecdh.PrivateKey
	stream cipher.Stream // nil until the answerer's key has come
	err    error         // why that has not
}

func (a *answerReader) Read(p []byte) (int, error) {
	if a.stream == nil && a.err == nil {
		var theirs [keySize]byte
		if _, a.err = io.ReadFull(a.ReadCloser, theirs[:]); a.err == nil {
			a.stream, a.err = streamOf(a.own, a.own.PublicKey().Bytes(), theirs[:])
		}
	}
	if a.err != nil {
		return 0, a.err
	}
	n, err := a.ReadCloser.Read(p)
	a.stream.XORKeyStream(p[:n], p[:n])
	return n, err
}
