package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/puckett-rail/puckett/kv"
)

// browser is one tab of a headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T, url string) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip(err)
	}
	ctx, cancel := chromedp.NewContext(context.WithoutCancel(t.Context()), chromedp.WithAllocatorOptions(chromedp.ExecPath(path), chromedp.DisableGPU))
	t.Cleanup(cancel)
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(360, 700), chromedp.Navigate(url)); err != nil {
		t.Fatal(err)
	}
	return browser{t, ctx}
}

func (b browser) evaluateScript(expression string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	if err != nil {
		b.t.Fatalf("evaluate %s: %v", expression, err)
	}
	return value
}

// waitForText waits until the visible texts of the elements at selector, joined by commas, are expected.
func (b browser) waitForText(selector, expected string) {
	b.t.Helper()
	expression := fmt.Sprintf("[...document.querySelectorAll(%q)].map((element) => element.innerText)", selector)
	for deadline := time.Now().Add(time.Minute); b.evaluateScript(expression) != expected; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("%s shows %q, expected %q", selector, b.evaluateScript(expression), expected)
		}
	}
}

func (b browser) clickElement(id string) {
	b.t.Helper()
	b.evaluateScript(fmt.Sprintf("document.getElementById(%q).click()", id))
}

func TestSeatMapInABrowser(t *testing.T) {
	cluster, handler := startCheckout(t)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	page := openBrowser(t, server.URL)
	page.waitForText("h2", "Coach 1: 32 free,Coach 2: 32 free,Coach 3: 32 free")
	page.waitForText("#connection", "live")

	// Another rider buys the first segment.
	runSteps(t, handler, step{"PUT", "/orders/1", `{"wallet":"alice","train":12,"from":0,"to":1,"seats":3}`, http.StatusOK, `"seat_numbers":[1,2,3]`})
	page.waitForText("main .taken", "1,2,3")
	page.clickElement("hold")
	page.waitForText("#message", "Held: coach 1, seats 5, 6.")
	page.waitForText("main .own", "5,6")
	cluster.ExpireAllHolds()
	page.waitForText("main .own", "")
	page.clickElement("pay")
	page.waitForText("#message", "Not purchased: hold expired.")

	page.evaluateScript(`(document.getElementById("from").selectedIndex = 1, document.getElementById("journey").dispatchEvent(new Event("change")))`)
	page.waitForText("main .taken", "")
	page.clickElement("hold")
	page.waitForText("#message", "Held: coach 1, seats 1, 2.")
	page.clickElement("pay")
	page.waitForText("#message", "Purchased: coach 1, seats 1, 2.")

	// A change during an interruption arrives with the reset, and a key stays text.
	server.CloseClientConnections()
	cluster.Commit(kv.Delete("c/{12}/0/3"), kv.Put("c/{12}/0/<b>4", make([]byte, 4)))
	page.waitForText("h2", "Coach 1: 30 free,Coach 2: 32 free,Coach <b>4: 4 free")
	if page.evaluateScript("document.documentElement.scrollWidth > innerWidth") != "false" {
		t.Error("the page is wider than a phone")
	}
}
