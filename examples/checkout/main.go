// Command checkout is an example HTTP service that sells tickets through Puckett. It has no
// authentication: a real service takes the wallet from the rider's login.
//
//	puckett import examples/checkout/data.csv
//	go run ./examples/checkout
//	curl -X PUT localhost:8080/orders/1 -d '{"wallet":"alice","train":12,"row":0,"seats":2}'
//	curl localhost:8080/orders/1
//	curl localhost:8080/seats/12/0
//	curl -X DELETE localhost:8080/orders/1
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
	flag.Parse()
	log.Fatal(serveCheckout(*clusterPath, *address))
}

func serveCheckout(clusterPath, address string) error {
	store, err := client.Open(clusterPath, client.Config{Timeout: 5 * time.Second})
	if err != nil {
		return err
	}
	defer store.Close()
	server := &http.Server{Addr: address, Handler: newHandler(rail.Service{Client: store}), ReadTimeout: 10 * time.Second}
	log.Printf("listening on http://%s", address)
	return server.ListenAndServe()
}
