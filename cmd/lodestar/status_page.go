package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/localcluster"
	"example.com/lodestar/internal/pki"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/statuspage"
)

// statusPageFlags configure the status page of a local fleet.
type statusPageFlags struct {
	StatusPort uint16 `placeholder:"PORT" help:"Loopback port of the status page; 0 picks a free one."`
}

// startStatusPage serves the page of fleet until ctx ends, and prints its address.
func (f statusPageFlags) startStatusPage(ctx context.Context, fleet *localcluster.Fleet) error {
	operator, err := fleet.LoadOperator()
	if err != nil {
		return err
	}
	credentials, err := daemon.LoadCredentials(operator.Fleet, pki.RoleCache, slog.Default())
	if err != nil {
		return err
	}
	listener, err := credentials.Listen(fmt.Sprintf("127.0.0.1:%d", f.StatusPort))
	if err != nil {
		return fmt.Errorf("--status-port: %w", err)
	}
	client := operator.NewStatusClient()
	for _, process := range fleet.GetProcesses(localcluster.RoleCache) {
		client.Seeds = append(client.Seeds, status.Member{Name: process.Name, Role: status.Role(process.Role), Region: process.Region, HTTPAddr: process.HTTPAddr})
	}
	go credentials.Watch(ctx)
	go func() {
		if err := statuspage.Serve(ctx, listener, client, credentials.Authenticator); err != nil {
			fmt.Fprintln(os.Stderr, "The status page has stopped:", err)
		}
	}()
	fmt.Printf("Status page: http://%s/\n", listener.Addr())
	return nil
}
