package flow

import (
	"os"
	"strings"
)

func Exp(name string) bool { return strings.Contains(os.Getenv("EXP"), name) }
