package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestKnownIssueSeatsOfAnExpiredHoldAreShownAsOwn(t *testing.T) {
	cluster, handler := startCheckout(t)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	page := openBrowser(t, server.URL)
	page.waitForText("#connection", "live")
	page.clickElement("hold")
	page.waitForText("main .own", "1,2")
	cluster.ExpireAllHolds()
	page.waitForText("h2", "Coach 1: 32 free,Coach 2: 32 free,Coach 3: 32 free")
	runSteps(t, handler, step{"PUT", "/orders/1", `{"wallet":"alice","train":12,"from":0,"to":1,"seats":3}`, http.StatusOK, `"seat_numbers":[1,2,3]`})
	page.waitForText("h2", "Coach 1: 29 free,Coach 2: 32 free,Coach 3: 32 free")
	var violation error
	if ownCount := page.evaluateScript(`document.querySelectorAll("main .own").length`); ownCount != "0" {
		violation = fmt.Errorf("%s seats of another order are shown as own, expected 0", ownCount)
	}
	knownbug.ExpectFailure(t, "The example's seat map misleads", violation)
}
