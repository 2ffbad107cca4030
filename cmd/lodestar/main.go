// Command lodestar runs the roles of a Lodestar fleet and the tools around it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"example.com/lodestar/internal/daemon/logging"
)

type commandLine struct {
	Version      kong.VersionFlag `help:"Print the version."`
	PrintVersion versionCommand   `cmd:"" name:"version" help:"Print the version."`

	Demo         demoCommand         `cmd:"" help:"Restart a region empty under load on a local fleet, and check the promises."`
	Up           upCommand           `cmd:"" help:"Run a local fleet in the foreground."`
	Verify       verifyCommand       `cmd:"" help:"Run a fault scenario on a local fleet, and check the promises."`
	VerifyFleet  verifyFleetCommand  `cmd:"" help:"Apply load to a running test fleet, and check the promises."`
	VerifyLoad   verifyLoadCommand   `cmd:"" help:"Apply one generator's share of a plan's load to a running test fleet."`
	VerifyMerge  verifyMergeCommand  `cmd:"" help:"Judge a plan's run from the results of its generators."`
	VerifySample verifySampleCommand `cmd:"" help:"Print the CPU use of this machine and the progress of its processes every second, for verify-merge."`
	VerifyQuota  verifyQuotaCommand  `cmd:"" hidden:"" help:"Limit the CPU time of a scenario's process."`
	Simulate     simulateCommand     `cmd:"" help:"Run seeded simulations of a fleet under faults, and check the promises."`
	StatusPage   statusPageCommand   `cmd:"" help:"Serve the live status page of a fleet, and its list of Prometheus targets."`

	Bootstrap     bootstrapCommand     `cmd:"" group:"Set-up" help:"Create a new fleet's origin and log on its running, empty processes. It can be repeated."`
	Init          initCommand          `cmd:"" group:"Set-up" help:"Create the certificates, origin and log of a fleet on this machine, once."`
	CheckConfig   checkConfigCommand   `cmd:"" group:"Set-up" help:"Check the config file, and list the processes that it describes."`
	PostgresSetup postgresSetupCommand `cmd:"" group:"Set-up" help:"Check a PostgreSQL server and its mapped tables, and print or apply the SQL that they need."`
	Certs         certsCommand         `cmd:"" group:"Set-up" help:"Issue and rotate certificates."`
	Credentials   credentialsCommand   `cmd:"" group:"Set-up" help:"Add and remove the passwords and tokens of clients."`
	CreateLog     createLogCommand     `cmd:"" group:"Set-up" help:"Replace a wholly lost log with one that starts after the origin's last commit."`
	ExportShare   exportShareCommand   `cmd:"" group:"Set-up" help:"Compute one node's share of a new simulated origin's export, as its snapshot."`
	InstallExport installExportCommand `cmd:"" group:"Set-up" help:"Make an export the snapshot of a stopped cache node."`

	Status        statusCommand        `cmd:"" group:"Operate" help:"Show each region's nodes, proof age, log lag and warm-up, and the budget's use."`
	Audit         auditCommand         `cmd:"" group:"Operate" help:"Keep comparing every region's replies, and optionally those of a Redis, with PostgreSQL's rows."`
	Explain       explainCommand       `cmd:"" group:"Operate" help:"Show a key's owners and versions, and what a read of it would do."`
	Get           getCommand           `cmd:"" group:"Operate" help:"Print a key's value."`
	Set           setCommand           `cmd:"" group:"Operate" help:"Write a key, and print its new version."`
	Del           deleteCommand        `cmd:"" group:"Operate" aliases:"delete" help:"Delete a key, and print its new version."`
	Drain         drainCommand         `cmd:"" group:"Operate" help:"Move a cache node's partitions to its region's other nodes, after which it exits."`
	RemoveNode    removeNodeCommand    `cmd:"" group:"Operate" help:"Remove a dead cache node, and move its partitions at once."`
	RemoveRegion  removeRegionCommand  `cmd:"" group:"Operate" help:"Remove a region whose cache nodes are all dead."`
	ReleaseName   releaseNameCommand   `cmd:"" hidden:"" help:"Fail if this command or a cache node still reaches the name's former holder. A node that has moved does not wait for this command."`
	Reload        reloadCommand        `cmd:"" group:"Operate" help:"Make the origin read its PostgreSQL mappings from its config file again."`
	Standby       standbyCommand       `cmd:"" group:"Operate" help:"List the promotable PostgreSQL standbys, or withdraw one."`
	Budget        budgetCommand        `cmd:"" group:"Operate" help:"Show or change the origin's read budget."`
	PromoteOrigin promoteOriginCommand `cmd:"" group:"Operate" help:"Make an origin replica the active and the preferred one, without refusing a write."`
	ReplaceLog    replaceLogCommand    `cmd:"" group:"Operate" help:"Replace a log replica, on the same or another host."`
	Warm          warmCommand          `cmd:"" group:"Operate" help:"Scan the origin once into the running cache nodes of all regions."`
	Export        exportCommand        `cmd:"" group:"Operate" help:"Write an export of the origin, from which cache nodes start warm."`

	Origin    originCommand    `cmd:"" group:"Roles" help:"Run an origin replica, simulated or in front of PostgreSQL."`
	Log       logCommand       `cmd:"" group:"Roles" help:"Run a log replica."`
	Admission admissionCommand `cmd:"" group:"Roles" help:"Run an admission server."`
	Cache     cacheCommand     `cmd:"" group:"Roles" help:"Run a cache node."`
	Gateway   gatewayCommand   `cmd:"" group:"Roles" help:"Run a gateway, which batches and fails over for any number of clients."`
	Sidecar   sidecarCommand   `cmd:"" group:"Roles" help:"Run beside an application, and give its Redis or HTTP client the Go client's failover."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	defer logging.Stderr.Flush()
	unsetServiceLinks()
	hostname, _ := os.Hostname() // Without one, a cache node asks for --name and --host.
	parsed := kong.Parse(new(commandLine), kong.Name("lodestar"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Writers(os.Stdout, logging.Stderr), kong.Exit(flushAndExit),
		kong.Vars{"hostname": hostname, "version": getVersionLine()},
		kong.Description("A read-through cache fleet with bounded staleness and a hard origin budget."))
	parsed.FatalIfErrorf(parsed.Run())
}

func flushAndExit(code int) {
	logging.Stderr.Flush()
	os.Exit(code)
}
