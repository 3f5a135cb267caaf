package server

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/node/apiwire"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/kv"
)

func encodeTransactions(transactions []kv.FeedTransaction) (messages []*puckettv1.FeedTransaction, err error) {
	messages = make([]*puckettv1.FeedTransaction, len(transactions))
	for index, transaction := range transactions {
		operations := make([]*puckettv1.Operation, len(transaction.Operations))
		for position := range operations {
			if operations[position], err = apiwire.NewOperationMessage(&transaction.Operations[position]); err != nil {
				return nil, fmt.Errorf("operation %d of transaction %q: %w", position, transaction.TransactionID, err)
			}
		}
		messages[index] = &puckettv1.FeedTransaction{TransactionId: transaction.TransactionID, Timestamp: transaction.Timestamp, Operations: operations}
	}
	return messages, nil
}
