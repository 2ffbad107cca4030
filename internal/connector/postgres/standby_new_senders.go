package postgres

import (
	"maps"
	"slices"
)

// newSender is a sender that may be a host's, although no host has yet accounted for it. It must flush each marker meanwhile.
// If it ends first, it is unlisted until one of candidates shows that it has lost a connection too.
type newSender struct {
	unlistedStandby
	// timeline is that of its primary.
	timeline uint32
	hasEnded bool
	// candidates maps the address of each host that may be behind it to that host's first reported receiver, or to zero.
	candidates map[string]receiverIdentity
	// hasWithdrawnCandidate is set once an operator has withdrawn one of candidates, which need not reply again.
	hasWithdrawnCandidate bool
}

type receiverIdentity struct{ startUnixMicro, receiverID int64 }

func (r *hostReport) getReceiver() receiverIdentity {
	if r.ReceiverID == 0 {
		return receiverIdentity{}
	}
	return receiverIdentity{r.StartUnixMicro, r.ReceiverID}
}

// recordNewSender takes the addresses of the hosts that may be behind sender.
func (s *standbySet) recordNewSender(sender walSender, addresses []string, view *standbyView) {
	known := findElement(s.newSenders, func(known newSender) bool { return known.hasSender(sender) })
	if known == nil {
		s.newSenders = append(s.newSenders, newSender{timeline: view.primary.Timeline, candidates: map[string]receiverIdentity{}})
		known = &s.newSenders[len(s.newSenders)-1]
	}
	known.name, known.senderID = sender.Name, sender.ID
	for _, address := range addresses {
		if known.candidates[address] == (receiverIdentity{}) {
			known.candidates[address] = view.reports[address].getReceiver()
		}
	}
	maps.DeleteFunc(known.candidates, func(address string, _ receiverIdentity) bool { return !slices.Contains(addresses, address) })
}

// resolveNewSenders is called after each of senders has been classified.
func (s *standbySet) resolveNewSenders(senders walSenders, view *standbyView) {
	var kept []newSender
	for _, known := range s.newSenders {
		if sender := findElement(senders, known.hasSender); sender != nil {
			if !slices.Contains(s.listedSenderIDs, sender.ID) && s.findUnlisted(*sender) == nil {
				kept = append(kept, known)
			}
			continue
		}
		if known.mayBeOfHost(view) {
			s.unlisted = slices.DeleteFunc(s.unlisted, func(standby unlistedStandby) bool { return standby.senderID == known.senderID })
			continue
		}
		if !known.hasEnded {
			known.hasEnded, s.unlisted = true, append(s.unlisted, known.unlistedStandby)
		}
		if slices.Contains(s.unlisted, known.unlistedStandby) {
			kept = append(kept, known)
		}
	}
	s.newSenders = kept
}

// mayBeOfHost is for a sender that has ended. It reports whether a candidate has been promoted, or is a standby that has lost its receiver.
func (n *newSender) mayBeOfHost(view *standbyView) bool {
	for address, first := range n.candidates {
		report := view.reports[address]
		if report == nil || report.err != nil {
			continue
		}
		hasOtherReceiver := report.ReceiverID == 0 || report.getReceiver() != first && getSenderKey(report.SenderName) == getSenderKey(n.name)
		if report.isStandbyOf(view.primary) && hasOtherReceiver || report.serverIdentity == view.primary && view.primary.Timeline > n.timeline {
			return true
		}
	}
	return n.hasWithdrawnCandidate
}

func (s *standbySet) recordWithdrawnCandidate(address string) {
	for index := range s.newSenders {
		if _, isCandidate := s.newSenders[index].candidates[address]; isCandidate {
			s.newSenders[index].hasWithdrawnCandidate = true
		}
	}
}

// listSenderProgress returns the requirements of a marker on the senders that no host accounts for.
func (s *standbySet) listSenderProgress(view *standbyView) (requirements []standbyProgress) {
	for _, standby := range s.unlisted {
		if !standby.isWithdrawn {
			requirements = append(requirements, standby.getProgress(view))
		}
	}
	for _, known := range s.newSenders {
		if !known.hasEnded {
			requirements = append(requirements, known.getProgress(view))
		}
	}
	return requirements
}
