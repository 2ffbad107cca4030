// Package fleet tests the lodestar executable as its users run it: each test starts real processes on loopback.
package fleet
