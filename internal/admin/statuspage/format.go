package statuspage

import (
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"
)

const noValue = "–"

func formatCount[Count int | int64 | uint64](count Count) string { return humanize.Comma(int64(count)) }

func formatRate(count uint64, duration time.Duration) string {
	if duration <= 0 {
		return noValue
	}
	return formatCount(int64(math.Ceil(float64(count) / duration.Seconds())))
}

func formatPercent(fraction float64) string { return fmt.Sprintf("%.0f%%", math.Floor(fraction*100)) }

func formatSeconds(seconds *float64) string {
	if seconds == nil {
		return noValue
	}
	return fmt.Sprintf("%.2f s", *seconds)
}

func formatDuration(seconds float64) string {
	return (time.Duration(math.Ceil(seconds)) * time.Second).String()
}
