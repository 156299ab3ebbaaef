// Command example reports one closure with the Go client. It takes its network from ENTENTE_URL and ENTENTE_TOKEN.
package main

import (
	"context"
	"log"
	"os"
	"strings"

	"example.org/entente/client"
)

func main() {
	if err := report(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func report(ctx context.Context) error {
	c, err := client.New(client.Config{URLs: strings.Split(os.Getenv("ENTENTE_URL"), ","), Token: os.Getenv("ENTENTE_TOKEN")})
	if err != nil {
		return err
	}
	device, err := client.NewDevice(c, client.DeviceConfig{})
	if err != nil {
		return err
	}
	if err := device.Sync(ctx); err != nil { // a time token, which bounds the report's age
		return err
	}
	if err := device.Observe(client.Observation{Thing: "bridge/1207", Attribute: "status", Value: client.Text("closed")}); err != nil {
		return err
	}
	return device.Flush(ctx, nil)
}
