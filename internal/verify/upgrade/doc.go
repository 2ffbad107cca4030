// Package upgrade tests a rolling upgrade under load, from a release to this source tree:
//
//	go test -tags upgrade ./internal/verify/upgrade -released-source CHECKOUT_OF_THE_RELEASE
package upgrade
