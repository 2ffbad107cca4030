package localcluster

// MoveRPCAddresses gives stopped cache nodes new addresses within the fleet. Their
// client addresses stay, as behind DNS names. The fleet's stored settings do not change.
func (f *Fleet) MoveRPCAddresses(nodes []*Process) error {
	for _, node := range nodes {
		address, err := f.ports.allocateAddress()
		if err != nil {
			return err
		}
		node.RPCAddr = address
		node.Argv = f.buildArgv(node)
	}
	return nil
}
