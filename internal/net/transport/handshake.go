package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// A handshake has three steps, and the dialer speaks first in each:
//
//  1. Preambles, in plaintext so that a mismatch can be named: protocol versions, cluster ID,
//     node count and whether TLS follows.
//  2. The TLS handshake, if configured.
//  3. A hello with both addresses, and the token or the dialer's host, answered by a welcome that may be a refusal.
const (
	maxHandshakeBytes = 4 << 10
	handshakeTimeout  = 3 * time.Second
	// keepAliveInterval frees idle connections to a dead host.
	keepAliveInterval = 30 * time.Second
)

// refusalErrors maps a welcome's refusal code to its error.
var refusalErrors = [...]error{nil, ErrWrongCluster, ErrUnauthenticated}

const (
	codeAccepted uint8 = iota
	codeWrongCluster
	codeUnauthenticated
)

func isRefusal(err error) bool {
	return errors.Is(err, ErrWrongCluster) || errors.Is(err, ErrUnauthenticated) || errors.Is(err, ErrWrongProtocol)
}

type hello struct {
	// from is wire.FirstClientAddress for a client.
	from, to       wire.Address
	token, clockID string
	// host is that of a node in its own cluster file, and empty for a client.
	host string
}

type welcome struct {
	code            uint8
	reason, clockID string
}

// handshake is a connection on its way to an endpoint.
type handshake struct {
	config *Config
	// nodeAddresses is the current list, in which hosts may have been replaced since the start.
	nodeAddresses []string
	conn          *net.TCPConn
	stream        io.ReadWriter // conn, or the TLS session
	tls           *tlsStream

	local, remote wire.Address
	role          wire.Role
	isOutgoing    bool
	sharesClock   bool
}

// runHandshake runs exchange, which is handshake.runDialerSide or runListenerSide, and closes h.conn
// if it fails or ctx ends first.
func runHandshake(ctx context.Context, h *handshake, exchange func() error) error {
	h.stream = h.conn
	stopClosing := context.AfterFunc(ctx, h.closeConnection)
	defer stopClosing()
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: keepAliveInterval, Interval: keepAliveInterval}
	err := errors.Join(h.conn.SetDeadline(time.Now().Add(handshakeTimeout)),
		h.conn.SetKeepAliveConfig(keepAlive), setSocketOptions(h.conn))
	if err == nil {
		err = exchange()
	}
	if err == nil {
		err = h.conn.SetDeadline(time.Time{})
	}
	if err != nil {
		h.closeConnection()
		return err
	}
	if h.tls != nil {
		h.tls.detachConnection()
	}
	return nil
}

func (h *handshake) closeConnection() { _ = h.conn.Close() }

// runDialerSide is the dialer's side.
func (h *handshake) runDialerSide(serverName string) error {
	tlsConfig := h.config.DialTLS
	if err := h.writePreamble(tlsConfig != nil); err != nil {
		return err
	}
	if err := h.readPreamble(tlsConfig != nil); err != nil {
		return err
	}
	if tlsConfig != nil && tlsConfig.ServerName == "" {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.ServerName = serverName
	}
	if err := h.startTLS(tlsConfig, tls.Client); err != nil {
		return err
	}
	request := hello{from: h.local, to: h.remote, token: h.config.Token, clockID: hostClockID}
	if !h.local.IsClient() {
		request.host = getHost(h.nodeAddresses[getNode(h.local)])
	}
	if err := h.writeBlock(encodeHello(request)); err != nil {
		return err
	}
	block, err := h.readBlock()
	if err != nil {
		return classifyTLSError(err) // in TLS 1.3, this read reports a refused client certificate
	}
	answer, err := decodeWelcome(block)
	if err != nil {
		return fmt.Errorf("%w: welcome: %w", ErrWrongProtocol, err)
	}
	if answer.code != codeAccepted {
		return fmt.Errorf("%w: %s", refusalErrors[answer.code], answer.reason)
	}
	h.compareClocks(answer.clockID)
	return nil
}

// runListenerSide is the listener's side.
func (h *handshake) runListenerSide() error {
	tlsConfig := h.config.ListenTLS
	err := h.readPreamble(tlsConfig != nil)
	if err == nil || isRefusal(err) {
		err = errors.Join(err, h.writePreamble(tlsConfig != nil))
	}
	if err != nil {
		return err
	}
	if err := h.startTLS(tlsConfig, tls.Server); err != nil {
		return err
	}
	block, err := h.readBlock()
	if err != nil {
		return err
	}
	request, err := decodeHello(block)
	if err != nil {
		return fmt.Errorf("%w: hello: %w", ErrWrongProtocol, err)
	}
	h.local, h.remote = request.to, request.from
	h.compareClocks(request.clockID)
	code, reason := h.authorizePeer(&request)
	err = h.writeBlock(encodeWelcome(welcome{code, reason, hostClockID}))
	if code != codeAccepted {
		return fmt.Errorf("%w: %s", refusalErrors[code], reason)
	}
	return err
}

