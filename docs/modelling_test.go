package docs_test

import (
	"os"
	"strings"
	"testing"
)

// recipeScenario calls the shell functions that modelling.md defines. The committed order gives the
// rider's limit and the stock row capacity for a wrong cancellation.
const recipeScenario = `
puckett commit put_counter s/12/3 100 0 500 put_counter w/alice 10000 0 none
limit=9
buy bought 1
# => committed id=bought
buy bought 1
# => committed id=bought ... duplicate
buy bought 2 || true
# => already used with other operations
buy unaffordable 3 || true
# => rejected ... reason=below_minimum key=w/alice
puckett outcome --resolve resolved || true
buy resolved 4 || true
# => aborted ... aborted
for order in absent unaffordable resolved; do
  refund "refund-$order" "$order" 100 || true
  cancel "cancel-$order" "$order" 7500 || true
done
puckett get w/alice s/12/3 'limit/{alice}/12'
# => w/alice 2500 s/12/3 97 max=500 limit/{alice}/12 3

refund partial bought 500
refund partial bought 500
# => committed id=partial ... committed id=partial ... duplicate
cancel stale-remainder bought 7500 || true
# => rejected ... reason=above_maximum key=refund/{bought}
cancel first bought 7000
cancel first bought 7000
# => committed id=first ... committed id=first ... duplicate
buy bought 1
# => committed id=bought ... duplicate
buy another 5
cancel second bought 0 || true
# => rejected id=second ... reason=row_exists key=cancel/{bought}
refund late bought 1 || true
# => rejected id=late ... reason=above_maximum
puckett get w/alice s/12/3 'limit/{alice}/12'
# => w/alice 2500 s/12/3 97 max=500 limit/{alice}/12 3
`

// raceScenario runs each recipe concurrently with itself, under equal and under different IDs.
const raceScenario = `
race() { # COMMAND, in which $n is 1, 1, 2, 2, 3 and 3
  { for n in 1 1 2 2 3 3; do eval "$1" 2>/dev/null & done; wait; } | cut -d' ' -f1 | sort | uniq -c
}
expire_cart() { # RIDER
  cart=$(puckett id)
  take_seat "$cart" "$1" hold 1ms
  until puckett outcome "$cart" | grep hold_state=expired; do sleep 0.1; done
}
puckett commit put_counter s/40/0 100 0 100 put_counter w/alice 50000 0 none delete 'limit/{alice}/12'
limit=4
expire_cart ann
race 'pay card-$n $cart ann'
# => 2 capture 4 void
for timeout in 1ms 20ms 1h; do
  cart=$(puckett id)
  take_seat "$cart" ann hold $timeout
  race 'pay card-$n $cart ann'
done
# => 2 capture 4 void ... 2 capture 4 void ... 2 capture 4 void
expire_cart max
for _ in 1 2 3 4; do take_seat "$(puckett id)" max; done
race 'pay card-$n $cart max'
# => 6 void
puckett get s/40/0 'limit/{ann}/40' 'limit/{max}/40'
# => s/40/0 92 max=100 limit/{ann}/40 4 limit/{max}/40 4

race 'buy raced-$n 6'
# => 2 committed 4 rejected
order=$(puckett scan 'history/{alice}/6/' | grep -o 'raced-.')
race 'refund raced-refund-$n $order 4500'
# => 2 committed 4 rejected
race 'cancel raced-cancel-$n $order 3000'
# => 2 committed 4 rejected
puckett get w/alice s/12/3 'limit/{alice}/12'
# => w/alice 50000 s/12/3 97 max=500 limit/{alice}/12 0
`

func TestRecipesWithAbsentRejectedRepeatedAndRacingOrders(t *testing.T) {
	const lastCommand = "puckett cluster down demo\n"
	page, err := os.ReadFile("modelling.md")
	if err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(string(page), lastCommand); count != 1 {
		t.Fatalf("the page has %q %d times, expected once", lastCommand, count)
	}
	runPage(t, strings.Replace(string(page), lastCommand, recipeScenario+raceScenario+lastCommand, 1), t.TempDir())
}
