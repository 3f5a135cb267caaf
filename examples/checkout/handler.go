package main

import (
	"cmp"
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
	// A request with ToStop buys assigned seats instead of those of Row.
	FromStop int `json:"from"`
	ToStop   int `json:"to"`
}

// The responses have 64-bit integers as strings, because JavaScript rounds a number above 2^53.
type (
	orderResponse struct {
		SeatCount      int64 `json:"seats,string"`
		Amount         int64 `json:"amount,string"`
		RefundedAmount int64 `json:"refunded,string"`
		IsCancelled    bool  `json:"cancelled"`
		assignment
	}
	saleResponse struct {
		Status string `json:"status"`
		assignment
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
	// The caller chooses the order ID, from which the transaction ID is derived. A repeated PUT therefore
	// never charges twice, and returns the first result unless the order has been refunded.
	mux.HandleFunc("PUT /orders/{id}", validateIDs(c.purchaseOrder))
	mux.HandleFunc("GET /orders/{id}", validateIDs(c.getOrder))
	mux.HandleFunc("DELETE /orders/{id}", validateIDs(c.refundOrder))
	// A cart holds seats while the rider pays. Each payment attempt has its own order ID.
	mux.HandleFunc("PUT /carts/{cart}", validateIDs(c.holdSeats))
	mux.HandleFunc("GET /carts/{cart}", validateIDs(c.getHold))
	mux.HandleFunc("PUT /carts/{cart}/extension", validateIDs(c.extendHold))
	mux.HandleFunc("DELETE /carts/{cart}", validateIDs(c.releaseSeats))
	mux.HandleFunc("PUT /carts/{cart}/orders/{id}", validateIDs(c.confirmSeats))
	mux.HandleFunc("GET /seats/{train}/{row}", c.getSeats)
	mux.HandleFunc("GET /trains/{train}/map", c.streamSeatMap)
	mux.Handle("GET /page/", http.FileServerFS(pageFiles))
	mux.Handle("GET /{$}", http.RedirectHandler("/page/", http.StatusFound))
	return mux
}

// validateIDs refuses an ID with whitespace at either end, which is usually a miscopied one.
func validateIDs(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := cmp.Or(kv.ValidateUnusedTransactionID(r.PathValue("id")), kv.ValidateUnusedTransactionID(r.PathValue("cart"))); err != nil {
			writeError(w, err)
			return
		}
		next(w, r)
	}
}

// getOrderID keeps the IDs of orders and carts apart. If the caller sends a UUIDv7, the outcome can expire.
func getOrderID(r *http.Request) string { return client.DeriveTransactionID(r.PathValue("id"), "buy") }

func getHoldID(r *http.Request) string {
	return client.DeriveTransactionID(r.PathValue("cart"), "hold")
}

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
	order = rail.Order{WalletKey: rail.WalletPrefix + request.Wallet, Amount: request.SeatCount * seatPriceCents}
	if request.FromStop != 0 || request.ToStop != 0 {
		order.SeatLegs = []rail.SeatLeg{newSeatLeg(&request)}
	} else {
		order.Legs = []rail.Leg{{StockKey: rail.FormatStockKey(request.Train, request.Row), SeatCount: request.SeatCount}}
	}
	return order, true
}

func (c checkout) purchaseOrder(w http.ResponseWriter, r *http.Request) {
	if order, isValid := readOrder(w, r); isValid {
		outcome, err := c.tickets.Purchase(r.Context(), getOrderID(r), order)
		c.writePurchase(w, r, outcome, err)
	}
}

// writePurchase does not answer a repeated request with "purchased" if the order has been refunded since the first.
func (c checkout) writePurchase(w http.ResponseWriter, r *http.Request, outcome kv.Outcome, err error) {
	if err == nil && outcome.Status == kv.StatusCommitted && outcome.IsDuplicate {
		var order rail.OrderState
		if order, err = c.tickets.GetOrder(r.Context(), getOrderID(r)); order.IsCancelled {
			writeStatus(w, http.StatusGone, "order_refunded")
			return
		} else if errors.Is(err, rail.ErrOrderNotFound) {
			// The wallet was charged, even if the order's row has been deleted since.
			err = nil
		}
	}
	writeSale(w, outcome, err, "purchased")
}

func (c checkout) holdSeats(w http.ResponseWriter, r *http.Request) {
	if order, isValid := readOrder(w, r); isValid {
		outcome, err := c.tickets.Hold(r.Context(), getHoldID(r), order, c.holdTimeout)
		c.writeHold(w, r, outcome, err)
	}
}

