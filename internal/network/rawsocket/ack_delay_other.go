//go:build !linux

package rawsocket

func disableQuickAck(int) {}
