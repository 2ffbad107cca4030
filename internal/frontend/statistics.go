package frontend

// Statistics describes one process to Redis tools.
type Statistics struct {
	// EntryCount counts the keys in its memory, also those that it knows to be absent, and EntryBytes is their memory.
	EntryCount, EntryBytes int64
	// HitCount counts the key reads whose source was local, and MissCount all others.
	HitCount, MissCount uint64
}
