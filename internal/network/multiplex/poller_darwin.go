package multiplex

func newSystemPoller() (poller, error) { return newChannelPoller(), nil }
