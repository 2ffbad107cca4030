package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/status"
)

var errUnknownStandby = errors.New("no such standby")

// ListStandbys returns the standbys that the origin knows. Like the two commands below, it is called outside the turns.
func (o *Origin) ListStandbys() ([]status.Standby, error) {
	return o.changeStandbys(func(*standbySet) error { return nil })
}

// WithdrawStandby makes markers count without the standby target, until it next attaches and catches up.
func (o *Origin) WithdrawStandby(target string) ([]status.Standby, error) {
	return o.changeStandbys(func(set *standbySet) error {
		return set.setWithdrawn(target, true, o.connector.standbyPolicy.Load())
	})
}

// RestoreStandby undoes WithdrawStandby.
func (o *Origin) RestoreStandby(target string) ([]status.Standby, error) {
	return o.changeStandbys(func(set *standbySet) error {
		return set.setWithdrawn(target, false, o.connector.standbyPolicy.Load())
	})
}

func (o *Origin) changeStandbys(change func(*standbySet) error) (standbys []status.Standby, _ error) {
	c := o.connector
	if c.isFenced() {
		return nil, fmt.Errorf("failover is %q, so the origin waits for no standby", config.FailoverFenced)
	}
	err := cdc.ErrDisconnected
	if o.env.Do(func() { err = o.CheckReady() }); err != nil {
		return nil, fmt.Errorf("the origin's record of the standbys is usable once it has reached its log: %w", err)
	}
	missing := c.getStandbyMonitor().listMissing()
	err = c.lineage.runTransaction(func(l *lineage) error {
		err := change(&l.standbys)
		standbys = l.standbys.describeStandbys(c.standbyPolicy.Load(), missing)
		return err
	})
	if err == nil {
		err = o.awaitLineage()
	}
	return standbys, err
}

// getStandbyMonitor returns nil without a session.
func (c *connector) getStandbyMonitor() *standbyMonitor {
	if s := c.session.Load(); s != nil {
		return s.standbys
	}
	return nil
}

// setWithdrawn is idempotent. target is that of an unlisted standby, or a host of url, whose port is optional if that leaves one host.
func (s *standbySet) setWithdrawn(target string, isWithdrawn bool, policy *standbyPolicy) error {
	if standby := findElement(s.unlisted, func(standby unlistedStandby) bool { return standby.formatTarget() == target }); standby != nil {
		standby.isWithdrawn = isWithdrawn
		return nil
	}
	matches := slices.DeleteFunc(s.listAddresses(policy), func(address string) bool { return !status.MatchesStandby(target, address) })
	if len(matches) == 0 && isWithdrawn && strings.Contains(target, unlistedSeparator) {
		return nil // A withdrawn one is forgotten once it has detached.
	}
	if len(matches) != 1 {
		var targets []string
		for _, standby := range s.describeStandbys(policy, nil) {
			targets = append(targets, standby.Name)
		}
		return fmt.Errorf("%w: %q, expected one of %q", errUnknownStandby, target, targets)
	}
	selected := *cmp.Or(s.findHost(matches[0]), &listedHost{address: matches[0]})
	s.setHost(selected)
	for index := range s.hosts {
		host := &s.hosts[index]
		switch isSameServer := host.address == selected.address || host.startUnixMicro != 0 && host.startUnixMicro == selected.startUnixMicro; {
		case !isSameServer:
		case isWithdrawn:
			if host.withdrawnUnixMicro = time.Now().UnixMicro(); host.role != rolePrimary { // A former primary may have rejoined unseen.
				host.role = roleWithdrawn
			}
		default:
			if host.withdrawnUnixMicro = 0; host.role == roleWithdrawn {
				host.role = roleJoining
			}
		}
	}
	return nil
}

func (s *standbySet) describeStandbys(policy *standbyPolicy, missing []standbyProgress) (standbys []status.Standby) {
	addStandby := func(target string, state status.StandbyState) {
		standby := status.Standby{Name: target, State: state}
		progress := findElement(missing, func(progress standbyProgress) bool { return progress.target == target })
		if progress != nil && state != status.StandbyWithdrawn {
			standby.Problem = progress.cause.Error()
		}
		standbys = append(standbys, standby)
	}
	states := map[hostRole]status.StandbyState{
		roleJoining: status.StandbyJoining, rolePromotable: status.StandbyPromotable, roleWithdrawn: status.StandbyWithdrawn, rolePrimary: status.StandbyPrimary,
	}
	for _, address := range s.listAddresses(policy) {
		if host := s.findHost(address); host != nil {
			addStandby(address, states[host.role])
		} else {
			addStandby(address, status.StandbyUnidentified)
		}
	}
	for _, standby := range s.unlisted {
		if standby.isWithdrawn {
			addStandby(standby.formatTarget(), status.StandbyWithdrawn)
		} else {
			addStandby(standby.formatTarget(), status.StandbyUnlisted)
		}
	}
	return standbys
}
