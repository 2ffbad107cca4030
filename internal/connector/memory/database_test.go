package memory

import (
	"errors"
	"testing"
)

func TestRowLockEndsWithItsSession(t *testing.T) {
	d, owner := NewDatabase("price"), new(session)
	d.sessions = append(d.sessions, owner)
	d.lockRow(owner, "price:{1}")
	if err := d.Begin().Set("price:{1}", []byte("1")); !errors.Is(err, ErrLocked) {
		t.Fatalf("error of Set = %v during the session, expected ErrLocked", err)
	}
	d.Disconnect()
	if err := d.Begin().Set("price:{1}", []byte("1")); err != nil {
		t.Errorf("error of Set = %v after the session, expected none", err)
	}
}
