package operate

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/admin/progress"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/testsize"
)

// startMockOrigins returns an operator of three origin replicas.
func startMockOrigins(t *testing.T, getStatus func(index int) status.Process, handle func(index int, writer http.ResponseWriter)) *Operator {
	t.Helper()
	operator := &Operator{Progress: progress.NewReporter(io.Discard), Client: &status.Client{HTTP: mockClient}}
	for index := range 3 {
		name := fmt.Sprint("origin-", index)
		address := startMockProcess(t, func() status.Process {
			process := getStatus(index)
			process.Name = name
			return process
		}, func(writer http.ResponseWriter, _ *http.Request) { handle(index, writer) })
		operator.Client.Seeds = append(operator.Client.Seeds, status.Member{Name: name, Role: pki.RoleOrigin, HTTPAddr: address})
	}
	return operator
}

func newOriginStatus(readinessError error, section status.Origin) status.Process {
	process := status.NewProcess(pki.RoleOrigin, readinessError, false)
	process.Origin = &section
	return process
}

func TestCommandFollowsAHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var activeIndex, savedIndex atomic.Int32
		operator := startMockOrigins(t, func(index int) status.Process {
			return newOriginStatus(nil, status.Origin{IsStandby: index != int(activeIndex.Load()), Budget: 7, TargetBudget: 7})
		}, func(index int, writer http.ResponseWriter) {
			if activeIndex.Store(2); index != 2 {
				http.Error(writer, origin.ErrStandby.Error(), http.StatusConflict)
				return
			}
			savedIndex.Store(int32(index))
			status.WriteJSON(writer, struct{}{})
		})
		if origins, err := operator.SetBudget(t.Context(), 7); err != nil || len(origins) != 1 || savedIndex.Load() != 2 {
			t.Errorf("SetBudget = %v, %v at replica %d, expected one shard's budget at replica 2", origins, err, savedIndex.Load())
		}
	})
}

func TestSupersededReplicaIsNotTakenForTheActiveOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		operator := startMockOrigins(t, func(index int) status.Process {
			return newOriginStatus(errors.New("no database"), status.Origin{IsStandby: index == 2, Epoch: uint64(index + 1)})
		}, nil)
		if active, err := operator.findActiveOrigin(t.Context(), 0); err != nil || active.Name != "origin-1" {
			t.Errorf("active replica = %q, %v, expected origin-1", active.Name, err)
		}
		fleet := status.Collect(t.Context(), operator.Client)
		causes := strings.Join(status.BuildHeadline(fleet, status.CountTraffic(fleet, fleet)).Causes, " ")
		if expected := "No origin replica is ready to take over from origin-1."; !strings.Contains(causes, expected) {
			t.Errorf("causes = %q, expected %q", causes, expected)
		}
	})
}

func TestPromotionNamesItsObstacle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		operator := startMockOrigins(t, func(int) status.Process {
			return newOriginStatus(errors.New("it is copying"), status.Origin{IsStandby: true})
		}, nil)
		for name, expected := range map[string]string{"origin-1": "nothing was changed, because origin-1 is not ready: it is copying", "log-0": `no origin replica named "log-0"`} {
			if err := operator.PromoteOrigin(t.Context(), name); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error = %v, expected %q", err, expected)
			}
		}
	})
}

func TestExportFollowsOnlyAFewLateHandovers(t *testing.T) {
	testsize.SkipIfShort(t)
	for handoverCount, expected := range map[int32]string{minOriginAttempts - 1: "<nil>", minOriginAttempts: origin.ErrStandby.Error()} {
		t.Run(fmt.Sprint(handoverCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var requestCount atomic.Int32
				operator := startMockOrigins(t, func(index int) status.Process {
					return newOriginStatus(nil, status.Origin{IsStandby: index != int(requestCount.Load())%3})
				}, func(index int, writer http.ResponseWriter) {
					if index == 0 {
						time.Sleep(failoverTimeout)
					}
					if requestCount.Add(1) <= handoverCount {
						http.Error(writer, origin.ErrStandby.Error(), http.StatusServiceUnavailable)
					}
				})
				if name, err := operator.ExportOrigin(t.Context(), host.ExportOptions{}); name != "origin-2" || !strings.HasSuffix(fmt.Sprint(err), expected) {
					t.Errorf("ExportOrigin = %q, %v, expected origin-2, %s", name, err, expected)
				}
			})
		})
	}
}
