package admin

import (
	"crypto/x509"
	"net"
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

func TestAStoreIsNamedAsClientsWillAskForIt(t *testing.T) {
	for typed, want := range map[string]string{
		"https://store.example.:7400": "store.example", " HTTPS://Store.Example:7400/ ": "store.example",
		"https://lager.tromsø.example:7400": "lager.xn--troms-zua.example", "https://store_1:7400": "store_1",
		"https://10.1.0.2:7400": "10.1.0.2", "https://[2001:DB8::1]:7400": "2001:db8::1",
	} {
		n := must(New("norvale", 3, Spec{Name: "store", Role: trust.RoleStore, Address: "10.1.0.2:7401", URL: typed}))
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(n.CA.Public)
		leaf := must(n.Nodes["store"].Certificate.TLS()).Leaf
		_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: want})
		// GnuTLS holds a common name against the authority's constraints.
		if err != nil || leaf.Subject.CommonName != "" || n.URLs()[0] != "https://"+net.JoinHostPort(want, "7400") {
			t.Errorf("%q is at %s, as %q: %v", typed, n.URLs(), leaf.Subject, err)
		}
	}
}

func TestAnAgencysOwnCertificateOutlivesAMoveAndIsServedOnceRenewed(t *testing.T) {
	spec := Spec{Name: "store", Role: trust.RoleStore, Address: "10.1.0.2:7401", URL: "https://store.example"}
	n, dir := must(New("norvale", 3, spec)), t.TempDir()
	served := must(n.Nodes["store"].APITLS(NodeFolder(dir, "store")))
	own := must(must(trust.NewCA("agency")).Issue("store.example"))
	n.Nodes["store"].Certificate = &own
	check(n.Save(dir))
	n, spec.Address = must(Load(dir)), "10.9.0.2:7401"
	check(n.Move(spec))
	check(n.Save(dir))
	if got := must(served.GetCertificate(nil)).Leaf; !got.Equal(must(own.TLS()).Leaf) {
		t.Errorf("the store serves a certificate from %s", got.Issuer)
	}
}
