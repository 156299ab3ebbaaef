package trust

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"testing"
)

func TestOnlyItsOwnAuthorityReissuesAnEarlierReleasesCertificate(t *testing.T) {
	ca, errCA := NewCA("norvale")
	other, errOther := NewCA("norvale")
	pair, errPair := ca.TLS()
	old, errOld := issue(&x509.Certificate{Subject: pkix.Name{CommonName: "Entente store"}, IPAddresses: []net.IP{net.IPv4(10, 1, 0, 2)}}, &pair)
	renewed, errRenewed := ca.Reissue(old)
	kept, errKept := other.Reissue(old)
	served, errServed := renewed.TLS()
	if err := errors.Join(errCA, errOther, errPair, errOld, errRenewed, errKept, errServed); err != nil {
		t.Fatal(err)
	}
	if served.Leaf.Subject.CommonName != "" || !renewed.Serves("10.1.0.2") {
		t.Errorf("the new certificate is for %q at %v", served.Leaf.Subject, served.Leaf.IPAddresses)
	}
	if !bytes.Equal(kept.Public, old.Public) {
		t.Error("another authority's certificate was replaced")
	}
}
