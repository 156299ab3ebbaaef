package field

import (
	"context"
	"crypto/rand"
	"fmt"

	"go.etcd.io/bbolt"

	"entente/client"
	"entente/internal/trust"
)

// A membership is how the agent reaches its network.
type membership struct {
	Network string   `json:"network"`
	Source  string   `json:"source"`
	Seeds   []string `json:"seeds"`  // the URLs given at enrolment
	Learnt  []string `json:"learnt"` // the URLs that the network last listed
	CA      []byte   `json:"ca"`
	Token   string   `json:"token"`
	Secret  string   `json:"secret"` // proves that a code was redeemed by this folder
}

// Enrol makes dir an agent of the network, by a one-time code or else by the
// config's token, and returns the source's name. It may be run again after any
// failure, or to change URLs, CA or token; reports that are waiting stay.
func Enrol(ctx context.Context, dir string, config client.Config, code string) (source string, err error) {
	c, err := client.New(config)
	if err != nil {
		return "", err
	}
	defer c.Close()
	f := &folder{dir: dir}
	if err := f.create(); err != nil {
		return "", err
	}
	// The secret is on the disk before the code is spent, so a lost answer can be asked for again.
	var m membership
	if err := f.update(func(tx *bbolt.Tx) error {
		m.Secret = rand.Text()
		if err := getMeta(tx, "membership", &m); err != nil {
			return err
		}
		return putMeta(tx, "membership", m)
	}); err != nil {
		return "", err
	}
	if code != "" {
		enrolled, err := c.Redeem(ctx, client.Redemption{Code: code, Secret: m.Secret})
		if err != nil {
			return "", err
		}
		config.Token = enrolled.Token
		c = c.As(config.Token)
		defer c.Close()
	}
	me, err := c.Me(ctx)
	if err != nil {
		return "", err
	}
	if !(trust.Claims{Role: me.Role}).Reports() {
		return "", fmt.Errorf("this token has the role %q, which cannot report", me.Role)
	}
	err = f.update(func(tx *bbolt.Tx) error {
		// A report is in its source's name for ever, so it may not change hands on the way.
		if first, _ := tx.Bucket(outboxBucket).Cursor().First(); first != nil && (m.Network != me.Network || m.Source != me.Name) {
			return fmt.Errorf("%s still holds reports of %q; send them first, or enrol in another folder", dir, m.Source)
		}
		return putMeta(tx, "membership", membership{
			Network: me.Network, Source: me.Name, Seeds: config.URLs, CA: config.CA, Token: config.Token, Secret: m.Secret,
		})
	})
	if err != nil {
		return "", err
	}
	return me.Name, nil
}
