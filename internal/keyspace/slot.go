package keyspace

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// SlotCount is the number of Redis Cluster hash slots.
const SlotCount = 16384

// Slot is a Redis Cluster hash slot.
type Slot uint16

// Partition is a contiguous range of slots.
type Partition uint16

// PartitionCount is the number of partitions in a fleet: a power of two from 1
// to SlotCount. It is fixed when the log is created.
type PartitionCount int

// Validate returns an error unless c is a valid partition count.
func (c PartitionCount) Validate() error {
	if c < 1 || c > SlotCount || bits.OnesCount(uint(c)) != 1 {
		return fmt.Errorf("partition count is %d, expected a power of two from 1 to %d", c, SlotCount)
	}
	return nil
}

// GetPartition returns the partition that contains slot.
func (c PartitionCount) GetPartition(slot Slot) Partition {
	return Partition(uint(slot) * uint(c) / SlotCount)
}

// LocateKey returns the partition that contains key.
func (c PartitionCount) LocateKey(key []byte) Partition { return c.GetPartition(GetSlot(key)) }

// GetSlotRange returns the first and last slot of partition, both inclusive.
func (c PartitionCount) GetSlotRange(partition Partition) (first, last Slot) {
	width := SlotCount / int(c)
	return Slot(int(partition) * width), Slot((int(partition)+1)*width - 1)
}

// GetSlot returns the slot of key. If key contains a non-empty {hash tag},
// only the first tag is hashed.
func GetSlot(key []byte) Slot {
	start, end := 0, len(key)
	if tagStart := bytes.IndexByte(key, '{') + 1; tagStart > 0 {
		if length := bytes.IndexByte(key[tagStart:], '}'); length > 0 {
			start, end = tagStart, tagStart+length
		}
	}
	return Slot(computeCRC16(key, start, end) % SlotCount)
}

// computeCRC16 returns the CRC-16/XMODEM of text[start:end], eight bytes at a time.
func computeCRC16(text []byte, start, end int) uint16 {
	// Leading zeros do not change this CRC, so the first block is padded with them.
	headEnd := start + (end-start)%8
	var block uint64
	if headEnd >= 8 {
		block = binary.BigEndian.Uint64(text[headEnd-8:]) & (1<<(8*(headEnd-start)&63) - 1)
	} else {
		for _, octet := range text[start:headEnd] {
			block = block<<8 | uint64(octet)
		}
	}
	for offset := headEnd; ; offset += 8 {
		t := &crc16Tables
		checksum := t[0][byte(block)] ^ t[1][byte(block>>8)] ^ t[2][byte(block>>16)] ^ t[3][byte(block>>24)] ^
			t[4][byte(block>>32)] ^ t[5][byte(block>>40)] ^ t[6][byte(block>>48)] ^ t[7][byte(block>>56)]
		if offset == end {
			return checksum
		}
		block = binary.BigEndian.Uint64(text[offset:]) ^ uint64(checksum)<<48
	}
}

// crc16Tables[n][b] is the CRC (polynomial 0x1021) of byte b followed by n zero bytes.
var crc16Tables = func() (tables [8][256]uint16) {
	for octet := range 256 {
		remainder := uint16(octet) << 8
		for zeroCount := range tables {
			for range 8 {
				remainder = remainder<<1 ^ 0x1021*(remainder>>15)
			}
			tables[zeroCount][octet] = remainder
		}
	}
	return tables
}()
