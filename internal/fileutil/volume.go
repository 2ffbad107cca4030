package fileutil

// RecoveryDirectory is the one entry of a new ext4 volume. A directory that has no other counts as empty.
const RecoveryDirectory = "lost+found"
