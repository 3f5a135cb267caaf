package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

const (
	seatPriceCents     = 2500
	maxSeatCount       = 9
	maxBodyBytes       = 4096
	defaultHoldTimeout = 10 * time.Minute
)

type purchaseRequest struct {
	Wallet    string `json:"wallet"`
	Train     int    `json:"train"`
	Row       int    `json:"row"`
	SeatCount int64  `json:"seats"`
}

// The responses have 64-bit integers as strings, because JavaScript rounds a number above 2^53.
type (
	orderResponse struct {
		SeatCount      int64 `json:"seats,string"`
		Amount         int64 `json:"amount,string"`
		RefundedAmount int64 `json:"refunded,string"`
	}
	seatsResponse struct {
		Lowest  int64 `json:"at_least,string"`
		Highest int64 `json:"at_most,string"`
	}
)

type checkout struct {
	tickets     rail.Service
	holdTimeout time.Duration
}

func newHandler(tickets rail.Service, holdTimeout time.Duration) http.Handler {
	c := checkout{tickets: tickets, holdTimeout: holdTimeout}
	mux := http.NewServeMux()
	// The caller chooses the order ID, which is also the transaction ID. A repeated PUT therefore
	// returns the first result, and never charges twice.
	mux.HandleFunc("PUT /orders/{id}", c.purchaseOrder)
	mux.HandleFunc("GET /orders/{id}", c.getOrder)
	mux.HandleFunc("DELETE /orders/{id}", c.refundOrder)
	// A cart holds seats while the rider pays. Each payment attempt has its own order ID.
	mux.HandleFunc("PUT /carts/{cart}", c.holdSeats)
	mux.HandleFunc("DELETE /carts/{cart}", c.releaseSeats)
	mux.HandleFunc("PUT /carts/{cart}/orders/{id}", c.confirmSeats)
	mux.HandleFunc("GET /seats/{train}/{row}", c.getSeats)
	return mux
}

// getOrderID prefixes the ID from the URL, so that a caller cannot record an outcome under the ID of a refund.
func getOrderID(r *http.Request) string { return "buy-" + r.PathValue("id") }

func getHoldID(r *http.Request) string { return "cart-" + r.PathValue("cart") }

// readOrder answers an invalid request, and returns false.
func readOrder(w http.ResponseWriter, r *http.Request) (order rail.Order, isValid bool) {
	var request purchaseRequest
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		writeStatus(w, http.StatusBadRequest, err.Error())
		return order, false
	}
	if request.SeatCount < 1 || request.SeatCount > maxSeatCount {
		writeStatus(w, http.StatusBadRequest, fmt.Sprintf("seats is %d, expected 1 to %d", request.SeatCount, maxSeatCount))
		return order, false
	}
	return rail.Order{
		WalletKey: rail.WalletPrefix + request.Wallet,
		Amount:    request.SeatCount * seatPriceCents,
		Legs:      []rail.Leg{{StockKey: rail.FormatStockKey(request.Train, request.Row), SeatCount: request.SeatCount}},
	}, true
}

func (c checkout) purchaseOrder(w http.ResponseWriter, r *http.Request) {
	if order, isValid := readOrder(w, r); isValid {
		outcome, err := c.tickets.Purchase(r.Context(), getOrderID(r), order)
		writeSale(w, outcome, err, "purchased")
	}
}

func (c checkout) holdSeats(w http.ResponseWriter, r *http.Request) {
	if order, isValid := readOrder(w, r); isValid {
		outcome, err := c.tickets.Hold(r.Context(), getHoldID(r), order, c.holdTimeout)
		if outcome.Status == kv.StatusCommitted && outcome.IsDuplicate {
			// The hold may have ended since the first request.
			outcome, err = c.tickets.Client.GetOutcome(r.Context(), getHoldID(r))
		}
		if outcome.Hold != nil && outcome.Hold.State.IsFinal() {
			writeStatus(w, http.StatusGone, "hold_"+outcome.Hold.State.String())
			return
		}
		writeSale(w, outcome, err, "held")
	}
}

func (c checkout) confirmSeats(w http.ResponseWriter, r *http.Request) {
	outcome, err := c.tickets.Confirm(r.Context(), getOrderID(r), getHoldID(r))
	writeSale(w, outcome, err, "purchased")
}

func (c checkout) releaseSeats(w http.ResponseWriter, r *http.Request) {
	// Without this, a hold that is still in flight could commit after the answer "no such cart".
	outcome, err := c.tickets.Client.ResolveOutcome(r.Context(), getHoldID(r))
	if err == nil && outcome.Status.IsFinal() {
		outcome, err = c.tickets.Release(r.Context(), "release-"+r.PathValue("cart"), getHoldID(r))
	}
	writeSale(w, outcome, err, "released")
}

