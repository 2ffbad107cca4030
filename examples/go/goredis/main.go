// Command goredis writes a price with go-redis, and reads that write.
package main

import (
	"context"
	"fmt"
	"log"

	"example.com/lodestar/examples/go/connect"
)

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	settings, err := connect.ReadSettings()
	if err != nil {
		return err
	}
	client := connect.NewGoRedis(settings)
	defer client.Close()

	version, err := client.Do(ctx, "LS.SET", "price:{42}", "19.99").Int64()
	if err != nil {
		return err
	}
	reply, err := client.Do(ctx, "LS.GET", "price:{42}", "MINVERSION", version).Slice()
	if err != nil {
		return err
	}
	fmt.Printf("price %s is %s at version %d\n", reply[0], reply[2], reply[1])
	return nil
}
