// Command reference is the net/http server that the HTTP benchmark compares with.
// Its handler is empty, or sends the headers of a read and a constant value.
package main

import (
	"flag"
	"log"
	"net/http"
	"strings"
)

func main() {
	address := flag.String("address", "", "host:port to listen on")
	isConstant := flag.Bool("constant", false, "send a constant reply instead of an empty one")
	flag.Parse()
	handler := func(http.ResponseWriter, *http.Request) {}
	if *isConstant {
		value := []byte(strings.Repeat("v", 100))
		header := http.Header{
			"Etag": {`"1"`}, "Lodestar-Version": {"1"}, "Lodestar-State": {"fresh"}, "Lodestar-Source": {"local"},
			"Cache-Control": {"no-cache"}, "X-Content-Type-Options": {"nosniff"}, "Content-Type": {"application/octet-stream"},
		}
		handler = func(writer http.ResponseWriter, _ *http.Request) {
			for name, values := range header {
				writer.Header()[name] = values
			}
			_, _ = writer.Write(value)
		}
	}
	log.Fatal(http.ListenAndServe(*address, http.HandlerFunc(handler)))
}
