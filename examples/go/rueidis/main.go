// Command rueidis writes a price with rueidis, and reads that write.
package main

import (
	"context"
	"fmt"
	"log"
	"strconv"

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
	client, err := connect.NewRueidis(settings)
	if err != nil {
		return err
	}
	defer client.Close()

	version, err := client.Do(ctx, client.B().Arbitrary("LS.SET").Keys("price:{42}").Args("19.99").Build()).AsInt64()
	if err != nil {
		return err
	}
	read := client.B().Arbitrary("LS.GET").Keys("price:{42}").Args("MINVERSION", strconv.FormatInt(version, 10)).ReadOnly()
	reply, err := client.Do(ctx, read).ToAny()
	if err != nil {
		return err
	}
	fields := reply.([]any)
	fmt.Printf("price %s is %s at version %d\n", fields[0], fields[2], fields[1])
	return nil
}
