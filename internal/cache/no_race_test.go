//go:build !race

package cache

const isRaceEnabled = false
