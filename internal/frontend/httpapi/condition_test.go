package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"
)

func TestConditionalWrites(t *testing.T) {
	formatTag := func(version int, value string) string {
		return fmt.Sprintf(`"%d-%016x"`, version, xxh3.HashString(value))
	}
	put := func(header, body string, status int) exchange {
		return exchange{request: "PUT /v1/keys/k", header: header, body: body, expectedStatus: status}
	}
	remove := func(header string, status int) exchange {
		return exchange{request: "DELETE /v1/keys/k", header: header, expectedStatus: status}
	}
	startFixture(t).connect().run(
		put("If-Match: *", "x", 412), put("If-Match: "+formatTag(0, ""), "x", 412), remove("If-Match: *", 412),
		put("If-None-Match: *", "a", 200), put("If-None-Match: *", "x", 412),
		put("If-Match: "+formatTag(2, "a"), "x", 412), put("If-Match: "+formatTag(1, "b"), "x", 412), put("If-Match: W/"+formatTag(1, "a"), "x", 412),
		put(`If-Match: "foreign, tag"`+"\r\nIf-Match: "+formatTag(1, "a"), "b", 200),
		put("If-None-Match: W/"+formatTag(2, "b"), "x", 412), put("If-None-Match: "+formatTag(1, "a"), "c", 200),
		put("If-Match: "+strings.Trim(formatTag(3, "c"), `"`), "x", 400), put(`If-Match: "`, "x", 400), put("If-Match: ", "x", 400), put(`If-Match: "a", *`, "x", 400),
		put("If-Match: "+strings.Repeat(`"a",`, 17), "x", 400), put("If-Match: *\r\nIf-None-Match: *", "x", 400), remove("If-None-Match: *", 400),
		exchange{request: "GET /v1/keys/k", expectedStatus: 200, expectedBody: "c"},
		remove("If-Match: "+formatTag(2, "b"), 412), remove("If-Match: "+formatTag(3, "c"), 200),
		exchange{request: "GET /v1/keys/k", expectedStatus: 404},
	)
}
