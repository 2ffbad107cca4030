package flow

import (
	"time"

	"example.com/lodestar/internal/clock"
)

const (
	// Each inputPeriod changes the rate by inputGain times the relative error of the mean delay.
	inputPeriod = 2 * TargetQueueDelay
	inputGain   = 0.1
	// After inputSearchDelay with an error below emptyQueueError, refusals only leave
	// the core idle, and each period multiplies the rate by inputSearchFactor.
	inputSearchDelay  = 2 * loadPeriod
	emptyQueueError   = -0.75
	inputSearchFactor = 1.5
	// maxInputError bounds what one stall takes from the rate.
	maxInputError = 2
	// minInputRate, in bytes per second, is about 100 pages. It bounds the time that the rate takes to rise again.
	minInputRate = 64 << 10
	// maxInputReduction bounds that time for a high rate. Beyond it, requests are shed as overdue.
	maxInputReduction = 4
)

// senderClass separates clients that send less when they are refused from those that
// do not. With common tokens, the latter would displace the former.
type senderClass uint8

const (
	sendersUnthrottled senderClass = iota
	sendersThrottled
	senderClassCount
)

// inputLimiter paces the client input that an overloaded process accepts, so that its mean
// queue delay is the allowed one. A threshold alone oscillates: accepting a request is cheap and its
// work comes later, so one pass over the sockets accepts the work of many.
type inputLimiter struct {
	// rate is in bytes per second. Without pacing it follows the accepted input, and unpacedRate follows it.
	rate, unpacedRate float64
	tokens            [senderClassCount]float64
	refilledAt        clock.Instant
	// queuedAt is the end of the last period that had a queue, or no pacing.
	queuedAt clock.Instant

	// The remaining fields describe the period since periodStart.
	periodStart       clock.Instant
	waitedByteSeconds float64
	waitedBytes       int
	hasRefused        bool
}

func (i *inputLimiter) recordDelay(queueDelay time.Duration, size int) {
	i.waitedByteSeconds += queueDelay.Seconds() * float64(size)
	i.waitedBytes += size
}

func (i *inputLimiter) takeTokens(now clock.Instant, class senderClass, size int, maxBurst time.Duration) bool {
	i.addTokens(i.rate*max(now.Sub(i.refilledAt), 0).Seconds(), i.rate*maxBurst.Seconds())
	i.refilledAt = max(i.refilledAt, now)
	if i.tokens[class] < 0 {
		i.hasRefused = true
		return false
	}
	i.tokens[class] -= float64(size)
	return true
}

// addTokens gives each class half of count, and what the other has no room for.
func (i *inputLimiter) addTokens(count, limit float64) {
	first, second := min(i.tokens[0], limit)+count/2, min(i.tokens[1], limit)+count/2
	i.tokens = [...]float64{min(first+max(second-limit, 0), limit), min(second+max(first-limit, 0), limit)}
}

func (i *inputLimiter) endPeriod(now clock.Instant, isPacing bool, acceptedBytes int64, allowedDelay time.Duration) {
	elapsed := now.Sub(i.periodStart)
	delayError := i.waitedByteSeconds/float64(max(i.waitedBytes, 1))/allowedDelay.Seconds() - 1
	if !isPacing || delayError > emptyQueueError {
		i.queuedAt = now
	}
	switch {
	case !isPacing:
		i.rate += (float64(acceptedBytes)/elapsed.Seconds() - i.rate) * elapsed.Seconds() / (elapsed + LatencyTarget).Seconds()
		i.unpacedRate = i.rate
	case i.hasRefused && now.Sub(i.queuedAt) > inputSearchDelay:
		i.rate *= inputSearchFactor
	case delayError > 0:
		i.rate *= 1 - inputGain*min(delayError, maxInputError)
	case i.hasRefused:
		// A stall lengthens the period. It must not also slow the rise.
		i.rate *= 1 - inputGain*delayError*float64(min(elapsed, loadPeriod))/float64(inputPeriod)
	}
	*i = inputLimiter{rate: max(i.rate, minInputRate, i.unpacedRate/maxInputReduction), unpacedRate: i.unpacedRate, tokens: i.tokens, refilledAt: i.refilledAt, queuedAt: i.queuedAt, periodStart: now}
}
