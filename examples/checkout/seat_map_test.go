package main

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/puckett-rail/puckett/internal/tester/browsertest"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/puckettest"
)

const emptyTrain = "Coach 1: 32 free,Coach 2: 32 free,Coach 3: 32 free"

// faultyListener can close its connections, or discard what the service writes to them.
type faultyListener struct {
	net.Listener
	isDiscarding atomic.Bool
	mutex        sync.Mutex
	connections  []*faultyConnection
}

type faultyConnection struct {
	net.Conn
	listener *faultyListener
	// hasDiscarded is permanent, so the browser must open another connection.
	hasDiscarded atomic.Bool
}

func (l *faultyListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = append(l.connections, &faultyConnection{Conn: connection, listener: l})
	return l.connections[len(l.connections)-1], nil
}

func (l *faultyListener) closeConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, connection := range l.connections {
		_ = connection.Close() // It may be closed already.
	}
}

func (c *faultyConnection) Write(data []byte) (int, error) {
	if c.listener.isDiscarding.Load() || c.hasDiscarded.Load() {
		c.hasDiscarded.Store(true)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// seatMap is the page in a browser of a phone's width, and its service.
type seatMap struct {
	browsertest.Page
	t        *testing.T
	cluster  *puckettest.Cluster
	handler  http.Handler
	listener *faultyListener
	url      string
	// losesPutResponses makes the service execute each PUT, and answer it with status 503.
	losesPutResponses atomic.Bool
}

func openSeatMap(t *testing.T) *seatMap {
	m := &seatMap{t: t}
	m.cluster, m.handler = startCheckout(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && m.losesPutResponses.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			w = httptest.NewRecorder()
		}
		m.handler.ServeHTTP(w, r)
	}))
	m.listener = &faultyListener{Listener: server.Listener}
	server.Listener = m.listener
	server.Start()
	t.Cleanup(server.Close)
	m.Page, m.url = browsertest.NewPage(t, browsertest.PhoneWidth), server.URL
	m.OpenURL(m.url)
	m.waitForTexts("h2", emptyTrain)
	m.WaitForText("#connection", "^live$")
	return m
}

// waitForTexts waits until the visible texts of the elements at selector, joined by commas, are expected.
func (m *seatMap) waitForTexts(selector, expected string) {
	m.t.Helper()
	m.WaitUntil(fmt.Sprintf("[...document.querySelectorAll(%q)].map((element) => element.innerText).join() === %q", selector, expected))
}

// clickButton clicks with the mouse, and waits for expectedMessage. The result repeats the click at the same position.
func (m *seatMap) clickButton(id, expectedMessage string) chromedp.Action[chromedp.Void] {
	m.t.Helper()
	getCoordinate := func(side string) float64 {
		value, err := strconv.ParseFloat(m.EvaluateScript(fmt.Sprintf("document.getElementById(%q).getBoundingClientRect().%s", id, side)), 64)
		if err != nil {
			m.t.Fatal(err)
		}
		return value + 10
	}
	click := chromedp.MouseClickXY(getCoordinate("left"), getCoordinate("top"))
	m.RunActions(click)
	m.waitForTexts("#message", expectedMessage)
	return click
}

// requireNoPutRequest runs action, and requires that the page's handlers of its events send no PUT.
func (m *seatMap) requireNoPutRequest(action chromedp.Action[chromedp.Void]) {
	m.t.Helper()
	m.EvaluateScript(`(() => {
		window.originalFetch ??= fetch;
		window.putPaths = [];
		window.fetch = (path, options) => (options.method === "PUT" && putPaths.push(path), originalFetch(path, options));
	})()`)
	m.RunActions(action)
	if paths := m.EvaluateScript("putPaths"); paths != "" {
		m.t.Fatalf("the page has sent PUT %s, expected no request", paths)
	}
}

func (m *seatMap) buyFirstSeats() {
	runSteps(m.t, m.handler, step{"PUT", "/orders/1", `{"wallet":"alice","train":12,"from":0,"to":1,"seats":3}`, http.StatusOK, `"seat_numbers":[1,2,3]`})
}

func TestSeatMapInABrowser(t *testing.T) {
	m := openSeatMap(t)
	m.buyFirstSeats()
	m.waitForTexts("main .taken", "1,2,3")
	m.clickButton("hold", "Held: coach 1, seats 5, 6.")
	m.waitForTexts("main .own", "5,6")
	m.clickButton("release", "The seats are released.")
	m.waitForTexts("main .own", "")

	m.EvaluateScript(`(document.getElementById("from").selectedIndex = 1, document.getElementById("journey").dispatchEvent(new Event("change")))`)
	m.waitForTexts("main .taken", "")
	m.clickButton("hold", "Held: coach 1, seats 1, 2.")
	m.clickButton("pay", "Purchased: coach 1, seats 1, 2.")

	// A change during an interruption arrives with the reset, and a key stays text.
	m.listener.closeConnections()
	m.cluster.Commit(kv.Delete("c/{12}/0/3"), kv.Put("c/{12}/0/<b>4", make([]byte, 4)))
	m.waitForTexts("h2", "Coach 1: 30 free,Coach 2: 32 free,Coach <b>4: 4 free")
	if m.EvaluateScript("document.documentElement.scrollWidth > innerWidth") != "false" {
		t.Error("the page is wider than a phone")
	}
}

