package store_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
	"example.org/entente/internal/tool/inspect"
)

var operatorSeeds = flag.Int("operator-seeds", 4, "how many careers of a network's operator to try")

// A career is the random doings of one network's operator, and what that network must then hold.
type career struct {
	*network
	random   *rand.Rand
	partners []*network
	saved    counts // shareable reports, by origin
	secrets  []string
	revoked  []string
	names    int
}

func TestABackupRestoresEverythingAfterAnyOperatorsSteps(t *testing.T) {
	for seed := range *operatorSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(3)
				c := &career{network: a, random: rand.New(rand.NewPCG(uint64(seed), 0)), partners: []*network{b}, saved: counts{}}
				steps := []func(){c.join, c.join, c.leave, c.dropOne, c.rotate, c.rekey, c.addStore, c.pauseAWhile, c.revoke, c.restoreOntoEmptyDisks}
				for _, i := range c.random.Perm(len(steps)) {
					c.work()
					w.Logf("step %d", i)
					steps[i]()
				}
				c.work()
				c.restoreOntoEmptyDisks()
			})
		})
	}
}

func (c *career) newName(prefix string) string {
	c.names++
	return fmt.Sprint(prefix, c.names)
}

func (c *career) members() []*network { return append([]*network{c.network}, c.partners...) }

// work has every member save reports, and waits until they are imported.
func (c *career) work() {
	for _, n := range c.members() {
		count := 1 + c.random.IntN(20)
		n.populate(count)
		c.saved[n.name] += int64(count)
	}
	secret := c.report("crew", 2, c.newName("refuge/"), "closed")
	secret.HomeOnly = true
	c.save(secret)
	c.secrets = append(c.secrets, secret.Thing)
	c.await(3*time.Minute, c.holds(c.saved))
}

func (c *career) join() {
	joiner := c.found(c.newName("joiner-"), 1)
	c.link(joiner, c.network)
	c.agree(nil, append(c.members(), joiner)...)
	joiner.start()
	c.partners = append(c.partners, joiner)
}

// lose takes a partner out of the list, after one has joined if there was none.
func (c *career) lose() *network {
	if len(c.partners) == 0 {
		c.join()
		c.work()
	}
	i := c.random.IntN(len(c.partners))
	gone := c.partners[i]
	c.partners = slices.Delete(c.partners, i, i+1)
	return gone
}

func (c *career) leave() {
	gone := c.lose()
	c.agree(withoutStewards(c.without(gone)), append(c.members(), gone)...)
	gone.halt()
}

func (c *career) dropOne() {
	gone := c.lose()
	gone.halt()
	c.drop(gone, c.members()...)
}

func (c *career) rotate() {
	c.must(c.operator.RotateRoot())
	c.sync()
}

// rekey works as a root that is kept offline does, without hearing what the stores have signed.
func (c *career) rekey() {
	name := c.stores[c.random.IntN(len(c.stores))].name
	c.must(c.operator.Rekey(name))
	_, err := c.operator.Retire(name, c.random.IntN(2) == 0)
	c.must(err)
	c.halt()
	c.start()
}

func (c *career) addStore() {
	name := c.newName("store-")
	c.must(c.operator.Change(admin.Change{Add: []admin.Spec{{Name: name, Role: trust.RoleStore, Address: name + ":1", URL: "https://" + name + ":2"}}}))
	c.sync()
	c.addMachine(name)
	c.awaitMap(c.operator.State.LatestMap().Version)
}

func (c *career) pauseAWhile() {
	for _, paused := range []bool{true, false} {
		for _, partner := range c.partners {
			c.must(c.operator.Add(c.operator.State.NewPause(c.operator.Root, partner.name, paused)))
		}
		c.sync()
		time.Sleep(5 * time.Second)
	}
}

func (c *career) revoke() {
	name := c.newName("reader-")
	c.enrol(client.Enrolment{Name: name, Role: trust.RoleReader})
	c.must(c.api().Revoke(c.Context(), name))
	c.revoked = append(c.revoked, name)
}

// restoreOntoEmptyDisks keeps the partners away meanwhile, so that nothing comes back but from the file.
func (c *career) restoreOntoEmptyDisks() {
	file, before := c.backup(), c.status()
	if report, err := inspect.Archive(bytes.NewReader(file), c.operator.Root.Keyring()); err != nil || len(report.Problems) > 0 {
		c.Fatalf("the backup is %+v, %v", report, err)
	}
	for _, partner := range c.partners {
		partner.halt()
	}
	c.loseEveryDisk()
	c.restore(file)
	if c.await(time.Minute, c.holds(c.saved)); c.status().HoldingsDigest != before.HoldingsDigest {
		c.Error("the restored records are not those that were held")
	}
	for _, thing := range c.secrets {
		if c.fact(thing).Value.Text != "closed" {
			c.Errorf("the home-only report on %s is lost", thing)
		}
	}
	for _, name := range c.revoked {
		if !c.state().RevokedAtHome(name) {
			c.Errorf("%s is no longer revoked", name)
		}
	}
	for _, partner := range c.partners {
		partner.start()
	}
}
