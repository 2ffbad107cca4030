package sample

const factor = 2

type counter struct{ count int }

func (c *counter) add(_ string, step int) { c.count += step }

func (counter) getTotal(bool, ...int) (total int) {
	total = 3 * factor
	return
}

func getFirst[T any](values ...T) T { return values[0] }
