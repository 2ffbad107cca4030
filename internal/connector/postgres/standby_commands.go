package postgres

import (
	"fmt"
	"slices"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/status"
)

// ListStandbys returns the standbys that the origin knows. Like the two commands below, it is called outside the turns.
func (o *Origin) ListStandbys() ([]status.Standby, error) {
	return o.changeStandbys(func(*standbySet) error { return nil })
}

// WithdrawStandby makes markers count without the standby that has the name or host address target, until it next attaches and catches up.
func (o *Origin) WithdrawStandby(target string) ([]status.Standby, error) {
	return o.changeStandbys(func(set *standbySet) error {
		return set.withdrawStandby(target, o.connector.standbyPolicy.Load().hosts)
	})
}

// RestoreStandby undoes WithdrawStandby for a standby that has stayed attached.
func (o *Origin) RestoreStandby(target string) ([]status.Standby, error) {
	return o.changeStandbys(func(set *standbySet) error { return set.restoreStandby(target) })
}

func (o *Origin) changeStandbys(change func(*standbySet) error) (standbys []status.Standby, _ error) {
	c := o.connector
	if c.config.IsFenced() {
		return nil, fmt.Errorf("failover is %q, so the origin waits for no standby", config.FailoverFenced)
	}
	err := cdc.ErrDisconnected
	if o.env.Do(func() { err = o.CheckReady() }); err != nil {
		return nil, fmt.Errorf("the origin's record of the standbys is usable once it has reached its log: %w", err)
	}
	missing := c.getStandbyMonitor().listMissing(missingStandbyDelay)
	err = c.lineage.runTransaction(func(l *lineage) error {
		err := change(&l.standbys)
		standbys = l.standbys.describeStandbys(c.standbyPolicy.Load(), missing)
		return err
	})
	return standbys, err
}

// getStandbyMonitor returns nil without a session.
func (c *connector) getStandbyMonitor() *standbyMonitor {
	if s := c.session.Load(); s != nil {
		return s.standbys
	}
	return nil
}

func (s *standbySet) describeStandbys(policy *standbyPolicy, missing []standbyProgress) (standbys []status.Standby) {
	for _, member := range s.members {
		standbys = append(standbys, status.Standby{Name: member.name, Hosts: s.listHosts(member.name), Count: member.count})
	}
	for _, address := range policy.hosts {
		if s.findHost(address) == nil {
			standbys = append(standbys, status.Standby{Hosts: []string{address}, Count: 1})
		}
	}
	for index := range standbys {
		standby := &standbys[index]
		for _, progress := range missing {
			if standby.Count > 0 && (progress.target == standby.Name || slices.Contains(standby.Hosts, progress.target)) {
				standby.Problem = progress.cause.Error()
			}
		}
	}
	return standbys
}
