package rpc

func (l *Loop) CountWaitingTurns() int64 { return l.waitingCount.Load() }
