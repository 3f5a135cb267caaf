package checker

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

// Each history has one cycle, among calls that connect its keys to many others.
func TestCrossCheckNamesTheCallsOfACycle(t *testing.T) {
	absent := func(key string) []kv.Entry { return []kv.Entry{{Key: key}} }
	for name, c := range map[string]struct {
		build    func(b *builder)
		expected []string
	}{
		"write skew of three": {func(b *builder) {
			b.addTransact(500, 520, "a", newCommitted(510), absent("x"), kv.Put("y", nil))
			b.addTransact(501, 521, "b", newCommitted(511), absent("y"), kv.Put("z", nil))
			b.addTransact(502, 522, "c", newCommitted(512), absent("z"), kv.Put("x", nil))
		}, []string{`transaction "a"`, `transaction "b"`, `transaction "c"`}},
		"long fork": {func(b *builder) {
			b.addPut(500, 590, "x", 510)
			b.addPut(500, 591, "y", 511)
			b.addRead(510, 520, 512, kv.Entry{Key: "x", Row: newBytes("", 510)}, kv.Entry{Key: "y"})
			b.addRead(530, 540, 513, kv.Entry{Key: "x"}, kv.Entry{Key: "z"})
		}, []string{"at timestamp 512", "at timestamp 513", `transaction "x"`}},
		"lost commit": {func(b *builder) {
			b.addCommit(500, 520, "a", newCommitted(510), kv.Put("x", nil))
		}, []string{`transaction "a"`, "final row: x = absent"}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder()
			for index := range 100 {
				id := fmt.Sprint("other", index)
				b.addTransact(2*index+1, 2*index+2, id, newCommitted(uint64(index+2)), []kv.Entry{{Key: "x"}, {Key: "y"}}, kv.Put(id, nil))
				b.finalRows[id] = newBytes("", uint64(index+2))
			}
			c.build(b)
			violations := Check(b.finishHistory(), Options{CrossCheck: true}).Violations
			evidence := violations[slices.IndexFunc(violations, func(v Violation) bool { return v.Property == PropertyCrossCheck })].Evidence
			if !slices.EqualFunc(evidence[1:], c.expected, strings.Contains) {
				t.Errorf("the counterexample is\n%s\nexpected exactly the calls %q", strings.Join(evidence, "\n"), c.expected)
			}
		})
	}
}
