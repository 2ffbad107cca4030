//go:build race

package postgres

const isRaceDetectorEnabled = true
