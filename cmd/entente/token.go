package main

import (
	"context"
	"fmt"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func init() {
	register("token", groupGovern, "Mint and revoke operators' and readers' tokens.", &tokenCmd{})
}

type tokenCmd struct {
	Mint   tokenMintCmd   `cmd:"" help:"Print a token signed by the root. It lasts until it is revoked or the root is rotated."`
	Revoke tokenRevokeCmd `cmd:"" help:"Void every operator's and reader's token with a name, for good."`
}

func (*tokenCmd) Help() string {
	return `Sources get their tokens from 'entente source enrol'.

Examples:

  entente token mint norvale night-shift --role operator
  entente token revoke norvale night-shift`
}

type tokenMintCmd struct {
	governed
	Name string `arg:"" help:"Whose it is. It is revoked by this name."`
	Role string `help:"reader or operator." enum:"reader,operator" default:"reader"`
}

func (*tokenMintCmd) Help() string { return "Examples:\n\n  entente token mint norvale wall-screen" }

func (c *tokenMintCmd) Run(ctx context.Context) error {
	return c.read(ctx, func(s *admin.Session) error {
		if s.Root == nil {
			return admin.ErrNoRoot
		}
		claims := trust.Claims{Role: c.Role, Name: c.Name}
		if s.State.TokenRevoked(claims) {
			return fmt.Errorf("the name %q has been revoked; choose another", c.Name)
		}
		token, err := s.Root.Token(claims)
		if err == nil {
			fmt.Println(token)
		}
		return err
	})
}

type tokenRevokeCmd struct {
	governed
	Name string `arg:"" help:"The name that it was minted with. The folder's operator.token is named operator."`
}

func (*tokenRevokeCmd) Help() string {
	return "Examples:\n\n  entente token revoke norvale night-shift"
}

func (c *tokenRevokeCmd) Run(ctx context.Context) error {
	return c.change(ctx, func(n *admin.Network) (string, error) {
		return fmt.Sprintf("Revoked every operator's and reader's token named %q.", c.Name), n.Add(metadata.NewTokenRevocation(n.Root, c.Name))
	})
}
