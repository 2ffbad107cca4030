package changelog

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/verify/testsize"
)

// limitedDisk is a file system on which testDirectory holds at most *capacityBytes.
type limitedDisk struct {
	vfs.FS
	capacityBytes *int64
}

func (d limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	names, err := d.List(testDirectory)
	availableBytes := *d.capacityBytes
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(testDirectory, name)); err == nil {
			availableBytes -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(availableBytes, 0))}, err
}

func (d limitedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return limitedFile{file, d}, err
}

func (d limitedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return limitedFile{file, d}, err
}

type limitedFile struct {
	vfs.File
	disk limitedDisk
}

func (f limitedFile) Write(data []byte) (int, error) {
	if usage, _ := f.disk.GetDiskUsage(""); usage.AvailBytes < uint64(len(data)) {
		count, _ := f.File.Write(data[:usage.AvailBytes])
		return count, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (f limitedFile) Preallocate(_, length int64) error {
	info, err := f.Stat()
	if err == nil && info.Size() < length {
		_, err = f.Write(make([]byte, length))
	}
	return err
}

// startClusterOnLimitedDisks returns the number of failed writes too. Its disks lose nothing in a restart.
func startClusterOnLimitedDisks(t *testing.T, capacityBytes *int64) (c *testCluster, failureCount *int) {
	disks, failureCount := map[int]vfs.FS{}, new(int)
	return startCluster(t, func(options *Options) {
		if disks[options.ReplicaIndex] == nil {
			disks[options.ReplicaIndex] = vfs.NewMem()
			_, err := vfs.Clone(options.FS, disks[options.ReplicaIndex], testDirectory, testDirectory)
			requireNoError(t, err)
		}
		options.FS = limitedDisk{disks[options.ReplicaIndex], capacityBytes}
		options.OnFailure = func(error) { *failureCount++ }
	}), failureCount
}

func TestLogTrimsBeforeDiskFills(t *testing.T) {
	c, failureCount := startClusterOnLimitedDisks(t, new(int64(16<<20)))
	c.origin.startLoad(500)
	c.Run(5 * time.Second)
	if replica := c.servers[0]; *failureCount > 0 || replica.storage.Base.Head == 0 || replica.storage.RetainedBytes < 4<<20 {
		t.Fatalf("failureCount = %d, trim point = %d and RetainedBytes = %d; expected no failure, a trim and at least 4 MiB",
			*failureCount, replica.storage.Base.Head, replica.storage.RetainedBytes)
	}
}

func TestReplicasRestartOnFullDisks(t *testing.T) {
	testsize.SkipIfShort(t)
	capacityBytes := int64(1 << 30)
	c, failureCount := startClusterOnLimitedDisks(t, &capacityBytes)
	stopLoad := c.origin.startLoad(500)
	c.Run(3 * time.Second)
	stopLoad()
	c.publishRecords(1)
	// Another program takes all the free space.
	usage, err := c.servers[0].options.FS.GetDiskUsage(testDirectory)
	requireNoError(t, err)
	capacityBytes -= int64(usage.AvailBytes)
	c.origin.writeRecords(100)
	c.waitUntil("all replicas have failed", 5*time.Second, func() bool { return *failureCount == len(c.servers) })
	for rank, server := range c.servers {
		server.process.Kill()
		c.startReplica(rank)
	}
	c.waitUntilReady()
	c.publishRecords(100)
}
