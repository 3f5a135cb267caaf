package storage

import (
	"context"
	"testing"
)

// cancelingContext is a canceled context that has not yet canceled its children.
type cancelingContext struct{ context.Context }

func (cancelingContext) Err() error { return context.Canceled }

func TestJobErrorDuringCloseIsNotFatal(t *testing.T) {
	store := &DiskStore{ctx: cancelingContext{t.Context()}, config: Config{OnFatal: func(err error) { t.Errorf("OnFatal received %v, expected no call", err) }}}
	<-store.startJob("rewrite tables", func(context.Context) error { return store.ctx.Err() }).done
}
