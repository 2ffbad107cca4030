package postgres

import (
	"fmt"
	"slices"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/status"
)

// ListStandbys returns the standbys that the origin knows. Like the two commands below, it is called outside the turns.
func (o *Origin) ListStandbys() ([]status.Standby, error) {
	return o.backend.changeStandbys(func(*standbySet) error { return nil })
}

// WithdrawStandby makes markers count without the standby that has the name or host address target, until it next attaches and catches up.
func (o *Origin) WithdrawStandby(target string) ([]status.Standby, error) {
	return o.backend.withdrawStandby(target)
}

// RestoreStandby undoes WithdrawStandby for a standby that has stayed attached.
func (o *Origin) RestoreStandby(target string) ([]status.Standby, error) {
	return o.backend.changeStandbys(func(set *standbySet) error { return set.restoreStandby(target) })
}

func (b *backend) withdrawStandby(target string) ([]status.Standby, error) {
	return b.changeStandbys(func(set *standbySet) error { return set.withdrawStandby(target, b.standbyPolicy.Load().hosts) })
}

func (b *backend) changeStandbys(change func(*standbySet) error) (standbys []status.Standby, _ error) {
	if b.config.IsFenced() {
		return nil, fmt.Errorf("failover is %q, so the origin waits for no standby", config.FailoverFenced)
	}
	err := errDisconnected
	if b.env.Do(func() { err = b.host.CheckReady() }); err != nil {
		return nil, fmt.Errorf("the origin's record of the standbys is usable once it has reached its log: %w", err)
	}
	missing := b.getStandbyMonitor().listMissing(missingStandbyDelay)
	err = b.lineage.runTransaction(func(l *lineage) error {
		err := change(&l.standbys)
		standbys = l.standbys.describeStandbys(b.standbyPolicy.Load(), missing)
		return err
	})
	return standbys, err
}

// getStandbyMonitor returns nil without a session.
func (b *backend) getStandbyMonitor() *standbyMonitor {
	if s := b.session.Load(); s != nil {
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
