package scan

import (
	"strings"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

type importIDCall struct {
	exchange.ResponseCounter
	router         *exchange.Router
	spec           exchange.Spec
	page           wire.ScanRequest
	transactionIDs []string
	done           func([]string, error)
}

// ListImportIDs returns the transaction IDs that start with tag and have a stored outcome. There are
// none unless tag starts with keyspace.ImportIDPrefix.
func (s *Scanner) ListImportIDs(options exchange.Options, tag string, done func([]string, error)) {
	call := &importIDCall{ResponseCounter: exchange.ResponseCounter{RemainingCount: 1}, router: s.router, done: done}
	call.spec = exchange.Spec{Scope: s.router.NewScope(options), Handler: call}
	call.page = wire.ScanRequest{Prefix: keyspace.OutcomePrefix + tag, Limit: kv.MaxScanRowCount}
	call.requestPage()
}

func (c *importIDCall) requestPage() {
	part := getSlotPart(c.router.GetKeyspace(), keyspace.GetSlot(c.page.Prefix))
	c.spec.Shard, c.page.Slots = part.shard, part.slots
	c.router.StartExchange(c.spec, &wire.Request{Body: &c.page})
}

func (c *importIDCall) HandleResponse(_ int, response *wire.Response, _ bool) {
	if response.Code == wire.CodeWrongShard {
		c.requestPage()
		return
	}
	for _, stored := range response.StoredRows {
		c.transactionIDs = append(c.transactionIDs, strings.Clone(strings.TrimPrefix(stored.Key, keyspace.OutcomePrefix)))
	}
	if c.page.StartKey = response.NextKey; response.NextKey != "" {
		c.requestPage()
		return
	}
	c.AcceptResponse(response, 0, 0)
	c.done(c.transactionIDs, c.Err)
}
