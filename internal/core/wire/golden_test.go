package wire_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/tester/golden"
	"github.com/puckett-rail/puckett/internal/tester/wiretest"
	"github.com/puckett-rail/puckett/kv"
)

func decodeMessage[T any, P message[T]](encoded []byte) (any, []byte, error) {
	var value T
	if err := P(&value).Decode(encoded); err != nil {
		return nil, nil, err
	}
	return value, P(&value).Append(nil), nil
}

// getFlagVariants returns a copy of the request for each Boolean of its body, with only that one cleared.
// A sample with all flags set would not show that two have been exchanged.
func getFlagVariants(method wire.Method) (variants []wire.Request) {
	for field := range reflect.TypeOf(method.NewBody()).Elem().Fields() {
		if field.Type.Kind() == reflect.Bool {
			request := wiretest.NewSampleRequest(method)
			reflect.ValueOf(request.Body).Elem().FieldByIndex(field.Index).SetBool(false)
			variants = append(variants, request)
		}
	}
	return variants
}

func TestClientProtocolMatchesItsGoldenFiles(t *testing.T) {
	var suite golden.Suite
	addRequest := suite.AddDecoder("request", func(encoded []byte) (any, []byte, error) {
		var request wire.Request
		if err := request.Decode(encoded); err != nil {
			return nil, nil, err
		}
		return []any{request.GetMethod(), request.ID, request.Timeout, request.MinTimestamp, request.Owner, request.Epoch, request.Body}, request.Append(nil), nil
	})
	for _, sample := range getSampleRequests() {
		for index, request := range append([]wire.Request{sample}, getFlagVariants(sample.GetMethod())...) {
			addRequest(fmt.Sprintf("%v-%d", request.GetMethod(), index), request.Append(nil))
		}
	}
	addResponse := suite.AddDecoder("response", decodeMessage[wire.Response])
	for _, response := range append(getSampleResponses(),
		wire.Response{Method: wire.MethodCommit, Outcome: kv.Outcome{IsDuplicate: true}}, wire.Response{Method: wire.MethodCommit, IsCongested: true},
		wire.Response{Method: wire.MethodBounds, Bounds: []kv.Bounds{{MayBeCounter: true}}}) {
		addResponse(fmt.Sprintf("%v-%d", response.Method, response.Code), response.Append(nil))
	}
	addReport := suite.AddDecoder("call-report", decodeMessage[wire.CallReport])
	for index, report := range getSampleCallReports() {
		addReport(index, report.Append(nil))
	}
	suite.CheckFiles(t, golden.ClientProtocol, int(transport.GetBuildVersions().Client.Max))
}
