package api

import (
	"strings"
	"testing"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/kv"
)

func TestEnumsMatchDataModel(t *testing.T) {
	for number := int32(1); number < 20; number++ {
		for _, c := range []struct{ schemaName, modelName string }{
			{puckettv1.Status_name[number], kv.Status(number).String()},
			{puckettv1.FailureReason_name[number], kv.FailureReason(number).String()},
			{puckettv1.RefusalReason_name[number], kv.RefusalReason(number).String()},
		} {
			if c.schemaName != c.modelName && (c.schemaName != "" || !strings.HasPrefix(c.modelName, "invalid")) {
				t.Errorf("value %d is %q in the schema and %q in package kv", number, c.schemaName, c.modelName)
			}
		}
	}
}
