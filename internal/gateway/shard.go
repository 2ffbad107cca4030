package gateway

import (
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rpc"
)

// ShardAddresses locates the servers of one shard.
type ShardAddresses struct {
	Origins []rpc.Address
	Logs    []rpc.Address
}

// shard holds the links to one shard's servers. Its methods run in turns of the rpc.Env.
type shard struct {
	log    *logClient
	writer *writer
}

func (s *shard) hasHead() bool { return s.log.logID != 0 }

func (s *shard) startWrite(request *frontend.Request) {
	if s.hasHead() {
		s.writer.startWrite(request)
	} else {
		s.writer.outcomes.refuse(request, frontend.RefusalStarting, reasonStarting)
	}
}
