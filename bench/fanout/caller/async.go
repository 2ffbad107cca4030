package main

import (
	"context"

	"example.com/lodestar/client"
)

func init() { startersByAPI["StartMGet"] = newAsyncStarter }

func newAsyncStarter(fleet *client.Client, pages [][]string) startPage {
	return func(index int, finish func(bool)) {
		fleet.StartMGet(context.Background(), pages[index], func(results []client.KeyResult) { finish(isAnswered(results)) })
	}
}
