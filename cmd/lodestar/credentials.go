package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/secrets"
)

type credentialsCommand struct {
	config.FileFlags `embed:""`

	Add    addCredentialCommand    `cmd:"" help:"Give a user a new secret, and print it once. The user's earlier secrets stay valid."`
	Remove removeCredentialCommand `cmd:"" help:"Revoke a user's secrets."`
	List   listCredentialsCommand  `cmd:"" help:"List the credentials, oldest first."`
}

// AfterApply gives the subcommands the fleet.
func (c *credentialsCommand) AfterApply(parsed *kong.Context) error {
	return parsed.BindToProvider(c.LoadFleet)
}

type addCredentialCommand struct {
	User         string      `arg:"" help:"Name of the user."`
	Access       auth.Access `required:"" placeholder:"LEVEL" help:"monitor, read, write or admin."`
	PasswordFile string      `placeholder:"FILE" help:"Use the password in this file, which can be /dev/stdin, instead of a random token."`
}

func (c *addCredentialCommand) Run(fleet *config.Fleet) (err error) {
	secret := rand.Text()
	if c.PasswordFile != "" {
		if secret, err = secrets.ReadSecret(c.PasswordFile); err != nil {
			return fmt.Errorf("--password-file: %w", err)
		}
	}
	if err := fleet.GetSecrets().AddCredential(auth.NewCredential(c.User, c.Access, secret)); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, distributeMessage)
	if c.PasswordFile == "" {
		_, err = fmt.Println(secret)
	}
	return err
}

type removeCredentialCommand struct {
	User       string `arg:"" help:"Name of the user."`
	KeepNewest bool   `help:"Keep the user's newest secret, to finish a rotation."`
}

func (c *removeCredentialCommand) Run(fleet *config.Fleet) error {
	keptCount := 0
	if c.KeepNewest {
		keptCount = 1
	}
	return printOnSuccess(fleet.GetSecrets().RemoveCredentials(c.User, keptCount), distributeMessage)
}

type listCredentialsCommand struct{}

func (listCredentialsCommand) Run(fleet *config.Fleet) error {
	credentials, err := fleet.GetSecrets().ListCredentials()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "USER\tACCESS")
	for _, credential := range credentials {
		_, _ = fmt.Fprintf(table, "%s\t%v\n", credential.User, credential.Access)
	}
	return table.Flush()
}
