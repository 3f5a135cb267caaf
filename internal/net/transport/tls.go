package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
)

// maxRecordBytes is the most plaintext that one TLS record holds.
const maxRecordBytes = 16 << 10

// tlsStream runs crypto/tls over a blocking connection during the handshake, and afterwards over
// memory, so that the loop can encrypt and decrypt without blocking.
type tlsStream struct {
	session *tls.Conn
	records recordConn
}

// recordConn is the net.Conn below a tls.Conn.
type recordConn struct {
	net.Conn
	isDetached bool
	input      []byte
	output     buffer
}

// Read fails with a timeout when it has no input, because crypto/tls can resume after one.
func (c *recordConn) Read(data []byte) (int, error) {
	if !c.isDetached {
		return c.Conn.Read(data)
	}
	if len(c.input) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	size := copy(data, c.input)
	c.input = c.input[size:]
	return size, nil
}

func (c *recordConn) Write(data []byte) (int, error) {
	if !c.isDetached {
		return c.Conn.Write(data)
	}
	c.output.appendBytes(data)
	return len(data), nil
}

// newTLSStream wraps conn with tls.Client or tls.Server.
func newTLSStream(conn net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) *tlsStream {
	stream := &tlsStream{records: recordConn{Conn: conn}}
	stream.session = wrap(&stream.records, config)
	return stream
}

// cloneTLSConfig returns a copy of config with the settings of this protocol, or nil for nil.
func cloneTLSConfig(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.MinVersion = tls.VersionTLS13
	if config.VerifyConnection == nil {
		config.ClientAuth = tls.VerifyClientCertIfGiven
	}
	config.NextProtos = nil
	config.SessionTicketsDisabled = true
	config.DynamicRecordSizingDisabled = true
	return config
}

// detachConnection switches from the connection to memory.
func (s *tlsStream) detachConnection() { s.records.isDetached = true }

// encryptRecords returns the records for plaintext. The caller releases them.
func (s *tlsStream) encryptRecords(plaintext []byte) (buffer, error) {
	_, err := s.session.Write(plaintext)
	records := s.records.output
	s.records.output = buffer{}
	return records, err
}

// decryptRecords appends the content of all complete records to plaintext, and keeps an incomplete one.
func (s *tlsStream) decryptRecords(records []byte, plaintext *buffer) error {
	s.records.input = records
	for {
		plaintext.reserveCapacity(min(len(records)+1, maxRecordBytes))
		length := len(plaintext.data)
		size, err := s.session.Read(plaintext.data[length:cap(plaintext.data)])
		plaintext.data = plaintext.data[:length+size]
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}
