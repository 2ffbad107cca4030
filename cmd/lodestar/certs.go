package main

import (
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/pki"
)

const distributeMessage = "Copy each role's directory to its machines; processes load it within a second."

type certsCommand struct {
	config.FileFlags `embed:""`

	Renew       renewCertsCommand  `cmd:"" help:"Give every role new keys and certificates, for the hosts that the config file names."`
	Issue       issueCertsCommand  `cmd:"" help:"Write a role's directory for one machine, with its own keys and further hosts."`
	AddCA       addCACommand       `cmd:"" name:"add-ca" help:"Create a CA that signs from now on. The earlier ones stay trusted."`
	RemoveOldCA removeOldCACommand `cmd:"" name:"remove-old-ca" help:"Trust only the newest CA."`
}

// AfterApply gives the subcommands the fleet.
func (c *certsCommand) AfterApply(parsed *kong.Context) error {
	return parsed.BindToProvider(c.LoadFleet)
}

type validityFlag struct {
	Validity time.Duration `default:"8760h" help:"Lifetime of the certificates."`
}

type renewCertsCommand struct {
	validityFlag `embed:""`
}

func (c *renewCertsCommand) Run(fleet *config.Fleet) error {
	return printOnSuccess(fleet.GetSecrets().RenewCertificates(fleet.ListCertificateHosts(), c.Validity), distributeMessage)
}

type issueCertsCommand struct {
	Role         pki.Role `required:"" enum:"origin,log,admission,cache" help:"One of ${enum}."`
	Host         []string `help:"Further host names or addresses that clients use for this machine."`
	Output       string   `required:"" placeholder:"DIR" help:"Directory to write."`
	validityFlag `embed:""`
}

func (c *issueCertsCommand) Run(fleet *config.Fleet) error {
	err := fleet.GetSecrets().IssueRoleDirectory(c.Role, append(fleet.ListCertificateHosts()[c.Role], c.Host...), c.Validity, c.Output)
	return printOnSuccess(err, fmt.Sprintf("Copy %s to the machine, as the directory %s in its secrets directory.", c.Output, c.Role))
}

type addCACommand struct{}

func (addCACommand) Run(fleet *config.Fleet) error {
	return printOnSuccess(fleet.GetSecrets().AddAuthority(),
		distributeMessage+"\nGive every client "+fleet.GetSecrets().GetTrustPath()+". Only then run lodestar certs renew.")
}

type removeOldCACommand struct{}

func (removeOldCACommand) Run(fleet *config.Fleet) error {
	return printOnSuccess(fleet.GetSecrets().RemoveOldAuthorities(), distributeMessage)
}

func printOnSuccess(err error, message string) error {
	if err == nil {
		_, err = fmt.Println(message)
	}
	return err
}
