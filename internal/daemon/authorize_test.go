package daemon

import (
	"errors"
	"log/slog"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/security/pki"
)

// recorder is both a connection and its handler.
type recorder struct {
	rpc.Conn
	isDelivered, isClosed bool
	cause                 error
}

func (r *recorder) HandleMessage(rpc.Conn, wire.Message) { r.isDelivered = true }
func (r *recorder) HandleClose(_ rpc.Conn, cause error)  { r.cause = cause }
func (r *recorder) Close()                               { r.isClosed = true }

func TestOnlyOneRoleMaySendEachPrivilegedMessage(t *testing.T) {
	for _, test := range []struct {
		message          wire.Message
		sender, receiver pki.Role
	}{
		{&wire.Publish{}, pki.RoleOrigin, pki.RoleLog},
		{&wire.RaftMessage{}, pki.RoleLog, pki.RoleLog},
		{&wire.Subscribe{}, pki.RoleCache, pki.RoleLog},
		{&wire.PlacementQuery{}, pki.RoleCache, pki.RoleLog},
		{&wire.GatewayHeartbeat{}, pki.RoleGateway, pki.RoleLog},
		{&wire.OriginRead{}, pki.RoleAdmission, pki.RoleOrigin},
		{&wire.Write{}, pki.RoleCache, pki.RoleOrigin},
		{&wire.Fetch{}, pki.RoleCache, pki.RoleAdmission},
		{&wire.TransferRequest{}, pki.RoleCache, pki.RoleCache},
	} {
		for _, sender := range pki.Roles {
			r := new(recorder)
			(&authorizingHandler{r, sender, test.receiver, slog.New(slog.DiscardHandler)}).HandleMessage(r, test.message)
			_, isWrite := test.message.(*wire.Write)
			isAllowed := sender == test.sender || isWrite && sender == pki.RoleGateway
			if r.isDelivered != isAllowed || r.isClosed == isAllowed || errors.Is(r.cause, errUnauthorized) == isAllowed {
				t.Errorf("%T from %s: %+v, expected delivery to be %v", test.message, sender, r, isAllowed)
			}
		}
	}
}
