package history

// CountSecond returns the counts of the operations that were scheduled in the
// second that starts this many seconds after Filter.From.
func (s Score) CountSecond(second int) (sum Counts) {
	for step := second * stepsPerSecond; step < min((second+1)*stepsPerSecond, len(s.steps)); step++ {
		sum = sum.Add(s.steps[step])
	}
	return sum
}
