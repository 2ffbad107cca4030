package mapping

import "strconv"

// PostgreSQL rejects a DELETE of a published table without a replica identity, but some releases accept one in MERGE, and the stream omits it.
// An identity that was removed and restored leaves only newer catalog rows. On those releases, any newer row of a table or of its identity's index is therefore a gap.

// checksMergeIdentity reports whether the server is a release of November 2025 or later, or 18.0.
func (t *Table) checksMergeIdentity() bool {
	firstMinorVersions := map[int]int{15: 15, 16: 11, 17: 7}
	return t.ServerVersion%10000 >= firstMinorVersions[t.ServerVersion/10000]
}

func (t *Table) buildMemberDefinition(member *Member) memberDefinition {
	definition := memberDefinition{member.ID, hashFacts(member.Definition), hashFacts(member.Link), member.IsCreatedEmpty}
	if member.Kind == kindOrdinary && !t.checksMergeIdentity() {
		definition.content = hashFacts(member.Definition, member.Version, member.IdentityVersion)
		definition.isCreatedEmpty = member.IsCreatedEmpty && member.Version == strconv.FormatUint(uint64(member.CreatorID), 10)
	}
	return definition
}
