package catalog

import (
	"bytes"
	"encoding/json"
	"fmt"
)

const (
	// schemaVersion rises with each change of Document that an earlier build must not rewrite.
	schemaVersion = 1
	// MaxEncodedBytes limits the result of Encode.
	MaxEncodedBytes = 16 << 20
)

type encodedDocument struct {
	SchemaVersion int `json:"schema_version"`
	*Document
}

// Encode returns the document as JSON.
func (d *Document) Encode() ([]byte, error) {
	content, err := json.Marshal(encodedDocument{schemaVersion, d})
	if err != nil {
		return nil, fmt.Errorf("encode the catalog: %w", err)
	}
	return content, nil
}

// Decode returns the valid document in content, which Encode has written. It refuses an unknown field, which a change would drop.
func Decode(content []byte) (*Document, error) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	encoded := encodedDocument{Document: &Document{}}
	err := decoder.Decode(&encoded)
	switch {
	case encoded.SchemaVersion > schemaVersion || err == nil && encoded.SchemaVersion != schemaVersion:
		err = fmt.Errorf("schema_version is %d, expected %d", encoded.SchemaVersion, schemaVersion)
	case err == nil:
		err = encoded.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("decode the catalog: %w", err)
	}
	return encoded.Document, nil
}
