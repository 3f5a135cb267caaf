package client_test

import (
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/format"
)

// The tests of the Node.js and Python clients have the same values.
func TestDerivedIDIsTheSameInEveryLanguage(t *testing.T) {
	for parentID, expected := range map[string]string{"019a0b1c-2d3e-7f40-8152-636475869708": "019a0b1c-2d3e-7079-a82e-5c53e2624b4b", "order-1": "order-1/rückgabe"} {
		if actual := client.DeriveTransactionID(parentID, "rückgabe"); actual != expected {
			t.Errorf("the ID derived from %q is %q, expected %q", parentID, actual, expected)
		}
	}
}

func TestDerivedIDExpiresWithItsParent(t *testing.T) {
	for range 100 {
		parentID := client.NewTransactionID()
		derivedID := client.DeriveTransactionID(parentID, "pay")
		parentTime, _ := format.GetIDTime(parentID)
		if idTime, isUUIDv7 := format.GetIDTime(derivedID); !isUUIDv7 || idTime != parentTime || derivedID == client.DeriveTransactionID(parentID, "cancel") {
			t.Fatalf("the ID derived from %q is %q, expected a UUIDv7 with the same time that depends on the label", parentID, derivedID)
		}
	}
}
