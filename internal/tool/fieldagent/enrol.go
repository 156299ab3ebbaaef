package fieldagent

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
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
	Code    string   `json:"code"`   // that it redeemed, and may again
	First   uint64   `json:"first"`  // entries with lower numbers were another source's
}

const (
	membershipKey = "membership"
	// membershipName is a copy, so that no one damaged page can take the token.
	membershipName = "membership.json"
)

func (t *tables) membership() (m membership) {
	t.getJSON(metaTable, membershipKey, &m)
	return m
}

func (m *membership) urls() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Seeds, m.Learnt))))
}

func (f *folder) copyMembership(m membership) error {
	text, _ := json.Marshal(m) // strings and numbers always encode
	return host.WriteFile(host.Dir(f.dir), membershipName, text)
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
	f := newOutbox(dir)
	if err := f.create(); err != nil {
		return "", err
	}
	// The secret is on the disk before the code is spent, so a lost answer can be asked for again.
	var m membership
	if err := f.change(func(t *txn) error {
		// Whose code it is shows only once it is spent.
		if m = t.membership(); code != "" && t.Waiting > 0 && code != m.Code {
			return fmt.Errorf("%s still holds reports of %q; send them first, enrol it again by that source's token, or enrol in another folder", dir, m.Source)
		}
		if m.Secret == "" {
			m.Secret = rand.Text()
			t.putJSON(metaTable, membershipKey, m)
		}
		return nil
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
	err = f.change(func(t *txn) error {
		if m = t.membership(); m.Network != me.Network || m.Source != me.Name {
			// A report is in its source's name for ever, so it may not change hands on the way.
			if t.Waiting > 0 {
				return fmt.Errorf("%s still holds reports of %q; send them first, or enrol in another folder", dir, m.Source)
			}
			// What the folder remembers was said in the other name.
			t.Witness, t.Pool, t.FormerSeq, m.First = "", word{}, t.State.Seq, t.Last+1
			t.empty(wordsTable, heardTable, factOrderTable, recallsTable)
			t.forgetNumbers(t.now)
		}
		m = membership{Network: me.Network, Source: me.Name, Seeds: config.URLs, CA: config.CA, Token: config.Token, Secret: m.Secret, Code: code, First: m.First}
		t.putJSON(metaTable, membershipKey, m)
		t.remove(metaTable, []byte(discoveredKey))
		return nil
	})
	if err != nil {
		return "", err
	}
	return me.Name, f.copyMembership(m)
}
