package main

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/puckettest"
	"github.com/puckett-rail/puckett/rail"
)

func startCheckout(t *testing.T) (*puckettest.Cluster, http.Handler) {
	t.Parallel()
	cluster := puckettest.Start(t, 2)
	cluster.Import("data.csv")
	return cluster, newHandler(rail.Service{Client: cluster.Client}, defaultHoldTimeout)
}

type step struct {
	method, path, body string
	expectedCode       int
	expectedText       string
}

func runSteps(t *testing.T, handler http.Handler, steps ...step) {
	for index, step := range steps {
		// Concurrent copies of a request must all get its answer, and have its effect once.
		var requests sync.WaitGroup
		for range 4 {
			requests.Go(func() {
				recorder := httptest.NewRecorder()
				handler.ServeHTTP(recorder, httptest.NewRequest(step.method, step.path, strings.NewReader(step.body)))
				if recorder.Code != step.expectedCode || !strings.Contains(recorder.Body.String(), step.expectedText) {
					t.Errorf("step %d, %s %s: %d %s, expected %d with %q", index, step.method, step.path, recorder.Code, recorder.Body, step.expectedCode, step.expectedText)
				}
			})
		}
		requests.Wait()
	}
}

func requireCounter(t *testing.T, cluster *puckettest.Cluster, key string, expected int64) {
	t.Helper()
	if row := cluster.Read(key); row.Kind != kv.RowCounter || row.Counter != expected {
		t.Errorf("%s is %+v, expected the counter %d", key, row, expected)
	}
}

func TestCheckout(t *testing.T) {
	cluster, handler := startCheckout(t)
	cluster.Commit(kv.PutCounter("s/13/0", 1<<53+1, 0, math.MaxInt64))
	const twoSeats = `{"wallet":"alice","train":12,"row":0,"seats":2}`
	runSteps(t, handler, []step{
		{"PUT", "/orders/1", twoSeats, http.StatusOK, "purchased"},
		{"PUT", "/orders/1", twoSeats, http.StatusOK, "purchased"},
		{"PUT", "/orders/2", twoSeats, http.StatusConflict, "sold out"},
		{"PUT", "/orders/1", `{"wallet":"alice","train":12,"row":1,"seats":2}`, http.StatusUnprocessableEntity, "another purchase"},
		{"PUT", "/orders/3", `{"wallet":"bob","train":12,"row":1,"seats":1}`, http.StatusPaymentRequired, "insufficient funds"},
		{"PUT", "/orders/4", `{"wallet":"bob","train":12,"row":1,"seats":-1}`, http.StatusBadRequest, "seats is -1"},
		{"GET", "/seats/12/0", "", http.StatusOK, `"at_most":"0"`},
		{"GET", "/seats/13/0", "", http.StatusOK, `"at_least":"9007199254740993"`},
		// The purchase of order 5 is delayed, and arrives after its cancellation.
		{"DELETE", "/orders/5", "", http.StatusNotFound, "no such order"},
		{"PUT", "/orders/5", `{"wallet":"alice","train":12,"row":1,"seats":2}`, http.StatusConflict, "aborted"},
		{"PUT", "/orders/1%20", twoSeats, http.StatusBadRequest, "whitespace"},
		{"PUT", "/orders/%201", twoSeats, http.StatusBadRequest, "whitespace"},
		{"GET", "/orders/1%20", "", http.StatusBadRequest, "whitespace"},
		{"DELETE", "/orders/1%20", "", http.StatusBadRequest, "whitespace"},
		{"DELETE", "/orders/2", "", http.StatusNotFound, "no such order"},
		{"DELETE", "/orders/1", "", http.StatusOK, "refunded"},
		{"DELETE", "/orders/1", "", http.StatusOK, "refunded"},
		{"GET", "/orders/1", "", http.StatusOK, `"refunded":"5000","cancelled":true`},
		{"PUT", "/orders/1", twoSeats, http.StatusGone, "order_refunded"},
		{"GET", "/seats/12/0", "", http.StatusOK, `"at_most":"2"`},

		{"PUT", "/carts/a", `{"wallet":"bob","train":12,"row":0,"seats":1}`, http.StatusOK, "held"},
		{"PUT", "/carts/b", twoSeats, http.StatusConflict, "sold out"},
		{"GET", "/carts/a", "", http.StatusOK, "held"},
		{"GET", "/carts/b", "", http.StatusNotFound, "no such cart"},
		{"GET", "/carts/d", "", http.StatusNotFound, "no such cart"},
		{"PUT", "/carts/b/orders/6", "", http.StatusNotFound, "no such cart"},
		{"PUT", "/carts/a/orders/6", "", http.StatusPaymentRequired, "insufficient funds"},
		{"DELETE", "/carts/a", "", http.StatusOK, "released"},
		{"DELETE", "/carts/a", "", http.StatusOK, "released"},
		{"PUT", "/carts/a/extension", "", http.StatusGone, "hold_released"},
		{"PUT", "/carts/e", twoSeats, http.StatusOK, "held"},
		{"DELETE", "/carts/e", "", http.StatusOK, "released"},
		{"PUT", "/carts/e/orders/7", "", http.StatusGone, "hold_released"},
		{"PUT", "/carts/c", twoSeats, http.StatusOK, "held"},
		{"PUT", "/carts/c", twoSeats, http.StatusOK, "held"},
		{"PUT", "/carts/c/extension", "", http.StatusOK, "held"},
		{"PUT", "/carts/c/orders/8", "", http.StatusOK, "purchased"},
		{"PUT", "/carts/c/orders/8", "", http.StatusOK, "purchased"},
		{"PUT", "/carts/c/extension", "", http.StatusGone, "hold_confirmed"},
		{"PUT", "/carts/c/orders/9", "", http.StatusGone, "hold_confirmed"},
		{"PUT", "/carts/c", twoSeats, http.StatusGone, "hold_confirmed"},
		{"GET", "/seats/12/0", "", http.StatusOK, `"at_most":"0"`},
		{"DELETE", "/orders/8", "", http.StatusOK, "refunded"},
		{"PUT", "/carts/c/orders/8", "", http.StatusGone, "order_refunded"},
		{"GET", "/carts/c", "", http.StatusGone, "hold_confirmed"},
		{"DELETE", "/carts/d", "", http.StatusNotFound, "no such cart"},
		{"PUT", "/carts/d", twoSeats, http.StatusConflict, "aborted"},
	}...)
	requireCounter(t, cluster, "w/alice", 100000)
	requireCounter(t, cluster, "s/12/1", 500)
}

