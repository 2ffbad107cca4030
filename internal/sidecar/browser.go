package sidecar

import (
	"fmt"
	"net/http"
	"net/url"

	"example.com/lodestar/internal/config"
)

// rejectBrowsers keeps a web page from using a loopback port. A page's own requests have Origin or
// Sec-Fetch-Site. After DNS rebinding they may have neither, but their Host is then not a loopback address.
func rejectBrowsers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch site := request.Header.Get("Sec-Fetch-Site"); {
		case request.Host != "" && !config.IsLoopback((&url.URL{Host: request.Host}).Hostname()):
			http.Error(writer, fmt.Sprintf("Host is %.64q, expected localhost or a loopback address", request.Host), http.StatusForbidden)
		case request.Header["Origin"] != nil || site != "" && site != "none":
			http.Error(writer, "the request has the Origin or Sec-Fetch-Site of a web page, which may not use a sidecar", http.StatusForbidden)
		default:
			next.ServeHTTP(writer, request)
		}
	})
}
