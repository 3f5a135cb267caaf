package format

import (
	"strings"
	"testing"

	"github.com/google/uuid"
)

func FuzzGetIDTime(f *testing.F) {
	const valid = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f" // The example of RFC 9562.
	for _, text := range []string{valid, strings.ToUpper(valid), valid + "/refund", strings.Replace(valid, "-7c", "-4c", 1), strings.Replace(valid, "-98", "-c8", 1), ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := uuid.Parse(text)
		isExpected := err == nil && parsed.String() == text && parsed.Version() == 7 && parsed.Variant() == uuid.RFC4122
		idTime, isUUIDv7 := GetIDTime(text)
		if isUUIDv7 != isExpected || isUUIDv7 && !strings.HasPrefix(text, FormatIDTime(idTime)) {
			t.Errorf("GetIDTime(%q) = %d, %t; expected %t, and the time of its first 12 digits", text, idTime, isUUIDv7, isExpected)
		}
	})
}
