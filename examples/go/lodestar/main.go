// Command lodestar writes a price with Lodestar's own client, and reads that write.
package main

import (
	"context"
	"fmt"
	"log"

	"example.com/lodestar/client"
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
	fleet, err := client.New(ctx, client.Options{
		Addrs: settings.Addresses, Username: settings.Username, Password: settings.Password, TLSConfig: settings.TLS,
	})
	if err != nil {
		return err
	}
	defer fleet.Close()

	written, err := fleet.Set(ctx, "price:{42}", []byte("19.99"))
	if err != nil {
		return err
	}
	price, err := fleet.Get(ctx, "price:{42}", client.MinVersion(written.Version))
	if err != nil {
		return err
	}
	fmt.Printf("price %s is fresh at version %d\n", price.Value, price.Version)
	return nil
}
