// Command shop serves a listing, a product page and a checkout from a Lodestar fleet. It has no database connection.
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"html/template"
	"log"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"example.com/lodestar/client"
)

//go:embed pages.html
var pagesText string

// html/template escapes each value for its context. In a path segment, it would keep "/", "?" and "#".
var pages = template.Must(template.New("").Funcs(template.FuncMap{"escapeSegment": url.PathEscape}).Parse(pagesText))

func main() {
	fleetAddress := flag.String("fleet", "127.0.0.1:7400", "RESP address of a gateway or cache node")
	listenAddress := flag.String("listen", "127.0.0.1:8080", "HTTP address of the shop")
	flag.Parse()
	fleet, err := client.New(context.Background(), client.Options{Addrs: []string{*fleetAddress}})
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", *listenAddress)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("Shop: http://%s\n", listener.Addr())
	server := http.Server{Handler: newHandler(fleet), ReadTimeout: 10 * time.Second}
	log.Fatal(server.Serve(listener))
}

func newHandler(fleet *client.Client) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", http.RedirectHandler("/categories/1", http.StatusFound))
	mux.HandleFunc("GET /categories/{id}", func(response http.ResponseWriter, request *http.Request) {
		// The key has the parsed number, because Lodestar rejects another spelling, such as 042.
		categoryID, err := strconv.ParseInt(request.PathValue("id"), 10, 32)
		if err != nil {
			writeError(response, errNotFound)
			return
		}
		products, err := readList[product](request.Context(), fleet, fmt.Sprintf("category:{%d}", categoryID))
		writeResult(response, "listing", products, err)
	})
	mux.HandleFunc("GET /products/{slug}", func(response http.ResponseWriter, request *http.Request) {
		page, err := readProductPage(request.Context(), fleet, request.PathValue("slug"))
		writeResult(response, "product", page, err)
	})
	mux.HandleFunc("POST /products/{slug}/checkout", func(response http.ResponseWriter, request *http.Request) {
		variantID, err := strconv.ParseInt(request.PostFormValue("variant"), 10, 64)
		if err != nil {
			writeError(response, errNotFound)
			return
		}
		err = checkOut(request.Context(), fleet, request.PathValue("slug"), variantID, request.PostFormValue("price"))
		writeResult(response, "message", "One unit is reserved for you.", err)
	})
	return http.NewCrossOriginProtection().Handler(mux)
}

func writeResult(response http.ResponseWriter, templateName string, data any, err error) {
	if err != nil {
		writeError(response, err)
		return
	}
	writePage(response, http.StatusOK, templateName, data)
}

func writeError(response http.ResponseWriter, err error) {
	status, message := http.StatusServiceUnavailable, "The shop cannot answer now, and has reserved nothing. Please try again."
	_, isUnknown := errors.AsType[*client.UnknownWriteError](err)
	switch {
	case isUnknown: // This case is first, because the error also matches its cause.
		status, message = http.StatusGatewayTimeout, "We do not know whether your unit was reserved. Buying again may reserve a second one."
	case errors.Is(err, errNotFound):
		status, message = http.StatusNotFound, "There is no such page."
	case errors.Is(err, errSoldOut):
		status, message = http.StatusConflict, "This variant is sold out. Nothing was reserved."
	case errors.Is(err, errPriceChanged):
		status, message = http.StatusConflict, "The price has changed. Nothing was reserved."
	}
	if status >= http.StatusInternalServerError {
		log.Print(err)
	}
	writePage(response, status, "message", message)
}

func writePage(response http.ResponseWriter, status int, templateName string, data any) {
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.Header().Set("Cache-Control", "no-store") // A browser's copy would outlive the 2 s bound.
	response.WriteHeader(status)
	if err := pages.ExecuteTemplate(response, templateName, data); err != nil {
		log.Print(err)
	}
}
