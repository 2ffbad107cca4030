package main

import (
	"context"
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/security/pki"
)

const distributeMessage = "Copy each role's directory to its machines; processes load it within a second."

type certsCommand struct {
	config.FileFlags `embed:""`

	Init        initCertsCommand   `cmd:"" help:"Create a new fleet's secrets directory, once."`
	Renew       renewCertsCommand  `cmd:"" help:"Give every role new keys and certificates, for the hosts that the config file names."`
	Issue       issueCertsCommand  `cmd:"" help:"Write a role's directory for one machine, with its own keys and further hosts."`
	AddCA       addCACommand       `cmd:"" name:"add-ca" help:"Create a CA that signs from the next renewal on. The earlier ones stay trusted."`
	RemoveOldCA removeOldCACommand `cmd:"" name:"remove-old-ca" help:"Trust only the newest CA, which also ends the open connections of any other."`
}

// AfterApply gives the subcommands the fleet.
func (c *certsCommand) AfterApply(parsed *kong.Context) error {
	return parsed.BindToProvider(c.LoadFleet)
}

type initCertsCommand struct{}

func (initCertsCommand) Run(fleet *config.Fleet) error {
	return printOnSuccess(fleet.GetSecrets().CreateWithPermit(fleet.ListCertificateHosts()), fmt.Sprintf(
		"Copy the config file and %[1]s/ROLE to each machine. Keep %[1]s/authority here.\nStart the roles on empty directories, and run lodestar bootstrap.", fleet.GetSecrets()))
}

type validityFlag struct {
	Validity time.Duration `default:"8760h" help:"Lifetime of the certificates."`
}

// rotationFlags keep a step of a CA's rotation from overtaking the distribution of the
// previous one, which would cut processes off from each other and from the operator.
type rotationFlags struct {
	Wait      time.Duration `default:"10s" help:"Time to wait for every process to have the previous step of a CA's rotation."`
	Force     bool          `help:"Do not ask the processes. One that lacks the previous step is cut off until it gets the new files."`
	TokenFile string        `env:"LODESTAR_TOKEN_FILE" placeholder:"FILE" help:"File that holds a token or password. The default is the operator's, in the secrets directory."`
}

func (f *rotationFlags) waitForFleet(ctx context.Context, fleet *config.Fleet, wait func(context.Context, *operate.Operator) error) error {
	if f.Force {
		return nil
	}
	loaded, err := fleet.LoadOperator(f.TokenFile)
	if err != nil {
		return err
	}
	ctx, cancel := limitWait(ctx, f.Wait)
	defer cancel()
	if err := wait(ctx, newOperator(loaded)); err != nil {
		return fmt.Errorf("nothing was changed: %w. Copy each role's directory to its machines and try again; for machines that are down, copy it there and pass --force", err)
	}
	return nil
}

type renewCertsCommand struct {
	validityFlag  `embed:""`
	rotationFlags `embed:""`
}

func (c *renewCertsCommand) Run(ctx context.Context, fleet *config.Fleet) error {
	signer, needsRenewal, err := fleet.GetSecrets().GetSigner()
	if err == nil && needsRenewal {
		err = c.waitForFleet(ctx, fleet, func(ctx context.Context, o *operate.Operator) error { return o.WaitUntilTrusted(ctx, signer) })
	}
	if err != nil {
		return err
	}
	return printOnSuccess(fleet.GetSecrets().RenewCertificates(fleet.ListCertificateHosts(), c.Validity), distributeMessage)
}

type issueCertsCommand struct {
	Role         pki.Role `required:"" enum:"origin,log,admission,cache,gateway" help:"One of ${enum}."`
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

type removeOldCACommand struct {
	rotationFlags `embed:""`
}

func (c *removeOldCACommand) Run(ctx context.Context, fleet *config.Fleet) error {
	signer, needsRenewal, err := fleet.GetSecrets().GetSigner()
	// RemoveOldAuthorities refuses by itself before the renewal.
	if err == nil && !needsRenewal {
		err = c.waitForFleet(ctx, fleet, func(ctx context.Context, o *operate.Operator) error { return o.WaitUntilRenewed(ctx, signer) })
	}
	if err != nil {
		return err
	}
	return printOnSuccess(fleet.GetSecrets().RemoveOldAuthorities(), distributeMessage)
}

func printOnSuccess(err error, message string) error {
	if err == nil {
		_, err = fmt.Println(message)
	}
	return err
}
