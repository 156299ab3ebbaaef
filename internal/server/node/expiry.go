package node

import (
	"crypto/tls"
	"fmt"
	"time"

	"example.org/entente/internal/platform/alarm"
)

var alarmCertificate = alarm.Declare("certificate_expiring", alarm.Ticket)

// watchExpiry follows the certificate that a client would be given now.
func (n *Node) watchExpiry(api *tls.Config) {
	n.Alarms.Watch(alarmCertificate, func() map[string]string {
		served, err := api.GetCertificate(nil)
		if err != nil || served.Leaf == nil {
			return nil
		}
		return expiryAlarms(served.Leaf.NotBefore, served.Leaf.NotAfter, time.Now())
	})
}

// expiryAlarms warns in the last two weeks of a certificate. One that is renewed by machine may last only days, so it has until its last sixth.
func expiryAlarms(notBefore, notAfter, now time.Time) map[string]string {
	const notice = 14 * 24 * time.Hour
	if notAfter.Sub(now) > min(notice, notAfter.Sub(notBefore)/6) {
		return nil
	}
	return map[string]string{"api": fmt.Sprintf("Clients refuse this store's certificate from %s. Put a new api.pem and api.key in its folder; it needs no restart.", notAfter.UTC().Format(time.RFC3339))}
}
