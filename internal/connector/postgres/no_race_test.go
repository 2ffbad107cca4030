//go:build !race

package postgres

const isRaceDetectorEnabled = false
