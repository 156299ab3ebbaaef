package admin

import (
	"crypto/x509"
	"testing"

	"example.org/entente/internal/platform/trust"
)

func TestTheAuthorityVouchesOnlyForTheNetworksStores(t *testing.T) {
	n := must(newFrom(someNodes))
	first := n.CA.Public
	vouches := func(roots *x509.CertPool, server trust.Certificate, host string) bool {
		_, err := must(server.TLS()).Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
		return err == nil
	}
	browser := func() *x509.CertPool {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(n.CA.Public)
		return roots
	}
	checkOthers := func() {
		for _, host := range []string{"bank.example", "example", "10.1.0.3", "2001:db8::1"} {
			if vouches(browser(), must(n.CA.Issue(host)), host) {
				t.Errorf("whoever has its key can pose as %s", host)
			}
		}
	}
	checkOthers()
	check(n.Change(Change{Add: []Spec{{Name: "store-2", Role: trust.RoleStore, Address: "10.1.0.2:7401", URL: "https://10.1.0.2:7400"}}}))
	checkOthers()
	device, _ := trust.Pinned(first)
	for name, host := range map[string]string{"store-1": "store-1.example", "store-2": "10.1.0.2"} {
		if server := *n.Nodes[name].Certificate; !vouches(browser(), server, host) || !vouches(device, server, host) {
			t.Errorf("%s is not trusted by a browser with the new file, or by a device with the first", name)
		}
	}
}
