package nodefolder

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

// Format is the version of node.toml and of the folders' layout.
const Format = 1

// A Config is a node's node.toml: what its own machine needs to know, and may
// change without the root's signature.
type Config struct {
	Format  int    `toml:"format"`
	Network string `toml:"network"`
	Node    string `toml:"node"`
	Role    string `toml:"role"`

	Listen string `toml:"listen" comment:"Where this node takes calls from its own network."`
	API    string `toml:"api,omitempty" comment:"Where the public API listens."`
	Link   string `toml:"link,omitempty" comment:"Where partners' gateways connect."`
	Debug  string `toml:"debug,omitempty" comment:"Where Go's profiler listens. Loopback only."`

	Data  string   `toml:"data,omitempty" comment:"The store's data directory. A relative path starts at this folder."`
	State string   `toml:"state,omitempty" comment:"Where the node writes what it must remember apart from its data, if not in this folder."`
	Seeds []string `toml:"seeds,omitempty" comment:"Stores to ask for documents, besides those in the newest map that this node holds."`

	RepairAfter string `toml:"repair_after,omitempty" comment:"How long another store may be dead before its partitions get new copies."`

	Partners []Partner `toml:"partner,omitempty" comment:"Partners' gateways to dial. It is enough for one side to dial."`
}

// RepairTime returns the duration that RepairAfter spells, or 0 if it spells none.
func (c *Config) RepairTime() time.Duration {
	d, _ := time.ParseDuration(c.RepairAfter) // Check refuses one that is malformed
	return d
}

// The bounds of RepairAfter. A restart must not pass for a death.
const leastRepairAfter, mostRepairAfter = 5 * time.Second, 8760 * time.Hour

// A Partner is another network's gateway.
type Partner struct {
	Network string `toml:"network"`
	Address string `toml:"address"`
}

// ParseConfig reads a node.toml.
func ParseConfig(text []byte) (c Config, err error) {
	if err := DecodeTOML(text, &c); err != nil {
		return c, err
	}
	return c, c.Check()
}

// DecodeTOML refuses unknown keys, which are nearly always misspellings.
func DecodeTOML(text []byte, into any) error {
	err := toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF")))).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, unknown.Errors[0].Key())
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// Check says what is wrong with the configuration.
func (c *Config) Check() error {
	if c.Format != Format {
		return fmt.Errorf("format is %d, and this program reads only format %d", c.Format, Format)
	}
	if err := (trust.Credential{Node: c.Node, Role: c.Role}).Check(); err != nil {
		return err
	}
	switch store := c.Role == trust.RoleStore; {
	case store && c.Data == "":
		return errors.New("data: a store needs a directory")
	case store && (c.Link != "" || len(c.Partners) > 0):
		return errors.New("only a gateway has a link and partners")
	case !store && (c.API != "" || c.Data != ""):
		return errors.New("only a store has an API and data")
	case store && c.State != "" && isWithin(c.State, c.Data):
		return errors.New("state: it must outlive the data directory, so it cannot be in it")
	case c.RepairAfter != "" && (!store || c.RepairTime() < leastRepairAfter || c.RepairTime() > mostRepairAfter):
		return errors.New(`repair_after: a store may have a duration from "5s" to "8760h", such as "15m"`)
	case c.Debug != "" && !isLoopback(c.Debug):
		return fmt.Errorf("debug: %q is not a loopback address", c.Debug)
	}
	problems := []error{CheckAddress("listen", c.Listen)}
	for _, optional := range [][2]string{{"api", c.API}, {"link", c.Link}, {"debug", c.Debug}} {
		if optional[1] != "" {
			problems = append(problems, CheckAddress(optional[0], optional[1]))
		}
	}
	for _, seed := range c.Seeds {
		problems = append(problems, CheckAddress("seeds", seed))
	}
	for _, p := range c.Partners {
		problems = append(problems, trust.CheckName(p.Network), CheckAddress("partner "+p.Network, p.Address))
	}
	return errors.Join(problems...)
}

// CheckAddress refuses an address that is not HOST:PORT, naming the key that gave it.
func CheckAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if n, _ := strconv.Atoi(port); err != nil || n < 1 || n > 65535 {
		return fmt.Errorf("%s: %.100q is not HOST:PORT", key, address)
	}
	return nil
}

func isLoopback(address string) bool {
	name, _, _ := net.SplitHostPort(address)
	return host.IsLoopback(name)
}

func isWithin(path, dir string) bool {
	way, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(way)
}
