package compatibility

import "testing"

func TestCredentials(t *testing.T) {
	t.Parallel()
	f := startFleet(t, true)
	withCredential := func(username, password string) endpoint {
		target := f.writer
		target.Username, target.Password = username, password
		return target
	}
	// Each client words a failed handshake in its own way.
	rejectionTexts := []string{"NOAUTH", "WRONGPASS", "Authentication required", "invalid username-password pair", "AuthenticationError"}
	startDriver(t, variant{client: "go-redis", Protocol: 3, Profile: profileDocumented}, f.writer).expectReply(t, "OK", "set", "key", "value")
	for _, v := range listVariants(allClients, profileDocumented) {
		t.Run(v.String(), func(t *testing.T) {
			t.Parallel()
			for name, target := range map[string]endpoint{"none": withCredential("", ""), "wrong": withCredential("writer", readerPassword)} {
				t.Run(name, func(t *testing.T) { startDriver(t, v, target).expectError(t, rejectionTexts, "get", "key") })
			}
			// A password without a user name is a token.
			reader := startDriver(t, v, withCredential("", readerPassword))
			reader.expectError(t, []string{"its credential is read-only"}, "set", "key", "other")
			reader.expectReply(t, "value", "get", "key")
		})
	}
}
