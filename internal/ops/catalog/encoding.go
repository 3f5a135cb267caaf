package catalog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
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

// encodedTrailer is a second JSON value, which follows encodedDocument unless it is empty. The previous release ignores it, and drops it
// with its next change, so it needs no format.
type encodedTrailer struct {
	PreviousVoters [][]Host `json:"previous_voters"`
}

// EncodeConfirmed returns the document as one JSON value, without PreviousVoters. A confirmed document does not need those.
func (d *Document) EncodeConfirmed() ([]byte, error) {
	content, err := json.Marshal(encodedDocument{schemaVersion, d})
	if err != nil {
		return nil, fmt.Errorf("encode the catalog: %w", err)
	}
	return content, nil
}

// Encode returns the result of EncodeConfirmed, and then any encodedTrailer.
func (d *Document) Encode() ([]byte, error) {
	content, err := d.EncodeConfirmed()
	if err != nil || len(d.PreviousVoters) == 0 {
		return content, err
	}
	trailer, err := json.Marshal(encodedTrailer{d.PreviousVoters})
	return slices.Concat(content, []byte("\n"), trailer), err
}

// CloneForPreviousRelease returns a copy without the content that the previous release refuses or ignores.
func (d *Document) CloneForPreviousRelease() *Document {
	clone := d.Clone()
	clone.ForcedRecoveries, clone.PreviousVoters = nil, nil
	for index := range clone.Hosts {
		clone.Hosts[index].IsZoneProvisional = false
	}
	if clone.HasInterimCatalog() {
		clone.Catalog = Group{}
	}
	return clone
}

// EncodeFile returns the content of clusterfile.CatalogFileName. A gateway of the previous release may get that file after the
// finalization, and reads only its first JSON value. So CloneForPreviousRelease precedes a document with content of format 7.
func (d *Document) EncodeFile() ([]byte, error) {
	content, err := d.Encode()
	if err != nil {
		return nil, err
	}
	compatible, err := d.CloneForPreviousRelease().Encode()
	if err != nil || bytes.HasPrefix(content, compatible) {
		return content, err
	}
	return slices.Concat(compatible, []byte("\n"), content), nil
}

// DecodeFile is Decode for the result of EncodeFile.
func DecodeFile(content []byte) (*Document, error) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	if decoder.Decode(new(json.RawMessage)) == nil {
		var second encodedDocument
		if rest := content[decoder.InputOffset():]; decoder.Decode(&second) == nil && second.SchemaVersion > 0 {
			content = rest
		}
	}
	return Decode(content)
}

// Decode returns the valid document in content, which Encode has written. It refuses an unknown field, which a change would drop.
func Decode(content []byte) (*Document, error) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	encoded := encodedDocument{Document: &Document{}}
	err := decoder.Decode(&encoded)
	if err == nil && decoder.More() {
		var trailer encodedTrailer
		err = decoder.Decode(&trailer)
		encoded.PreviousVoters = trailer.PreviousVoters
	}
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
