package multiplex

import "errors"

func newSystemPoller() (poller, error) { return newChannelPoller(), nil }

func newPacedPoller(Pacer) (poller, error) { return nil, errors.ErrUnsupported }