func TestAssignedSeats(t *testing.T) {
	cluster, handler := startCheckout(t)
	const threeSeats = `{"wallet":"alice","train":12,"from":0,"to":2,"seats":3}`
	runSteps(t, handler, []step{
		{"PUT", "/orders/1", threeSeats, http.StatusOK, `"purchased","coach":"1","seat_numbers":[1,2,3]`},
		{"PUT", "/orders/2", `{"wallet":"alice","train":12,"from":2,"to":4,"seats":1}`, http.StatusOK, `"seat_numbers":[1]`},
		{"PUT", "/carts/a", threeSeats, http.StatusOK, `"held","coach":"1","seat_numbers":[5,6,7]`},
		{"PUT", "/orders/3", `{"wallet":"alice","train":12,"from":3,"to":2,"seats":1}`, http.StatusBadRequest, "to stop is 2"},
		{"PUT", "/orders/3", `{"wallet":"alice","train":13,"from":0,"to":2,"seats":1}`, http.StatusNotFound, "no such wallet or train"},
	}...)
	cluster.ExpireAllHolds()
	runSteps(t, handler, []step{
		{"PUT", "/carts/a/orders/4", "", http.StatusGone, "hold_expired"},
		{"PUT", "/carts/b", threeSeats, http.StatusOK, `"seat_numbers":[5,6,7]`},
		{"PUT", "/carts/b/orders/5", "", http.StatusOK, "purchased"},
		{"GET", "/orders/5", "", http.StatusOK, `"coach":"1","seat_numbers":[5,6,7]`},
		{"DELETE", "/orders/1", "", http.StatusOK, "refunded"},
		{"PUT", "/orders/6", threeSeats, http.StatusOK, `"seat_numbers":[1,2,3]`},
		// The repeated refund must not free the seats of order 6.
		{"DELETE", "/orders/1", "", http.StatusOK, "refunded"},
		{"PUT", "/orders/7", threeSeats, http.StatusOK, `"seat_numbers":[9,10,11]`},
	}...)
	requireCounter(t, cluster, "w/alice", 100000-10*seatPriceCents)
}

func TestSimultaneousBuyersGetDifferentSeats(t *testing.T) {
	const buyerCount, bayCount = 60, 24
	cluster, handler := startCheckout(t)
	cluster.Commit(kv.Add("w/alice", buyerCount*seatsPerBay*seatPriceCents))
	answers := make([]string, buyerCount)
	var buyers sync.WaitGroup
	for index := range answers {
		buyers.Go(func() {
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPut, fmt.Sprint("/orders/", index), strings.NewReader(`{"wallet":"alice","train":12,"to":4,"seats":4}`)))
			answers[index] = strings.TrimSpace(recorder.Body.String())
		})
	}
	buyers.Wait()
	counts := map[string]int{}
	for _, answer := range answers {
		counts[answer]++
	}
	if counts[`{"status":"sold out"}`] != buyerCount-bayCount || len(counts) != bayCount+1 {
		t.Errorf("the answers are %v, expected %d different purchases and otherwise sold out", counts, bayCount)
	}
}
