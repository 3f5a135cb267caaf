// Package browsertest opens pages in a headless Chromium for tests.
package browsertest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// The widths of a window, in CSS pixels.
const (
	PhoneWidth   = 360
	DesktopWidth = 1300
)

const (
	windowHeight = 700
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

// Page is a tab of a browser that ends with the test. Its methods fail the test on any error.
type Page struct {
	t   *testing.T
	ctx context.Context
}

// NewPage starts a browser that accepts any certificate. Without Chromium it skips the test, as clustertest.FindProgram does.
func NewPage(t *testing.T, width int64) Page {
	t.Helper()
	path := clustertest.FindProgram(t, "chromium")
	ctx, cancel := chromedp.NewContext(context.WithoutCancel(t.Context()),
		chromedp.WithAllocatorOptions(chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.IgnoreCertErrors))
	t.Cleanup(cancel)
	page := Page{t, ctx}
	page.RunActions(chromedp.EmulateViewport(width, windowHeight))
	return page
}

// OpenTab opens url in another tab of the same browser.
func (p Page) OpenTab(url string) Page {
	p.t.Helper()
	ctx, cancel := chromedp.NewContext(p.ctx)
	p.t.Cleanup(cancel)
	tab := Page{p.t, ctx}
	tab.OpenURL(url)
	return tab
}

// RunActions runs the actions in order.
func (p Page) RunActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, actions...); err != nil {
		p.t.Fatal(err)
	}
}

// OpenURL returns once the page has loaded.
func (p Page) OpenURL(url string) {
	p.t.Helper()
	p.RunActions(chromedp.Navigate(url))
}

// EvaluateScript returns the value of a JavaScript expression as a string.
func (p Page) EvaluateScript(expression string) string {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	if err != nil {
		p.t.Fatalf("evaluate %s: %v", expression, err)
	}
	return value
}

// WaitUntil returns once a JavaScript expression is truthy.
func (p Page) WaitUntil(expression string) {
	p.t.Helper()
	for deadline := time.Now().Add(waitTimeout); p.EvaluateScript("Boolean("+expression+")") != "true"; time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			p.t.Fatalf("%s is false after %v, and the page shows:\n%s", expression, waitTimeout, p.EvaluateScript("document.body.innerText"))
		}
	}
}

// WaitForText returns once the visible text of the element at selector matches a regular expression.
func (p Page) WaitForText(selector, pattern string) {
	p.t.Helper()
	p.WaitUntil(fmt.Sprintf("new RegExp(%q).test(document.querySelector(%q)?.innerText)", pattern, selector))
}

// RequireLegibleCharts requires that the page is no wider than the window, and that it has chart labels,
// all of which are at least 11 pixels high, inside the window and apart from each other.
func (p Page) RequireLegibleCharts() {
	p.t.Helper()
	problems := p.EvaluateScript(`(() => {
		const labels = [...document.querySelectorAll("svg text")].filter((label) => label.getBoundingClientRect().width > 0);
		const isOverlap = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
		const problems = labels.flatMap((label) => {
			const box = label.getBoundingClientRect();
			const isCovered = labels.some((other) => other !== label && isOverlap(box, other.getBoundingClientRect()));
			const isLegible = box.height >= 11 && box.left >= 0 && box.right <= innerWidth && !isCovered;
			return isLegible ? [] : ["label " + label.textContent + " is at " + JSON.stringify(box)];
		});
		if (labels.length === 0) problems.push("the page has no chart labels");
		if (document.documentElement.scrollWidth > innerWidth) problems.push("the page is wider than the window");
		return problems.join("\n");
	})()`)
	if problems != "" {
		p.t.Error(problems)
	}
}
