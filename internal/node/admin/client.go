package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/puckett-rail/puckett/internal/disk/diskfault"
)

const maxResponseBytes = 16 << 20

// Client calls one node. It sets no timeout: give each context a deadline.
type Client struct {
	// BaseURL is the scheme, host and port of the node's HTTP port.
	BaseURL string
	// Token, if set, is sent as a bearer token.
	Token string
	// HTTPClient is shared by the clients of a cluster. Nil selects http.DefaultClient.
	HTTPClient *http.Client
}

var _ Node = Client{}

// GetStatus implements Node.
func (c Client) GetStatus(ctx context.Context) (Status, error) {
	return queryJSON[Status](ctx, c, http.MethodGet, StatusPath)
}

// GetDigest implements Node.
func (c Client) GetDigest(ctx context.Context) (Digest, error) {
	return queryJSON[Digest](ctx, c, http.MethodGet, digestPath)
}

// ForceRejoin implements Node.
func (c Client) ForceRejoin(ctx context.Context) error {
	_, err := c.sendRequest(ctx, http.MethodPost, forceRejoinPath, nil)
	return err
}

// SetFaults implements Node.
func (c Client) SetFaults(ctx context.Context, faults Faults) error {
	_, err := sendJSON(ctx, c, http.MethodPut, faultsPath, faults)
	return err
}

// ResetConnections implements Node.
func (c Client) ResetConnections(ctx context.Context) error {
	_, err := c.sendRequest(ctx, http.MethodPost, resetConnectionsPath, nil)
	return err
}

// CutPower implements Node.
func (c Client) CutPower(ctx context.Context) (diskfault.PowerLoss, error) {
	return queryJSON[diskfault.PowerLoss](ctx, c, http.MethodPost, powerLossPath)
}

// CheckReadiness fails unless ReadyPath answers 200. Gateways serve it too.
func (c Client) CheckReadiness(ctx context.Context) error {
	_, err := c.sendRequest(ctx, http.MethodGet, ReadyPath, nil)
	return err
}

// GetCPUProfile records the node's CPU profile for the given time, and returns it in pprof format.
func (c Client) GetCPUProfile(ctx context.Context, seconds int) ([]byte, error) {
	return c.sendRequest(ctx, http.MethodGet, fmt.Sprintf("%sprofile?seconds=%d", profilePath, seconds), nil)
}

// sendJSON is sendRequest with the encoding of request as the body.
func sendJSON[T any](ctx context.Context, c Client, method, path string, request T) ([]byte, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("%s %s%s: encode request: %w", method, c.BaseURL, path, err)
	}
	return c.sendRequest(ctx, method, path, body)
}

func queryJSON[T any](ctx context.Context, c Client, method, path string) (T, error) {
	var result T
	body, err := c.sendRequest(ctx, method, path, nil)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(body, &result); err != nil {
		return result, fmt.Errorf("%s %s%s: decode response: %w", method, c.BaseURL, path, err)
	}
	return result, nil
}

// sendRequest returns the body of a successful response.
func (c Client) sendRequest(ctx context.Context, method, path string, requestBody []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.BaseURL+path, bytes.NewReader(requestBody))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	httpClient := c.HTTPClient
	if httpClient == nil {
		httpClient = http.DefaultClient
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s %s: read response: %w", method, request.URL, err)
	case response.StatusCode == http.StatusNotImplemented:
		return nil, fmt.Errorf("%s %s: %w", method, request.URL, ErrFaultInjectionDisabled)
	case response.StatusCode == http.StatusUnauthorized, response.StatusCode == http.StatusForbidden:
		return nil, fmt.Errorf("%w: %s %s: %s: %s", ErrDenied, method, request.URL, response.Status, bytes.TrimSpace(body))
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s %s: %s: %s", method, request.URL, response.Status, bytes.TrimSpace(body))
	}
	return body, nil
}
