package reads

import (
	"context"
	"os"
	"path/filepath"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
)

// startRoofline returns a contender that only reads requests of the size of traffic's, and writes a constant reply. It gets no writes.
func (b *testbed) startRoofline(ctx context.Context, traffic load.Options) (harness.Contender, error) {
	traffic.Trace, traffic.WriteRate = load.NewConstantTrace(b.config.GetDataset()), 0
	executable, err := b.env.BuildProgram(ctx, "example.com/lodestar/bench/reads/roofline")
	if err != nil {
		return harness.Contender{}, err
	}
	replyPath := filepath.Join(filepath.Dir(executable), "reply")
	if err := os.WriteFile(replyPath, load.BuildConstantReply(traffic), 0o600); err != nil {
		return harness.Contender{}, err
	}
	server, err := b.env.StartServer(ctx, "roofline", b.serverCores, func(_, port string) []string {
		return []string{executable, "--address", "127.0.0.1:" + port, "--reply", replyPath}
	})
	if err != nil {
		return harness.Contender{}, err
	}
	return b.newThroughputContender("System calls only", &target{Server: server, keepsRunning: true}, traffic), nil
}