// authorizePeer checks a hello, and sets the role of a client.
func (h *handshake) authorizePeer(request *hello) (code uint8, reason string) {
	switch {
	case h.remote.IsClient():
		h.role = wire.RoleAdmin
		if h.config.Authorize != nil {
			h.role = h.config.Authorize(request.token)
		}
		if h.role == wire.RoleNone {
			return codeUnauthenticated, "the token is missing or not valid for this cluster"
		}
	case h.tls != nil && len(h.tls.session.ConnectionState().PeerCertificates) == 0:
		return codeUnauthenticated, fmt.Sprintf("node %v presented no certificate", getNode(h.remote))
	case int(getNode(h.remote)) >= len(h.config.NodeAddresses):
		return codeWrongCluster, fmt.Sprintf("node %v is outside a cluster of %d nodes", getNode(h.remote), len(h.config.NodeAddresses))
	case request.host != getHost(h.nodeAddresses[getNode(h.remote)]):
		// A replaced machine that comes back would otherwise take the connections of its replacement.
		return codeWrongCluster, fmt.Sprintf("node %v is on host %q in its own cluster file, and on host %q in that of node %v",
			getNode(h.remote), request.host, getHost(h.nodeAddresses[getNode(h.remote)]), h.config.Self)
	}
	if getNode(h.local) != h.config.Self || h.remote.IsClient() && isRelay(h.local) {
		return codeWrongCluster, fmt.Sprintf("reached node %v, expected node %v", h.config.Self, getNode(h.local))
	}
	return codeAccepted, ""
}

// compareClocks also compares the IP addresses, because cloned virtual machines share a boot ID.
func (h *handshake) compareClocks(remoteClockID string) {
	h.sharesClock = hostClockID != "" && remoteClockID == hostClockID && isSameHost(h.conn)
}

func isSameHost(conn net.Conn) bool {
	local, _ := conn.LocalAddr().(*net.TCPAddr)
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
	return local != nil && remote != nil && (remote.IP.IsLoopback() || remote.IP.Equal(local.IP))
}

// startTLS does nothing if config is nil.
func (h *handshake) startTLS(config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) error {
	if config == nil {
		return nil
	}
	h.tls = newTLSStream(h.conn, config, wrap)
	h.stream = h.tls.session
	return classifyTLSError(h.tls.session.Handshake())
}

// classifyTLSError wraps a failed verification, local or remote, in ErrUnauthenticated.
func classifyTLSError(err error) error {
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	opError, isOpError := errors.AsType[*net.OpError](err)
	if isUnverified || isOpError && opError.Op == "remote error" {
		return fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	return err
}

func (h *handshake) writeBlock(block []byte) error {
	var output buffer
	defer output.releaseStorage()
	appendFrame(&output, &frameHeader{}, block)
	_, err := h.stream.Write(output.data)
	return err
}

// readBlock reads exactly one frame, and returns its body.
func (h *handshake) readBlock() ([]byte, error) {
	frame := make([]byte, frameHeaderBytes+maxHandshakeBytes)
	if _, err := io.ReadFull(h.stream, frame[:frameHeaderBytes]); err != nil {
		return nil, err
	}
	bodyLength := getBodyLength(frame)
	if bodyLength > maxHandshakeBytes {
		return nil, fmt.Errorf("%w: handshake frame of %d bytes exceeds %d", ErrWrongProtocol, bodyLength, maxHandshakeBytes)
	}
	frame = frame[:frameHeaderBytes+bodyLength]
	if _, err := io.ReadFull(h.stream, frame[frameHeaderBytes:]); err != nil {
		return nil, err
	}
	body, _, err := decodeFrame(frame, &frameHeader{})
	return body, err
}

func encodeHello(message hello) []byte {
	block := codec.AppendUint(nil, uint64(message.from))
	block = codec.AppendUint(block, uint64(message.to))
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(block, message.token), message.clockID), message.host)
}

func decodeHello(block []byte) (hello, error) {
	reader := codec.NewReader(block)
	message := hello{
		from: wire.Address(reader.ReadUint()), to: wire.Address(reader.ReadUint()),
		token: reader.ReadString(), clockID: reader.ReadString(), host: reader.ReadString(),
	}
	return message, reader.Finish()
}

func encodeWelcome(message welcome) []byte {
	return codec.AppendBytes(codec.AppendBytes([]byte{message.code}, message.reason), message.clockID)
}

func decodeWelcome(block []byte) (welcome, error) {
	reader := codec.NewReader(block)
	message := welcome{code: reader.ReadUint8(), reason: reader.ReadString(), clockID: reader.ReadString()}
	if int(message.code) >= len(refusalErrors) {
		reader.Fail()
	}
	return message, reader.Finish()
}
