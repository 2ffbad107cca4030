package freshness

import (
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
)

// PartialProof is a proof from a head that some families lag behind. It is immutable.
type PartialProof struct {
	// At is the proof of every other family.
	At      clock.Instant
	lagging []familyProof
}

type familyProof struct {
	family string
	at     clock.Instant
}

// NewPartialProof returns a proof in which each of laggingFamilies keeps what it has in previous, which may be nil.
func NewPartialProof(at clock.Instant, laggingFamilies []string, previous *PartialProof) *PartialProof {
	proof := &PartialProof{At: at, lagging: make([]familyProof, len(laggingFamilies))}
	for index, family := range laggingFamilies {
		proof.lagging[index] = familyProof{family, clock.Never}
		if previous != nil {
			proof.lagging[index].at = previous.getFamilyProof([]byte(family))
		}
	}
	return proof
}

// GetKeyProof returns the proof of the family of key.
func (p *PartialProof) GetKeyProof(key []byte) clock.Instant {
	return p.getFamilyProof(keyspace.GetFamily(key))
}

func (p *PartialProof) getFamilyProof(family []byte) clock.Instant {
	for _, lagging := range p.lagging {
		if lagging.family == string(family) {
			return lagging.at
		}
	}
	return p.At
}
