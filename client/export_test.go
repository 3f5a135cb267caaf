package client

import "github.com/puckett-rail/puckett/internal/net/driver"

// GetTransactionLoop returns the loop of a new call with transactionID.
func (c *Client) GetTransactionLoop(transactionID string) *driver.Loop {
	return c.getTransactionLoop(transactionID)
}

// GetLoop returns the loop that receives the attempt's steps.
func (t *Txn) GetLoop() *driver.Loop { return t.loop }
