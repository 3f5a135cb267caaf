package deletion

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

const testClusterID = 0xc1

func FuzzDeletionToken(f *testing.F) {
	f.Add(Deletion{Prefix: "k/", StartAfter: "k/1", Timestamp: 9}.EncodeToken(testClusterID))
	f.Add(Deletion{Prefix: "k/"}.EncodeToken(testClusterID + 1))
	f.Add(Deletion{Prefix: "k"}.EncodeToken(testClusterID))
	f.Fuzz(func(t *testing.T, token []byte) {
		deletion, err := DecodeToken(token, "k/", testClusterID)
		if errors.Is(err, kv.ErrInvalid) {
			return
		}
		if decoded, err := DecodeToken(deletion.EncodeToken(testClusterID), "k/", testClusterID); err != nil || decoded != deletion || deletion.Prefix != "k/" {
			t.Fatalf("decoded %+v with error %v, expected %+v with the prefix k/", decoded, err, deletion)
		}
		if _, err := DecodeToken(token, "k/", testClusterID+1); err == nil {
			t.Fatalf("two clusters accept the token %q", token)
		}
	})
}
