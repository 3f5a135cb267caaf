# The example's seat map misled riders

**Found by:** the independent test of the web pages in Chromium.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A double click on "Hold seats" bought them, and one on "Pay" held two more. | The next button appeared at the position of the last. | All buttons keep their positions, and are disabled instead of hidden. | `TestSecondClickSendsNoRequest` |
| Enter created a second hold, and a reload forgot the first. | A hidden submit button still submits, and the cart was only a variable. | The booking is a state machine that is saved in `sessionStorage` before each request. | `TestEnterAndReloadKeepTheHold`, `TestReloadRepeatsAnUnconfirmedRequest` |
| A silent stream stayed "live". | The page ignored missing heartbeats. | It is dimmed after 3 s, and reconnects after 7 s. | `TestSilentStreamIsMarkedAndReplaced` |
| Another wallet's seats were "yours". | Bits have no owner, and the page never asked again. | It reads the hold or order when its seats change, and every 2 s, because a release and a sale can share one update. | `TestSeatsOfAnExpiredHoldAreNotShownAsOwn`, `TestSeatsOfARefundedOrderAreNotShownAsOwn` |
| With six tabs, a hold never finished. | Each event stream took one of the browser's six HTTP/1.1 connections. | The stream is a WebSocket, and requests have a timeout and a message. | `TestSixthTabHoldsSeats` |
| A repeated payment of a refunded order was `purchased`. | The answer came from the recorded outcome alone. | A duplicate reads the order, and is `order_refunded` with status 410. | `TestCheckout` |

Closing the streams of hidden tabs would fail with six windows, and a shared worker with six trains.

**Cost.** A visible page with a booking reads it every 2 s. A closed tab still forgets its hold, which then expires.
