package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/lodestar/internal/admin/provision"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/localcluster"
)

type createLogCommand struct {
	creationFlags    `embed:""`
	config.ShardFlag `embed:""`
	OriginDir        string `placeholder:"DIR" help:"Change this directory of a stopped origin, instead of the running processes. With --dir or --output, the default is data/origin beside the config file. With origin replicas, name that of the one that was active last."`
	Output           string `placeholder:"DIR" help:"Create log-0, log-1 and so on in this directory, instead of on the running processes. With --dir or --origin-dir, the default is data beside the config file."`
	Budget           *int   `placeholder:"N" help:"The fleet's budget, as for lodestar budget. It is required, because the origin's directory may be lost or an old copy."`
	AcceptStandby    bool   `help:"With the simulated origin, accept a replica that may not have been active last, because another's directory is lost. The writes that it lacks are lost too."`
	RestoreBackup    bool   `help:"With the simulated origin, accept a store that is a copy, or that no running cache node shows to be current. The writes that it lacks are lost. With PostgreSQL and origin replicas, replace the store's mappings with the config file's."`
	AdoptSlot        bool   `help:"With PostgreSQL, state that the origin's directory, which is empty or a backup, replaces that of the fleet that owns the replication slot."`
}

func (c *createLogCommand) Run(ctx context.Context) error {
	fleet, err := c.LoadShard(c.FileFlags)
	if err != nil {
		return err
	}
	if c.Dir == "" && c.OriginDir == "" && c.Output == "" {
		return c.replaceOverNetwork(ctx, fleet)
	}
	if count := len(fleet.Origin.Replicas); count > 1 && c.OriginDir == "" {
		return fmt.Errorf("--origin-dir is missing, expected the directory of the one of the %d origin replicas that was active last: another may lack acknowledged writes", count)
	}
	originDirectory := cmp.Or(c.OriginDir, filepath.Join(fleet.GetDataRoot(), fleet.GetOrigin().Name))
	if err := c.checkBudget(fleet, originDirectory); err != nil {
		return err
	}
	replacement := c.buildReplacement()
	if !replacement.AcceptsStandby {
		if err := provision.CheckActiveLast(fleet, originDirectory); err != nil {
			return err
		}
	}
	if err := replacement.CheckLaterState(fleet, originDirectory, c.fetchLocalNodeHeads(ctx, fleet)); err != nil {
		return err
	}
	output := cmp.Or(c.Output, fleet.GetDataRoot())
	start, err := provision.CreateLog(ctx, fleet, originDirectory, output, *c.Budget, c.AdoptSlot)
	if err != nil {
		return err
	}
	fmt.Printf("Created a log that starts after offset %v. Each replica's data directory is in %s.\n", start, output)
	if len(fleet.Origin.Replicas) > 1 {
		fmt.Println("Empty the directories of the other origin replicas.")
	}
	fmt.Printf("%s starts with a budget of %d reads/s.\n", fleet.GetOrigin().Name, fleet.GetShard().GetPart(*c.Budget))
	return nil
}

func (c *createLogCommand) buildReplacement() provision.Replacement {
	return provision.Replacement{FleetBudget: *c.Budget, IsAdopting: c.AdoptSlot, AcceptsStandby: c.AcceptStandby, RestoresBackup: c.RestoreBackup}
}

// fetchLocalNodeHeads asks the cache nodes of a local fleet that still run. No other fleet lists its nodes outside the log.
func (c *createLogCommand) fetchLocalNodeHeads(ctx context.Context, fleet *config.Fleet) (seen []provision.SeenIndex) {
	var manifest localcluster.Manifest
	content, err := os.ReadFile(fleet.ResolvePath(localcluster.ManifestFileName))
	if err != nil || json.Unmarshal(content, &manifest) != nil {
		return nil
	}
	operator, err := c.Load()
	if err != nil {
		return nil
	}
	client := operator.NewStatusClient()
	client.Timeout = 10 * time.Second
	for _, node := range manifest.Processes {
		if node.Role == pki.RoleCache && node.GetShardIndex() == fleet.GetShard().GetIndex() {
			member := status.Member{Name: node.Name, Role: node.Role, HTTPAddr: node.HTTPAddr, Shard: node.GetShardIndex()}
			if process := client.FetchProcess(ctx, member, false); process.Cache != nil {
				seen = append(seen, provision.SeenIndex{Index: keyspace.Index(process.Cache.LogHead), Source: node.Name})
			}
		}
	}
	return seen
}

func (c *createLogCommand) replaceOverNetwork(ctx context.Context, fleet *config.Fleet) error {
	if c.Budget == nil {
		return fmt.Errorf("--budget is missing, expected the fleet's last budget, which is %d unless lodestar budget has changed it", fleet.GetWhole().Origin.Budget)
	}
	if err := origin.CheckFleetBudget(*c.Budget, fleet.GetShard().GetCount()); err != nil {
		return err
	}
	coordinator, _, err := c.newCoordinator()
	if err != nil {
		return err
	}
	ctx, cancel := limitWait(ctx, c.Timeout)
	defer cancel()
	plan, err := coordinator.ReplaceLog(ctx, fleet, c.buildReplacement())
	if err == nil {
		printCreatedLog(plan.GetStart())
	}
	return err
}

// checkBudget accepts no default. An operator may have lowered the configured budget, and only the lost log could show that the stored one is the last.
func (c *createLogCommand) checkBudget(fleet *config.Fleet, originDirectory string) error {
	if c.Budget != nil {
		return origin.CheckFleetBudget(*c.Budget, fleet.GetShard().GetCount())
	}
	part, err := provision.LoadBudget(fleet, originDirectory)
	if err != nil {
		return err
	}
	stored := "no budget"
	if part != 0 {
		stored = fmt.Sprintf("a budget of %d for %s, but may be an old copy", part, fleet.GetOrigin().Name)
	}
	return fmt.Errorf("%s holds %s: repeat with --budget N, where N is %d unless lodestar budget has changed it", originDirectory, stored, fleet.GetWhole().Origin.Budget)
}
