package postgres

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/config"
)

var (
	errStandbyDetached   = errors.New("it is not streaming from the primary")
	errStandbyBehind     = errors.New("it has not flushed the primary's WAL")
	errStandbyUnverified = errors.New("this host of url has not shown that it is a standby of the primary")
)

// standbyPolicy is what the config says about standbys. It is immutable.
type standbyPolicy struct {
	// hosts are those of url.
	hosts                    []string
	promotable, unpromotable []string
}

func newStandbyPolicy(c *config.Postgres) (*standbyPolicy, error) {
	options, err := parseURL(c, c.URL, probeApplicationName, nil)
	if err != nil {
		return nil, err
	}
	policy := &standbyPolicy{promotable: c.PromotableStandbys, unpromotable: c.UnpromotableStandbys}
	for _, entry := range listHostEntries(options) {
		addOnce(&policy.hosts, endpoint{host: entry.Host, port: entry.Port}.formatHost())
	}
	return policy, nil
}

// standbyProgress is how far one requirement of a marker is met.
type standbyProgress struct {
	// target is the standby's name or host address, as the command that withdraws it takes.
	target          string
	acknowledgedLSN pglogrepl.LSN
	// cause says why acknowledgedLSN is not higher.
	cause error
}

// listProgress returns the requirements of a marker, for a listing that recordListing has seen.
func (s *standbySet) listProgress(listing *senderListing, policy *standbyPolicy) (requirements []standbyProgress) {
	for _, sender := range listing.Senders {
		if sender.IsHidden && !slices.Contains(policy.unpromotable, sender.Name) {
			requirements = append(requirements, standbyProgress{target: sender.Name, cause: errHiddenSender})
		}
	}
	for _, member := range s.members {
		if member.count > 0 {
			requirements = append(requirements, s.getMemberProgress(&member, listing.selectSenders(member.name)))
		}
	}
	for _, address := range s.listUnverifiedHosts(listing, policy) {
		requirements = append(requirements, standbyProgress{target: address, cause: errStandbyUnverified})
	}
	return requirements
}

func (s *standbySet) getMemberProgress(member *standbyMember, senders walSenders) standbyProgress {
	progress := standbyProgress{target: member.name, acknowledgedLSN: senders.getFlushedLSN(member.count), cause: errStandbyBehind}
	if len(senders) < member.count {
		progress.cause = errStandbyDetached
	}
	if member.count > 1 {
		progress.cause = fmt.Errorf("%w (one of %d with this name)", progress.cause, member.count)
	}
	if hosts := s.listHosts(member.name); len(hosts) > 0 {
		progress.cause = fmt.Errorf("%w (in url as %q)", progress.cause, hosts)
	}
	if slices.Contains(s.successorNames, member.name) && s.isUnlisted(*member) {
		progress.cause = fmt.Errorf("%w, unless it is the new primary itself", progress.cause)
	}
	return progress
}

// listUnverifiedHosts returns the hosts of url that must identify themselves before a marker counts.
func (s *standbySet) listUnverifiedHosts(listing *senderListing, policy *standbyPolicy) []string {
	return slices.DeleteFunc(slices.Clone(policy.hosts), func(address string) bool {
		host := s.findHost(address)
		return host != nil && (!host.isPromotable || s.findMember(host.name) != nil && listing.selectSenders(host.name).isSubsetOf(host.senderIDs))
	})
}

// mayHaveRejoined reports whether a member may be host, which is withdrawn or a former primary, and has not said so.
func (s *standbySet) mayHaveRejoined(host *listedHost) bool {
	return !host.isPromotable && slices.ContainsFunc(s.members, func(member standbyMember) bool {
		return s.isUnlisted(member) || member.count > 0 && member.name == host.name && !slices.Equal(member.senderIDs, host.senderIDs)
	})
}
