package main

import (
	"embed"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/websocket"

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

// mapEvent is one WebSocket message. Coaches has the bytes of each changed coach in base64, or null for a deleted one.
type mapEvent struct {
	IsReset bool              `json:"reset"`
	IsStale bool              `json:"stale"`
	Coaches map[string][]byte `json:"coaches"`
}

// streamSeatMap costs the cluster one watch for each train, however many browsers show it. It uses a WebSocket, because
// server-sent events would take one of the six HTTP/1.1 connections that all tabs of a browser share.
func (c checkout) streamSeatMap(w http.ResponseWriter, r *http.Request) {
	train, err := strconv.Atoi(r.PathValue("train"))
	if err != nil {
		writeStatus(w, http.StatusNotFound, "no such train")
		return
	}
	prefix := formatCoachPrefix(train)
	websocket.Handler(func(connection *websocket.Conn) {
		// The watch has a heartbeat each second, so a write detects a closed connection.
		for update, err := range c.tickets.Client.Watch(r.Context(), prefix) {
			if err != nil || writeMapEvent(connection, prefix, update) != nil {
				return
			}
		}
	}).ServeHTTP(w, r)
}

func writeMapEvent(connection *websocket.Conn, prefix string, update *client.WatchUpdate) error {
	event := mapEvent{IsReset: update.IsReset, IsStale: update.Staleness >= staleMapAge, Coaches: map[string][]byte{}}
	for _, entry := range update.Entries {
		event.Coaches[strings.TrimPrefix(entry.Key, prefix)] = entry.Row.Value
	}
	if err := connection.SetWriteDeadline(time.Now().Add(mapWriteTimeout)); err != nil {
		return err
	}
	return websocket.JSON.Send(connection, event)
}