func TestSecondClickSendsNoRequest(t *testing.T) {
	m := openSeatMap(t)
	m.requireNoPutRequest(m.clickButton("hold", "Held: coach 1, seats 1, 2."))
	m.requireNoPutRequest(m.clickButton("pay", "Purchased: coach 1, seats 1, 2."))
	requireCounter(t, m.cluster, "w/alice", 100000-2*seatPriceCents)
}

func TestEnterAndReloadKeepTheHold(t *testing.T) {
	m := openSeatMap(t)
	m.clickButton("hold", "Held: coach 1, seats 1, 2.")
	m.requireNoPutRequest(chromedp.SendKeys("#wallet", "\r"))
	m.RunActions(chromedp.Reload())
	m.waitForTexts("main .own", "1,2")
	m.clickButton("release", "The seats are released.")
	m.waitForTexts("h2", emptyTrain)
}

func TestReloadRepeatsAnUnconfirmedRequest(t *testing.T) {
	m := openSeatMap(t)
	for _, action := range [][2]string{{"hold", "Held"}, {"pay", "Purchased"}} {
		m.losesPutResponses.Store(true)
		m.clickButton(action[0], "Not confirmed yet; trying again.")
		m.RunActions(chromedp.Reload())
		m.losesPutResponses.Store(false)
		m.waitForTexts("#message", action[1]+": coach 1, seats 1, 2.")
	}
	m.waitForTexts("h2", strings.Replace(emptyTrain, "32", "30", 1))
	requireCounter(t, m.cluster, "w/alice", 100000-2*seatPriceCents)
}

func TestSeatsOfAnExpiredHoldAreNotShownAsOwn(t *testing.T) {
	m := openSeatMap(t)
	m.clickButton("hold", "Held: coach 1, seats 1, 2.")
	m.cluster.ExpireAllHolds()
	m.buyFirstSeats()
	m.waitForTexts("main .taken", "1,2,3")
	m.waitForTexts("#message", "The seats are no longer held: hold expired.")
}

func TestSeatsOfARefundedOrderAreNotShownAsOwn(t *testing.T) {
	m := openSeatMap(t)
	m.clickButton("hold", "Held: coach 1, seats 1, 2.")
	m.clickButton("pay", "Purchased: coach 1, seats 1, 2.")
	orderPath := m.EvaluateScript(`performance.getEntriesByType("resource").map(({ name }) => name.match(/\/orders\/.*/)).find(Boolean)`)
	runSteps(t, m.handler, step{"DELETE", orderPath, "", http.StatusOK, "refunded"})
	m.buyFirstSeats()
	m.waitForTexts("main .taken", "1,2,3")
	m.waitForTexts("#message", "The order has been refunded.")
}

func TestSilentStreamIsMarkedAndReplaced(t *testing.T) {
	m := openSeatMap(t)
	m.listener.isDiscarding.Store(true)
	m.buyFirstSeats()
	m.WaitUntil(`document.getElementById("connection").innerText !== "live" && getComputedStyle(document.querySelector("main")).opacity < 1`)
	m.listener.isDiscarding.Store(false)
	m.waitForTexts("main .taken", "1,2,3")
	m.WaitForText("#connection", "^live$")
}

func TestSixthTabHoldsSeats(t *testing.T) {
	m := openSeatMap(t)
	for range 5 {
		m.Page = m.OpenTab(m.url)
		m.WaitForText("#connection", "^live$")
	}
	m.clickButton("hold", "Held: coach 1, seats 1, 2.")
}

func TestPurchaseStaysOwnAfterASecondHoldFailsOrIsReleased(t *testing.T) {
	m := openSeatMap(t)
	m.clickButton("hold", "Held: coach 1, seats 1, 2.")
	m.clickButton("pay", "Purchased: coach 1, seats 1, 2.")
	m.clickButton("hold", "Held: coach 1, seats 3, 4.")
	m.clickButton("release", "The seats are released.")
	m.waitForTexts("main .own", "1,2")

	fullCoach := bytes.Repeat([]byte{0b1111}, 32)
	m.cluster.Commit(kv.Put("c/{12}/0/1", fullCoach), kv.Put("c/{12}/0/2", fullCoach), kv.Put("c/{12}/0/3", fullCoach))
	m.clickButton("hold", "No seats are held: sold out.")
	m.waitForTexts("main .own", "1,2")
}
