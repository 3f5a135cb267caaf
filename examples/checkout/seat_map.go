package main

import (
	"embed"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/rail"
)

// Every train of this example has one departure and the same layout. With at most 8 segments, a seat is one byte of its coach.
const (
	coachCount, segmentCount = 3, 4
	// seatsPerBay keeps a party together, if it fits in one bay.
	seatsPerBay = 4
	// staleMapAge is the staleness from which the page says that it is not live.
	staleMapAge = 3 * time.Second
	// mapWriteTimeout ends the stream of a browser that has stopped reading. It reconnects by itself.
	mapWriteTimeout = 10 * time.Second
)

//go:embed page
var pageFiles embed.FS

func formatCoachPrefix(train int) string { return fmt.Sprintf("%s{%d}/0/", rail.CoachPrefix, train) }

// newSeatLeg lets the store choose adjacent seats in any coach.
func newSeatLeg(request *purchaseRequest) rail.SeatLeg {
	leg := rail.SeatLeg{SegmentCount: segmentCount, FromStop: request.FromStop, ToStop: request.ToStop, SeatCount: int(request.SeatCount)}
	if leg.SeatCount <= seatsPerBay {
		leg.GroupSize = seatsPerBay
	}
	for coach := 1; coach <= coachCount; coach++ {
		leg.CoachKeys = append(leg.CoachKeys, rail.FormatCoachKey(request.Train, 0, coach))
	}
	return leg
}

// assignment is a part of a response. Riders count seats from 1.
type assignment struct {
	Coach       string `json:"coach,omitempty"`
	SeatNumbers []int  `json:"seat_numbers,omitempty"`
}

func newAssignment(coachKey string, units []int) assignment {
	result := assignment{Coach: coachKey[strings.LastIndexByte(coachKey, '/')+1:]}
	for _, unit := range units {
		result.SeatNumbers = append(result.SeatNumbers, unit+1)
	}
	return result
}

// mapEvent is one server-sent event. Coaches has the bytes of each changed coach in base64, or null for a deleted one.
type mapEvent struct {
	IsReset bool              `json:"reset"`
	IsStale bool              `json:"stale"`
	Coaches map[string][]byte `json:"coaches"`
}

// streamSeatMap costs the cluster one watch for each train, however many browsers show it.
func (c checkout) streamSeatMap(w http.ResponseWriter, r *http.Request) {
	train, err := strconv.Atoi(r.PathValue("train"))
	if err != nil {
		writeStatus(w, http.StatusNotFound, "no such train")
		return
	}
	prefix := formatCoachPrefix(train)
	// A browser reconnects after a stream that ends, but not after an error status.
	w.Header().Set("Content-Type", "text/event-stream")
	for update, err := range c.tickets.Client.Watch(r.Context(), prefix) {
		if err != nil || writeMapEvent(w, prefix, update) != nil {
			return
		}
	}
}

func writeMapEvent(w http.ResponseWriter, prefix string, update *client.WatchUpdate) error {
	event := mapEvent{IsReset: update.IsReset, IsStale: update.Staleness >= staleMapAge, Coaches: map[string][]byte{}}
	for _, entry := range update.Entries {
		event.Coaches[strings.TrimPrefix(entry.Key, prefix)] = entry.Row.Value
	}
	data, err := json.Marshal(event)
	if err != nil {
		return err
	}
	controller := http.NewResponseController(w)
	if err := controller.SetWriteDeadline(time.Now().Add(mapWriteTimeout)); err != nil {
		return err
	}
	if _, err := fmt.Fprintf(w, "data: %s\n\n", data); err != nil {
		return err
	}
	return controller.Flush()
}
