package main

import (
	"math"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

func TestCheckout(t *testing.T) {
	clusterPath := clustertest.Start(t, 2).GetConfig().Path
	if output, err := exec.Command(clustertest.GetExecutable(t), "import", "data.csv", "--cluster", clusterPath).CombinedOutput(); err != nil {
		t.Fatalf("import: %v: %s", err, output)
	}
	store := clienttest.Open(t, clusterPath)
	clienttest.Commit(t, store, kv.PutCounter("s/13/0", 1<<53+1, 0, math.MaxInt64))
	handler := newHandler(rail.Service{Client: store}, defaultHoldTimeout)

	const twoSeats = `{"wallet":"alice","train":12,"row":0,"seats":2}`
	steps := []struct {
		method, path, body string
		expectedCode       int
		expectedText       string
	}{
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
		{"GET", "/orders/1", "", http.StatusOK, `"refunded":"5000"`},
		{"GET", "/seats/12/0", "", http.StatusOK, `"at_most":"2"`},

		{"PUT", "/carts/a", `{"wallet":"bob","train":12,"row":0,"seats":1}`, http.StatusOK, "held"},
		{"PUT", "/carts/b", twoSeats, http.StatusConflict, "sold out"},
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
		{"DELETE", "/carts/d", "", http.StatusNotFound, "no such cart"},
		{"PUT", "/carts/d", twoSeats, http.StatusConflict, "aborted"},
	}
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
	clienttest.RequireCounter(t, store, "w/alice", 100000)
	clienttest.RequireCounter(t, store, "s/12/1", 500)
}
