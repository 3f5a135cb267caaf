// Package placement records where each replica runs.
//
// Every move of a replica raises its generation, and a higher generation always replaces a lower one.
// So processes can exchange locations in any order and still agree. See journal/moving-replicas.md.
package placement

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"
	"strconv"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9_.-]{0,251}[A-Za-z0-9])?$`)

// Location is the address of one instance of a replica.
type Location struct {
	Generation replica.Generation `json:"generation"`
	Host       string             `json:"host"`
	HTTPPort   int                `json:"http_port"`
	BinaryPort int                `json:"binary_port"`
}

// GetBinaryAddress returns the HOST:PORT for peers and the Go SDK.
func (l Location) GetBinaryAddress() string {
	return net.JoinHostPort(l.Host, strconv.Itoa(l.BinaryPort))
}

// GetHTTPAddress returns the HOST:PORT of the public API and of administration.
func (l Location) GetHTTPAddress() string { return net.JoinHostPort(l.Host, strconv.Itoa(l.HTTPPort)) }

// Validate fails unless a process could connect to both ports of the location.
func (l Location) Validate() error {
	if err := ValidateHost(l.Host); err != nil {
		return fmt.Errorf("host %q: %w", l.Host, err)
	}
	if min(l.HTTPPort, l.BinaryPort) < 1 || max(l.HTTPPort, l.BinaryPort) > math.MaxUint16 {
		return fmt.Errorf("http_port %d and binary_port %d, expected 1 to %d", l.HTTPPort, l.BinaryPort, math.MaxUint16)
	}
	if l.Generation > replica.MaxGeneration {
		return fmt.Errorf("generation %d, expected at most %d", l.Generation, replica.MaxGeneration)
	}
	return nil
}

// ValidateHost fails unless host is a host name, or an IP address that a peer can connect to.
func ValidateHost(host string) error {
	switch address, err := netip.ParseAddr(host); {
	case err != nil && !hostNamePattern.MatchString(host):
		return errors.New("address is neither an IP address nor a host name; it must not include a port")
	case address.IsUnspecified():
		return errors.New("address must be one that peers can connect to; set listen_address to bind all interfaces")
	}
	return nil
}

// Entry is the location of one node.
type Entry struct {
	Node wire.Address `json:"node"`
	Location
}

// AppendEntries appends the binary encoding of entries to buffer.
func AppendEntries(buffer []byte, entries []Entry) []byte {
	buffer = codec.AppendCount(buffer, len(entries))
	for _, entry := range entries {
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(entry.Node)), uint64(entry.Generation))
		buffer = codec.AppendCount(codec.AppendCount(codec.AppendBytes(buffer, entry.Host), entry.HTTPPort), entry.BinaryPort)
	}
	return buffer
}

// ReadEntries reads the output of AppendEntries. The result does not share the reader's memory. An
// invalid location fails the reader.
func ReadEntries(reader *codec.Reader) (entries []Entry) {
	for range reader.ReadCount() {
		entry := Entry{Node: wire.Address(reader.ReadBounded(math.MaxInt32)), Location: Location{
			Generation: replica.Generation(reader.ReadBounded(math.MaxInt32)), Host: string(reader.ReadBytes()),
			HTTPPort: reader.ReadBounded(math.MaxUint16), BinaryPort: reader.ReadBounded(math.MaxUint16),
		}}
		if entry.Validate() != nil {
			reader.Fail()
			return nil
		}
		entries = append(entries, entry)
	}
	return entries
}
