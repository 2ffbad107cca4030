package operate

import (
	"context"
	"fmt"
	"slices"

	"example.com/lodestar/internal/status"
)

// WaitUntilTrusted returns once every process trusts the named certificate authority.
func (o *Operator) WaitUntilTrusted(ctx context.Context, authorityName string) error {
	return o.waitForAuthorities(ctx, "does not trust the new CA", func(a *status.Authorities) bool { return slices.Contains(a.Trusted, authorityName) })
}

// WaitUntilRenewed returns once no process depends on an authority other than the named one.
func (o *Operator) WaitUntilRenewed(ctx context.Context, authorityName string) error {
	return o.waitForAuthorities(ctx, "still uses a certificate of an old CA", func(a *status.Authorities) bool {
		return slices.Equal(a.InUse, []string{authorityName})
	})
}

func (o *Operator) waitForAuthorities(ctx context.Context, problem string, isDone func(*status.Authorities) bool) error {
	return o.waitWithText(ctx, func() (string, error) {
		processes := status.Collect(ctx, o.Client).ListAllProcesses()
		behind := slices.DeleteFunc(slices.Clone(processes), func(p status.Process) bool { return p.Authorities != nil && isDone(p.Authorities) })
		if len(behind) == 0 {
			return "", nil
		}
		example := behind[0].Name + " " + problem
		if behind[0].State == status.StateUnreachable {
			example = describeState(&behind[0])
		}
		return fmt.Sprintf("%d of %d processes are not ready for this step; %s", len(behind), len(processes), example), nil
	})
}
