package sample

import (
	"fmt"
	"testing"
)

func TestMain(*testing.M) {
	var c counter
	c.add("", 2)
	fmt.Println(c.count, getFirst("a", "b"), c.getTotal(true))
}
