package statuspage

import (
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"
)

const noValue = "–"

func formatCount[Count int | int64 | uint64](count Count) string { return humanize.Comma(int64(count)) }

// formatShare rounds down, so that only a share without any exception reads 100%.
func formatShare(part, total int64) string {
	switch {
	case total <= 0:
		return noValue
	case part == total:
		return "100%"
	default:
		return fmt.Sprintf("%.2f%%", float64(part*10_000/total)/100)
	}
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
