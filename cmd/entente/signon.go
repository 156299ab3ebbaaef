package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/signon"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("sign-on", groupGovern, "Let people sign in through your agency's OpenID provider.", &signOnCmd{})
	register("sign-in", groupUse, "Sign in through a browser, and print a token for one shift.", &signInCmd{})
}

type signOnCmd struct {
	Set  signOnSetCmd  `cmd:"" help:"Sign the table of the provider and its groups."`
	Show signOnShowCmd `cmd:"" help:"Show the table in force, without its secret."`
	Off  signOnOffCmd  `cmd:"" help:"Let nobody else sign in. Tokens last until their shifts end."`
}

func (*signOnCmd) Help() string { return new(signOnSetCmd).Help() }

type signOnSetCmd struct {
	governed
	File string `arg:"" help:"The table, in TOML." type:"existingfile"`
}

func (*signOnSetCmd) Help() string { return "Examples:\n\n  entente sign-on set norvale sign-on.toml" }

func (c *signOnSetCmd) Run(ctx context.Context) error {
	text, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	table, err := signon.Parse(text)
	if err != nil {
		return err
	}
	if table.ClientSecret != "" {
		if c.Offline {
			return errors.New("client_secret: only the stores keep it, so they must be running; leave out --offline")
		}
		if err := c.read(ctx, func(s *admin.Session) (err error) {
			table.SecretName, err = s.KeepClientSecret(ctx, table.ClientSecret)
			return err
		}); err != nil {
			return err
		}
	}
	return c.change(ctx, func(n *admin.Network) (string, error) {
		for _, g := range table.Groups {
			if err := checkGroup(n.State, g); err != nil {
				return "", fmt.Errorf("group %q: %w", g.Name, err)
			}
		}
		said := fmt.Sprintf("People now sign in through %s. Register each console's address there as a redirect URI, with its last slash.", table.Issuer)
		if before := metadata.SignOn(n.State); before != nil && before.Issuer == table.Issuer && before.ClientID != table.ClientID {
			said += "\nWarning: client_id has changed. A provider that gives each client its own subject for a person, such as Entra ID or AD FS, now makes everybody a new person, who needs a rename."
		}
		return said, n.Add(metadata.NewSignOn(n.State, n.Root, table))
	})
}

func checkGroup(state *metadata.State, g signon.Group) error {
	if t := state.Treaty(); t != nil && g.Reports() && t.Member(state.Home()) != nil {
		if _, mapped := t.Member(state.Home()).Class(g.Level); !mapped {
			return fmt.Errorf("the treaty does not map the level %q; use one of %s", g.Level, strings.Join(t.Member(state.Home()).LevelNames(), ", "))
		}
	}
	return trust.Claims{Role: g.Role, Name: "anybody", Authority: g.Authority, Level: g.Level}.Check()
}

type signOnShowCmd struct{ governed }

func (*signOnShowCmd) Help() string { return "Examples:\n\n  entente sign-on show norvale" }

func (c *signOnShowCmd) Run(ctx context.Context) error {
	return c.read(ctx, func(s *admin.Session) error {
		table := metadata.SignOn(s.State)
		if doubt := metadata.SignOnDoubt(s.State); doubt != "" {
			fmt.Printf("Sign-on is off, since %s. Sign the right table with 'entente sign-on set'.\n", doubt)
			return nil
		} else if table == nil {
			fmt.Println("Sign-on is off.")
			return nil
		}
		fmt.Printf("People sign in through %s, for the client %q. They are named by %q.\n\n", table.Issuer, table.ClientID, table.NameClaim)
		t := terminal.NewTable(os.Stdout)
		t.Row("GROUP", "ROLE", "AUTHORITY", "LEVEL", "SHIFT")
		for _, g := range table.Groups {
			t.Row(g.Name, g.Role, g.Authority, g.Level, (time.Duration(g.ShiftMS) * time.Millisecond).String())
		}
		return t.Flush()
	})
}

type signOnOffCmd struct{ governed }

func (*signOnOffCmd) Help() string { return "Examples:\n\n  entente sign-on off norvale" }

func (c *signOnOffCmd) Run(ctx context.Context) error {
	return c.change(ctx, func(n *admin.Network) (string, error) {
		return "Sign-on is off. Tokens last until their shifts end.", n.Add(metadata.NewSignOn(n.State, n.Root, nil))
	})
}

type signInCmd struct {
	Port int `help:"The provider sends the browser back to http://127.0.0.1:PORT/, which must be registered there." default:"7399"`
	remote
}

func (*signInCmd) Help() string {
	return "Examples:\n\n  export ENTENTE_TOKEN=$(entente sign-in --url https://store-1:7400 --ca ca.pem)"
}

func (c *signInCmd) Run(ctx context.Context) error {
	config, err := c.config()
	if err != nil {
		return err
	}
	config.Token = ""
	api, err := client.New(config)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", c.Port))
	if err != nil {
		return err
	}
	defer listener.Close()
	end := client.SignInEnd{SignInStart: client.SignInStart{Redirect: fmt.Sprintf("http://%s/", listener.Addr())}}
	started, err := api.StartSignIn(ctx, end.SignInStart)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Open this in a browser on this machine:\n\n  %s\n\n", terminal.Text(started.URL))
	if end.Code, err = awaitCode(ctx, listener, started.State); err != nil {
		return err
	}
	end.Verifier = started.Verifier
	signedIn, err := api.FinishSignIn(ctx, end)
	if err == nil {
		fmt.Println(terminal.Text(signedIn.Token))
	}
	return err
}

// awaitCode waits for the browser to come back from the provider.
func awaitCode(ctx context.Context, listener net.Listener, state string) (string, error) {
	back := make(chan *http.Request, 1)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("state") != state {
			http.NotFound(w, r)
			return
		}
		fmt.Fprintln(w, "You can close this tab, and go back to the terminal.")
		select {
		case back <- r:
		default:
		}
	})}
	go func() { _ = server.Serve(listener) }() // it ends with the listener
	select {
	case <-ctx.Done():
		return "", ctx.Err()
	case r := <-back:
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _ = server.Shutdown(brief); r.FormValue("code") == "" { // the browser may keep a spare connection
			return "", errors.New("the provider says: " + r.FormValue("error") + " " + r.FormValue("error_description"))
		}
		return r.FormValue("code"), nil
	}
}
