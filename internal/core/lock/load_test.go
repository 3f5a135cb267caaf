package lock

import (
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

func TestLoadDelaysOnlyItsRequestAndKeepsALaterWrite(t *testing.T) {
	source := &counterSource{value: 5, maximum: 9, loads: map[string]func(){}}
	f := &fixture{Table: NewTable(1, source, getTestTraits)}
	loading, released := newTestRequest(1, kv.Add("a", 1), kv.Add("b", 1)), newTestRequest(2, kv.Add("a", 1))
	for _, r := range []*testRequest{loading, released} {
		if f.BuildClaims(&r.Request); f.LoadCachedRows(&r.Request) {
			t.Fatal("LoadCachedRows returned true for rows that are not cached")
		}
		f.BeginLoads(&r.Request)
	}
	f.ReleaseRequest(&released.Request)
	blind := f.prepareRequest(3, kv.PutCounter("a", 7, 0, 9))
	if blind.verdict != Granted {
		t.Fatalf("verdict of a put beside a loading request is %d, expected %d", blind.verdict, Granted)
	}
	f.CommitWrites(&blind.Request, 2, func(Write, uint64) {})
	for index, key := range []string{"a", "b"} {
		source.loads[key]()
		if f.DispatchEvents(); loading.loadedCount != index || released.loadedCount != 0 {
			t.Fatalf("%d and %d calls of HandleLoaded after row %q, expected %d and 0", loading.loadedCount, released.loadedCount, key, index)
		}
	}
	if row, _ := f.PeekRow("a"); row.Counter != 7 {
		t.Errorf("counter is %d, expected the 7 that was put during the load", row.Counter)
	}
}
