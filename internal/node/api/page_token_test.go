package api

import "testing"

func FuzzPageToken(f *testing.F) {
	f.Add(uint64(1), "k/", "1", scanIdentity{clusterID: 1, prefix: "k/"}.encodePageToken("k/2"))
	f.Fuzz(func(t *testing.T, clusterID uint64, prefix, suffix, arbitraryToken string) {
		scan := scanIdentity{clusterID: clusterID, prefix: prefix}
		lastKeys := []string{prefix + suffix}
		if lastKey, err := scan.decodePageToken(arbitraryToken); err == nil {
			lastKeys = append(lastKeys, lastKey)
		}
		for _, expected := range lastKeys {
			if actual, err := scan.decodePageToken(scan.encodePageToken(expected)); err != nil || actual != expected {
				t.Fatalf("decoded %q with error %v, expected %q", actual, err, expected)
			}
		}
	})
}