// writeSale is writeOutcome with the cause of a rejection.
func writeSale(w http.ResponseWriter, outcome kv.Outcome, err error, committedText string) {
	switch failure := outcome.Failure; {
	case outcome.Status != kv.StatusRejected:
		writeOutcome(w, outcome, err, committedText)
	case failure.Reason == kv.FailureHoldNotFound:
		writeError(w, rail.ErrHoldNotFound)
	case failure.Reason.IsHoldReason():
		writeStatus(w, http.StatusGone, failure.Reason.String())
	case failure.Reason != kv.FailureBelowMinimum:
		writeStatus(w, http.StatusNotFound, "no such wallet or train")
	case strings.HasPrefix(failure.Key, rail.WalletPrefix):
		writeStatus(w, http.StatusPaymentRequired, "insufficient funds")
	default:
		writeStatus(w, http.StatusConflict, "sold out")
	}
}

func (c checkout) refundOrder(w http.ResponseWriter, r *http.Request) {
	// Without this, a purchase that is still in flight could commit after the answer "no such order".
	purchase, err := c.tickets.Client.ResolveOutcome(r.Context(), getOrderID(r))
	if err != nil || !purchase.Status.IsFinal() {
		writeOutcome(w, purchase, err, "")
		return
	}
	outcome, err := c.tickets.Refund(r.Context(), "refund-"+r.PathValue("id"), getOrderID(r))
	writeOutcome(w, outcome, err, "refunded")
}

func (c checkout) getOrder(w http.ResponseWriter, r *http.Request) {
	order, err := c.tickets.GetOrder(r.Context(), getOrderID(r))
	if err != nil {
		writeError(w, err)
		return
	}
	writeJSON(w, http.StatusOK, orderResponse{SeatCount: order.GetSeatCount(), Amount: order.Amount, RefundedAmount: order.RefundedAmount})
}

func (c checkout) getSeats(w http.ResponseWriter, r *http.Request) {
	bounds, err := c.tickets.GetAvailability(r.Context(), rail.StockPrefix+r.PathValue("train")+"/"+r.PathValue("row"))
	switch {
	case err != nil:
		writeError(w, err)
	case !bounds[0].MayBeCounter:
		writeStatus(w, http.StatusNotFound, "no such train or row")
	default:
		writeJSON(w, http.StatusOK, seatsResponse{Lowest: bounds[0].Lowest, Highest: bounds[0].Highest})
	}
}

func writeOutcome(w http.ResponseWriter, outcome kv.Outcome, err error, committedText string) {
	switch {
	case err != nil:
		writeError(w, err)
	case outcome.Status == kv.StatusCommitted:
		writeStatus(w, http.StatusOK, committedText)
	case outcome.Status.IsFinal():
		writeStatus(w, http.StatusConflict, outcome.Status.String())
	default:
		// An earlier request for this order may have committed, so this is never reported as a failure.
		setRetryAfter(w, outcome.RetryAfter)
		writeStatus(w, http.StatusServiceUnavailable, "not confirmed yet; repeat the same request")
	}
}

func writeError(w http.ResponseWriter, err error) {
	_, isMismatch := errors.AsType[*client.MismatchError](err)
	refused, isRefused := errors.AsType[*client.RefusedError](err)
	switch {
	case isRefused:
		setRetryAfter(w, refused.RetryAfter)
		writeStatus(w, http.StatusServiceUnavailable, "repeat the same request")
	case isMismatch:
		writeStatus(w, http.StatusUnprocessableEntity, "the ID belongs to another purchase")
	case errors.Is(err, rail.ErrOrderNotFound):
		writeStatus(w, http.StatusNotFound, "no such order")
	case errors.Is(err, rail.ErrHoldNotFound):
		writeStatus(w, http.StatusNotFound, "no such cart")
	case errors.Is(err, kv.ErrInvalid):
		writeStatus(w, http.StatusBadRequest, err.Error())
	default:
		log.Print(err)
		writeStatus(w, http.StatusServiceUnavailable, "repeat the same request")
	}
}

// setRetryAfter rounds retryDelay up to whole seconds, and to at least one.
func setRetryAfter(w http.ResponseWriter, retryDelay time.Duration) {
	w.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(retryDelay.Seconds())))))
}

func writeStatus(w http.ResponseWriter, code int, text string) {
	writeJSON(w, code, map[string]string{"status": text})
}

func writeJSON[T any](w http.ResponseWriter, code int, body T) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	if err := json.NewEncoder(w).Encode(body); err != nil {
		log.Printf("write response: %v", err)
	}
}
