package storage

import "example.com/lodestar/internal/format/wire"

// These files tell a later run which processes have ended or are superseded.
const (
	endedStopFileName    = "ended-stop-v1"
	incarnationsFileName = "incarnations-v1"
)

type storedID uint64

// Code implements wire.Coder.
func (id *storedID) Code(c *wire.Codec) { wire.Int(c, id) }

type storedIncarnations []wire.Incarnation

// Code implements wire.Coder.
func (s *storedIncarnations) Code(c *wire.Codec) { wire.Slice(c, (*[]wire.Incarnation)(s), wire.Int) }

func (s *Log) writeValue(name string, value wire.Coder) error {
	return replaceFile(s.options.FS, s.options.Directory, name, appendFrame(nil, value))
}

// readValue returns false if the file is missing or damaged.
func (s *Log) readValue(name string, value wire.Coder) bool {
	data, err := readFrameFile(s.options.FS, s.options.FS.PathJoin(s.options.Directory, name))
	return err == nil && decodeFrame(data, value) == nil
}

// SaveEndedStop records that the witness of the stop stopID sends no further message, which stays true in every copy. It blocks.
func (s *Log) SaveEndedStop(stopID uint64) error {
	return s.writeValue(endedStopFileName, (*storedID)(&stopID))
}

// ReadEndedStop returns the last argument of SaveEndedStop, or 0. It blocks.
func (s *Log) ReadEndedStop() uint64 {
	var id storedID
	if !s.readValue(endedStopFileName, &id) {
		return 0
	}
	return uint64(id)
}

// SaveIncarnations runs done once incarnations is durable or the write has failed. Calls must not overlap.
func (s *Log) SaveIncarnations(incarnations []wire.Incarnation, done func(error)) {
	var err error
	s.env.Go(func() { err = s.writeValue(incarnationsFileName, (*storedIncarnations)(&incarnations)) }, func() { done(err) })
}

// ReadIncarnations returns what SaveIncarnations last saved, or nil, which is as safe as any other old disk. It blocks.
func (s *Log) ReadIncarnations() []wire.Incarnation {
	var incarnations storedIncarnations
	if !s.readValue(incarnationsFileName, &incarnations) {
		return nil
	}
	return incarnations
}
