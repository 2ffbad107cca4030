package wire

import (
	"crypto/sha256"

	"example.com/lodestar/internal/keyspace"
)

// TrailingCondition codes the condition of a write as the last field of its message. A nil one takes no bytes.
//
// Unlike a field under HasFieldsOf, it is coded for a receiver of any version. One that does not
// know it rejects the message for its trailing bytes, and so cannot apply the write unconditionally.
func TrailingCondition(c *Codec, condition **keyspace.Condition, isDelete bool) {
	if c.isDecoding {
		if *condition = nil; c.HasUnreadBytes() {
			*condition = new(keyspace.Condition)
		}
	}
	coded := *condition
	if coded == nil {
		return
	}
	switch Int(c, &coded.Kind); coded.Kind {
	case keyspace.ConditionAbsent, keyspace.ConditionPresent:
	case keyspace.ConditionEqual:
		codeDigest(c, &coded.Digest)
	case keyspace.ConditionMatch, keyspace.ConditionNoneMatch:
		Slice(c, &coded.Tags, func(c *Codec, tag *keyspace.EntityTag) {
			Int(c, &tag.Version)
			Int(c, &tag.ValueHash)
		})
	default:
		c.Fail("condition %d is unknown", coded.Kind)
	}
	if c.isDecoding && (len(coded.Tags) > keyspace.MaxConditionTags || isDelete && !coded.AllowsDelete()) {
		c.Fail("condition %d has %d tags, expected at most %d, and for a delete one that needs a value", coded.Kind, len(coded.Tags), keyspace.MaxConditionTags)
	}
}

func codeDigest(c *Codec, digest *[sha256.Size]byte) {
	octets := digest[:]
	if Bytes(c, &octets); len(octets) != len(digest) {
		c.Fail("digest has %d bytes, expected %d", len(octets), len(digest))
	} else if c.isDecoding {
		copy(digest[:], octets)
	}
}
