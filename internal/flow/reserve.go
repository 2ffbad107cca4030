package flow

// ExceedsReserve reports whether one of userCount users of limit, which holds usedCount of
// totalCount, has taken from the others' reserves. Half of limit is shared, and the other
// half is divided equally, so users that never release anything cannot starve the rest (I9).
func ExceedsReserve(usedCount, totalCount, limit, userCount int) bool {
	return userCount > 1 && totalCount > limit/2 && usedCount > limit/(2*userCount)
}
