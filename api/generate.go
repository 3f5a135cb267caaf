// Package api holds the protobuf schema of the public API. Its generated Go code is in puckett/v1.
package api

//go:generate go tool -modfile=../tools/buf/go.mod buf lint
//go:generate go tool -modfile=../tools/buf/go.mod buf generate
