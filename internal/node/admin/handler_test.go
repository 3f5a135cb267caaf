package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/diskfault"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

// fakeNode stores faults, and fails the other commands.
type fakeNode struct {
	Node
	status Status
}

func (n *fakeNode) GetStatus(context.Context) (Status, error) { return n.status, nil }

func (*fakeNode) GetDigest(context.Context) (Digest, error) { return Digest{Hash: 1<<64 - 1}, nil }

func (*fakeNode) ForceRejoin(context.Context) error { return errors.New("not waiting") }

func (n *fakeNode) SetFaults(_ context.Context, faults Faults) error {
	n.status.Faults = faults
	return nil
}

func (*fakeNode) ResetConnections(context.Context) error { return ErrFaultInjectionDisabled }

func (*fakeNode) CutPower(context.Context) (diskfault.PowerLoss, error) {
	return diskfault.PowerLoss{LostBytes: 7}, nil
}

func TestClientReturnsResultsAndErrorsOfNode(t *testing.T) {
	node := &fakeNode{status: Status{Address: 4, Status: replica.Status{Role: replica.RoleLeader, Term: 3}}}
	server := httptest.NewServer(NewHandler(node))
	defer server.Close()
	client, ctx := Client{BaseURL: server.URL}, t.Context()
	faults := Faults{
		Network: transport.Faults{DropInbound: []wire.Address{1}}, Disk: diskfault.Faults{IsFull: true}, ClockOffset: time.Hour,
	}
	expected := node.status
	expected.Faults = faults
	if err := client.SetFaults(ctx, faults); err != nil {
		t.Fatal(err)
	}
	if status, err := client.GetStatus(ctx); err != nil || !reflect.DeepEqual(status, expected) {
		t.Errorf("status %+v and error %v, expected %+v", status, err, expected)
	}
	if digest, err := client.GetDigest(ctx); err != nil || digest.Hash != 1<<64-1 {
		t.Errorf("digest %+v and error %v, expected the highest hash", digest, err)
	}
	if loss, err := client.CutPower(ctx); err != nil || loss.LostBytes != 7 {
		t.Errorf("loss %+v and error %v, expected 7 lost bytes", loss, err)
	}
	if err := client.ForceRejoin(ctx); err == nil || !strings.Contains(err.Error(), "not waiting") {
		t.Errorf("error %v, expected that of the node", err)
	}
	if err := client.ResetConnections(ctx); !errors.Is(err, ErrFaultInjectionDisabled) {
		t.Errorf("error %v, expected %v", err, ErrFaultInjectionDisabled)
	}
}

func TestHandlerStatusCodes(t *testing.T) {
	handler := NewHandler(&fakeNode{})
	for _, c := range []struct {
		method, path, body string
		expectedCode       int
		expectedText       string
	}{
		{http.MethodGet, powerLossPath, "", http.StatusMethodNotAllowed, ""},
		{http.MethodPut, faultsPath, `{"disk": {"is_ful": true}}`, http.StatusBadRequest, "is_ful"},
		{http.MethodGet, profilePath + "goroutine?debug=1", "", http.StatusOK, "goroutine profile"},
	} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(c.method, c.path, strings.NewReader(c.body)))
		if body, _ := io.ReadAll(recorder.Body); recorder.Code != c.expectedCode || !strings.Contains(string(body), c.expectedText) {
			t.Errorf("%s %s: %d %q, expected %d with %q", c.method, c.path, recorder.Code, body, c.expectedCode, c.expectedText)
		}
	}
}