// extendHold commits at most once for each cart, so that no rider keeps seats indefinitely.
func (c checkout) extendHold(w http.ResponseWriter, r *http.Request) {
	outcome, err := c.tickets.Extend(r.Context(), client.DeriveTransactionID(r.PathValue("cart"), "extend"), getHoldID(r), c.holdTimeout)
	c.writeHold(w, r, outcome, err)
}

// writeHold answers a repeated request with the present state of the hold, which may have ended since the first.
func (c checkout) writeHold(w http.ResponseWriter, r *http.Request, outcome kv.Outcome, err error) {
	if outcome.Status == kv.StatusCommitted && outcome.IsDuplicate {
		c.getHold(w, r)
	} else {
		writeSale(w, outcome, err, "held")
	}
}

func (c checkout) getHold(w http.ResponseWriter, r *http.Request) {
	outcome, err := c.tickets.Client.GetOutcome(r.Context(), getHoldID(r))
	switch hold := outcome.Hold; {
	case err == nil && hold == nil && outcome.Status != kv.StatusUnknown:
		writeError(w, rail.ErrHoldNotFound)
	case hold == nil || hold.State == kv.HoldActive:
		writeSale(w, outcome, err, "held")
	case hold.State.IsFinal():
		writeStatus(w, http.StatusGone, "hold_"+hold.State.String())
	default:
		writeOutcome(w, kv.Outcome{Status: kv.StatusUnknown}, nil, "")
	}
}

func (c checkout) confirmSeats(w http.ResponseWriter, r *http.Request) {
	outcome, err := c.tickets.Confirm(r.Context(), getOrderID(r), getHoldID(r))
	c.writePurchase(w, r, outcome, err)
}

func (c checkout) releaseSeats(w http.ResponseWriter, r *http.Request) {
	// Without this, a hold that is still in flight could commit after the answer "no such cart".
	outcome, err := c.tickets.Client.ResolveOutcome(r.Context(), getHoldID(r))
	if outcome.Status.IsFinal() || errors.Is(err, client.ErrIDExpired) {
		// A hold ends once, so each request can have a new ID.
		outcome, err = c.tickets.Release(r.Context(), client.NewTransactionID(), getHoldID(r))
	}
	if outcome.Failure.Reason == kv.FailureHoldReleased {
		outcome.Status = kv.StatusCommitted
	}
	writeSale(w, outcome, err, "released")
}

// writeSale is writeOutcome with the cause of a rejection.
func writeSale(w http.ResponseWriter, outcome kv.Outcome, err error, committedText string) {
	switch failure := outcome.Failure; {
	case err == nil && outcome.Status == kv.StatusCommitted && len(outcome.Selections) > 0:
		// A repeated request gets the same seats, because the outcome records them.
		writeJSON(w, http.StatusOK, saleResponse{committedText, newAssignment(outcome.Selections[0].Key, outcome.Selections[0].Units)})
	case outcome.Status != kv.StatusRejected:
		writeOutcome(w, outcome, err, committedText)
	case failure.Reason == kv.FailureHoldNotFound:
		writeError(w, rail.ErrHoldNotFound)
	case failure.Reason.IsHoldReason():
		writeStatus(w, http.StatusGone, failure.Reason.String())
	case failure.Reason == kv.FailureCounterReplaced, failure.Reason == kv.FailureRowReplaced, failure.Reason == kv.FailureAboveMaximum:
		writeStatus(w, http.StatusConflict, "the stock has changed since the hold, which will expire")
	case failure.Reason != kv.FailureBelowMinimum && failure.Reason != kv.FailureNoCandidate:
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
	if !purchase.Status.IsFinal() && !errors.Is(err, client.ErrIDExpired) {
		writeOutcome(w, purchase, err, "")
		return
	}
	// The order's ID may have expired, so a refund has a new one. Its guard rejects a second cancellation.
	outcome, err := c.tickets.Refund(r.Context(), client.NewTransactionID(), getOrderID(r))
	if outcome.Failure.Reason == kv.FailureRowExists {
		outcome.Status = kv.StatusCommitted
	}
	writeOutcome(w, outcome, err, "refunded")
}

func (c checkout) getOrder(w http.ResponseWriter, r *http.Request) {
	order, err := c.tickets.GetOrder(r.Context(), getOrderID(r))
	if err != nil {
		writeError(w, err)
		return
	}
	response := orderResponse{SeatCount: order.GetSeatCount(), Amount: order.Amount, RefundedAmount: order.RefundedAmount, IsCancelled: order.IsCancelled}
	if len(order.SeatLegs) > 0 {
		response.assignment = newAssignment(order.SeatLegs[0].CoachKeys[0], order.SeatLegs[0].Seats)
	}
	writeJSON(w, http.StatusOK, response)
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
	case errors.Is(err, client.ErrIDExpired):
		writeStatus(w, http.StatusGone, "the ID has expired, and may have been charged earlier; GET the order")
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
