package placement

import (
	"math"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/format/wire"
)

// These precede an element of Map.AddedNodes or Map.SilentNodes in the place of an address.
const (
	addedNodePrefix  = "+"
	silentNodePrefix = "-"
)

// shortLeaseExpiryAddress identifies the element whose Epoch is Map.ShortLeaseExpiredEpoch. A leader
// of an earlier release may drop it, which only makes a restarted node wait.
const shortLeaseExpiryAddress = "="

// codeTrailer stores LongestLease and the lists of names among the former holders, as elements without a name. Earlier
// releases reject a further field, but pass such elements on, because they never reach their epochs.
func (m *Map) codeTrailer(c *wire.Codec) {
	var elements []FormerHolder
	if !c.IsDecoding() {
		elements = m.listTrailerElements()
	}
	if wire.TrailingSlice(c, &elements, codeFormerHolder); !c.IsDecoding() {
		return
	}
	m.clearTrailer()
	for _, element := range elements {
		switch name, isAddedNode := strings.CutPrefix(element.RPCAddr, addedNodePrefix); {
		case element.Name == "" && element.RPCAddr == "":
			m.LongestLease = time.Duration(element.Epoch)
		case element.Name == "" && element.RPCAddr == shortLeaseExpiryAddress:
			m.ShortLeaseExpiredEpoch = element.Epoch
		case element.Name == "" && isAddedNode:
			m.AddedNodes = append(m.AddedNodes, name)
		case element.Name == "" && strings.HasPrefix(element.RPCAddr, silentNodePrefix):
			m.SilentNodes = append(m.SilentNodes, element.RPCAddr[len(silentNodePrefix):])
		default:
			m.FormerHolders = append(m.FormerHolders, element)
		}
	}
}

func (m *Map) listTrailerElements() []FormerHolder {
	elements := slices.Clone(m.FormerHolders)
	if m.LongestLease != 0 {
		elements = append(elements, FormerHolder{Epoch: uint64(m.LongestLease)})
	}
	if m.ShortLeaseExpiredEpoch != 0 {
		elements = append(elements, FormerHolder{RPCAddr: shortLeaseExpiryAddress, Epoch: m.ShortLeaseExpiredEpoch})
	}
	for _, name := range m.AddedNodes {
		elements = append(elements, FormerHolder{RPCAddr: addedNodePrefix + name, Epoch: math.MaxUint64})
	}
	for _, name := range m.SilentNodes {
		elements = append(elements, FormerHolder{RPCAddr: silentNodePrefix + name, Epoch: math.MaxUint64})
	}
	return elements
}

// OmitTrailer returns a copy with only the fields by which a client routes.
func (m *Map) OmitTrailer() *Map {
	routes := *m
	routes.clearTrailer()
	return &routes
}

func (m *Map) clearTrailer() {
	m.FormerHolders, m.ShortLeaseExpiredEpoch, m.LongestLease, m.AddedNodes, m.SilentNodes = nil, 0, 0, nil, nil
}
