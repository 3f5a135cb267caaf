package api

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/puckett-rail/puckett/internal/net/tokens"
)

var errTokenRevoked = errors.New("the token has been revoked; send the requests that have no result with another one")

// caller is the sender of a request.
type caller struct {
	identity      *tokens.Identity
	remoteAddress string
}

type callerKey struct{}

// AttachCaller returns request with the identity of its sender, which is nil without a valid token.
func AttachCaller(request *http.Request, identity *tokens.Identity) *http.Request {
	request = request.WithContext(context.WithValue(request.Context(), callerKey{}, caller{identity, request.RemoteAddr}))
	if identity != nil && identity.Validity.Done() != nil {
		request.Body = &revocableBody{ReadCloser: request.Body, validity: identity.Validity}
	}
	return request
}

func getCaller(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// GetCaller returns the identity that AttachCaller has put in a request's context.
func GetCaller(ctx context.Context) *tokens.Identity { return getCaller(ctx).identity }

// revocableBody is the body of a request whose token can be revoked. It yields nothing that arrives later.
type revocableBody struct {
	io.ReadCloser
	validity context.Context
}

func (b *revocableBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if byteCount > 0 && b.validity.Err() != nil {
		return 0, errTokenRevoked
	}
	return byteCount, err
}
