// Command checkout is an example HTTP service that sells tickets through Puckett. It has no
// authentication: a real service takes the wallet from the rider's login.
//
//	puckett import examples/checkout/data.csv
//	go run ./examples/checkout
//	curl -X PUT localhost:8080/carts/a -d '{"wallet":"alice","train":12,"row":0,"seats":2}'
//	curl -X PUT localhost:8080/carts/a/orders/1
//	curl localhost:8080/orders/1
//	curl localhost:8080/seats/12/0
//	curl -X DELETE localhost:8080/orders/1
//
// The first PUT holds the seats, and the second pays. PUT /carts/a/extension restarts the timeout once, GET /carts/a
// tells whether the hold is active, DELETE /carts/a releases the seats, and PUT /orders/2 with the same body buys without a hold.
//
// With "from":0,"to":4 in place of "row", the store chooses adjacent seats between those stops, and the answer names them.
// http://localhost:8080/ shows a live seat map of train 12, on which a rider can hold and buy such seats.
package main

import (
	"flag"
	"log"
	"net/http"
	"os"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/rail"
)

func main() {
	clusterPath := flag.String("cluster", os.Getenv("PUCKETT_CLUSTER"), "cluster file")
	address := flag.String("listen", "127.0.0.1:8080", "address of the HTTP listener")
	holdTimeout := flag.Duration("hold-timeout", defaultHoldTimeout, "time for which a cart holds its seats")
	flag.Parse()
	log.Fatal(serveCheckout(*clusterPath, *address, *holdTimeout))
}

func serveCheckout(clusterPath, address string, holdTimeout time.Duration) error {
	store, err := client.Open(clusterPath, client.Config{Timeout: 5 * time.Second})
	if err != nil {
		return err
	}
	defer store.Close()
	server := &http.Server{Addr: address, Handler: newHandler(rail.Service{Client: store}, holdTimeout), ReadTimeout: 10 * time.Second}
	log.Printf("listening on http://%s", address)
	return server.ListenAndServe()
}
