package gateway

import (
	"crypto/tls"
	"testing"

	"entente/internal/testkit/knownissue"
)

func TestAPartnerThatSpeaksTheFormerProtocolCanLink(t *testing.T) {
	withPair(t, near, func(p pair) { p.a.gateway.Targets, p.a.gateway.Listener = nil, nil }, func(p pair) {
		config := p.a.gateway.tlsConfig()
		config.NextProtos = []string{"entente/1"}
		conn := tls.Client(must(p.a.gatewayHost.Dial(p.Context(), "b-gateway:2")), config)
		defer func() { _ = conn.Close() }()
		err := conn.Handshake()
		knownissue.Shows(p.T, "releases-do-not-mix", err != nil, "the handshake gives %v", err)
	})
}
