package storage

import (
	"errors"
	"os"

	"example.com/lodestar/internal/format/wire"
)

// StopRecordFileName names the file of a StopRecord.
const StopRecordFileName = "stop-record-v1"

// StopRecord is what a replica had promised when it stopped, with another one as the witness of that stop.
// A copy of it is as valid as the original: only the witness knows whether a run has followed (I8).
type StopRecord struct {
	// ID was drawn by the witness, for this stop alone.
	ID              uint64
	WitnessRank     int
	WitnessHostPort string
	Identity
	Term     uint64
	Position LogPosition
	// WitnessLockID identifies the witness's lock on its directory, and WitnessAddressLockID that on its address. Release 5d96ac2b wrote neither.
	WitnessLockID, WitnessAddressLockID uint64
}

// Code implements wire.Coder.
func (r *StopRecord) Code(c *wire.Codec) {
	wire.Int(c, &r.ID)
	wire.Int(c, &r.WitnessRank)
	wire.String(c, &r.WitnessHostPort)
	wire.Int(c, &r.LogID)
	wire.Int(c, &r.PartitionCount)
	wire.Int(c, &r.MemberID)
	wire.Int(c, &r.Term)
	wire.Int(c, &r.Position.Term)
	wire.Int(c, &r.Position.Index)
	if !c.IsDecoding() || c.HasUnreadBytes() {
		wire.Int(c, &r.WitnessLockID)
		wire.Int(c, &r.WitnessAddressLockID)
	}
}

// GetStopRecordPath returns the path of the file of a StopRecord.
func (s *Log) GetStopRecordPath() string {
	return s.options.FS.PathJoin(s.options.Directory, StopRecordFileName)
}

// ReadStopRecord returns nil unless the directory has an intact record of this member. It blocks.
func (s *Log) ReadStopRecord() (*StopRecord, error) {
	data, err := readFrameFile(s.options.FS, s.GetStopRecordPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if record := new(StopRecord); err == nil && decodeFrame(data, record) == nil && record.Identity == s.Identity {
		return record, nil
	}
	return nil, err
}

// SaveStopRecord writes record after every queued write, and then calls done in a turn.
func (s *Log) SaveStopRecord(record *StopRecord, done func(error)) {
	frame := appendFrame(nil, record)
	s.Writer.RunWhenDurable(func() {
		var err error
		s.env.Go(func() { err = replaceFile(s.options.FS, s.options.Directory, StopRecordFileName, frame) }, func() { done(err) })
	})
	s.Writer.StartBatch()
}

// RemoveStopRecord need not succeed, since a record that is used up verifies no run.
func (s *Log) RemoveStopRecord() {
	s.env.Go(func() { _ = s.options.FS.Remove(s.GetStopRecordPath()) }, func() {})
}
