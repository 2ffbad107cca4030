package sidecar

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"strconv"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/daemon/logging"
	"example.com/lodestar/internal/gateway"
)

// Options are the flags of a sidecar. It reads no config file.
type Options struct {
	Addrs        []string `required:"" env:"LODESTAR_ADDRS" placeholder:"HOST:PORT" help:"RESP addresses of one or more gateways or cache nodes. The sidecar learns the others."`
	Region       string   `required:"" env:"LODESTAR_REGION" help:"Region of the application."`
	CAFile       string   `name:"ca-file" env:"LODESTAR_CA_FILE" placeholder:"FILE" help:"The fleet's certificate authorities. Without it, the sidecar uses no TLS."`
	Username     string   `env:"LODESTAR_USERNAME" help:"User of the credential. The default is whichever user has the password."`
	PasswordFile string   `env:"LODESTAR_PASSWORD_FILE" placeholder:"FILE" help:"File with the password or token of a client credential."`

	RESPAddress       Address  `name:"resp-address" env:"LODESTAR_RESP_ADDRESS" default:"127.0.0.1:7380" help:"Loopback HOST:PORT, or absolute path of a Unix socket, for RESP."`
	HTTPAddress       Address  `name:"http-address" env:"LODESTAR_HTTP_ADDRESS" default:"127.0.0.1:7381" help:"The same for HTTP, health checks and metrics."`
	SocketMode        FileMode `env:"LODESTAR_SOCKET_MODE" default:"0600" help:"Permissions of the Unix sockets."`
	LocalPasswordFile string   `xor:"local" env:"LODESTAR_LOCAL_PASSWORD_FILE" placeholder:"FILE" help:"File with the password that applications must send to the sidecar."`
	TrustLocalUsers   bool     `xor:"local" env:"LODESTAR_TRUST_LOCAL_USERS" help:"Let every process that can reach a loopback port use the credential, as suits a pod's own network namespace."`

	Name           string          `env:"LODESTAR_NAME" default:"${hostname}" help:"Name of this machine or pod, the same at each start."`
	Memory         config.ByteSize `env:"LODESTAR_MEMORY" default:"32MiB" help:"Limit on resident memory. Each 32 MiB allows one core."`
	RequestTimeout time.Duration   `env:"LODESTAR_REQUEST_TIMEOUT" default:"1s" help:"Time in which each command is answered."`
	DrainDelay     time.Duration   `env:"LODESTAR_DRAIN_DELAY" default:"0s" help:"Time to keep serving after SIGTERM, while /readyz fails."`

	// These are the config file's emulation settings, for a local fleet.
	EmulatedRegionRTT     time.Duration `hidden:"" name:"emulated-region-rtt"`
	EmulatedNetworkFaults string        `hidden:""`

	logging.Options `embed:""`
}

func (o *Options) check() error {
	for _, address := range o.Addrs {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--addrs has %q, expected HOST:PORT", address)
		}
	}
	hasPort := !o.RESPAddress.isPath() || !o.HTTPAddress.isPath()
	switch {
	case len(o.Addrs) == 0:
		return errors.New("--addrs is empty, expected at least one HOST:PORT")
	case !config.IsValidName(o.Region):
		return fmt.Errorf("--region is %q, expected %s", o.Region, config.ExpectedName)
	case !config.IsValidName(o.Name):
		return fmt.Errorf("--name is %q, expected %s", o.Name, config.ExpectedName)
	case o.Username != "" && o.PasswordFile == "":
		return fmt.Errorf("--password-file is missing, expected the password of --username %q", o.Username)
	case o.RESPAddress == o.HTTPAddress:
		return fmt.Errorf("--resp-address and --http-address are both %q, expected two addresses", o.RESPAddress)
	case hasPort && o.PasswordFile != "" && o.LocalPasswordFile == "" && !o.TrustLocalUsers:
		return fmt.Errorf("--resp-address is %q and --http-address is %q, and any local user could use the credential through a loopback port; "+
			"expected two Unix sockets, --local-password-file or --trust-local-users", o.RESPAddress, o.HTTPAddress)
	case o.Memory < gateway.MinSidecarMemory:
		return fmt.Errorf("--memory is %d bytes, expected at least %d MiB", o.Memory, gateway.MinSidecarMemory>>20)
	case o.RequestTimeout < config.MinRequestTimeout:
		return fmt.Errorf("--request-timeout is %v, expected at least %v", o.RequestTimeout, config.MinRequestTimeout)
	case o.DrainDelay < 0:
		return fmt.Errorf("--drain-delay is %v, expected at least 0s", o.DrainDelay)
	}
	return nil
}

// FileMode is a file's permissions. Its text form is octal, as for chmod.
type FileMode fs.FileMode

// UnmarshalText parses a mode such as 660 or 0660.
func (m *FileMode) UnmarshalText(text []byte) error {
	mode, err := strconv.ParseUint(string(text), 8, 9)
	if err != nil {
		return fmt.Errorf("mode is %q, expected octal permissions such as 0660", text)
	}
	*m = FileMode(mode)
	return nil
}
