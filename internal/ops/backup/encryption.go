package backup

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/tink-crypto/tink-go/v2/streamingaead/subtle"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Each object is a ciphertext of Tink's streaming AEAD "AES-GCM-HKDF", which derives a key for the object from a random salt.
const (
	encryptionName     = "tink-aes256-gcm-hkdf-sha256-64k"
	keyBytes           = 32
	cipherSegmentBytes = 64 << 10
)

// Key encrypts and authenticates the objects of a backup.
type Key struct {
	path   string
	secret []byte
	cipher *subtle.AESGCMHKDF
}

// ReadKey reads a file with 64 hexadecimal digits, such as the output of 'openssl rand -hex 32'.
func ReadKey(path string) (*Key, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	if err != nil {
		return nil, err
	}
	// No message may quote the content.
	const expectation = "expected 64 hexadecimal digits, such as the output of 'openssl rand -hex 32'"
	text := strings.TrimSpace(string(content))
	secret, err := hex.DecodeString(text)
	if _, isInvalid := errors.AsType[hex.InvalidByteError](err); isInvalid {
		return nil, fmt.Errorf("%s has a character that is no hexadecimal digit, %s", path, expectation)
	} else if len(text) != 2*keyBytes {
		return nil, fmt.Errorf("%s has %d digits, %s", path, len(text), expectation)
	}
	cipher, err := subtle.NewAESGCMHKDF(secret, "SHA256", keyBytes, cipherSegmentBytes, 0)
	return &Key{path: path, secret: secret, cipher: cipher}, err
}

// computeID returns a public value that distinguishes a wrong key from damage.
func (k *Key) computeID(backupID string) string {
	digest := hmac.New(sha256.New, k.secret)
	digest.Write([]byte("key_id/" + backupID))
	return hex.EncodeToString(digest.Sum(nil)[:8])
}

func (k *Key) encrypt(plaintext, associatedData []byte) ([]byte, error) {
	output := bytes.NewBuffer(make([]byte, 0, len(plaintext)+len(plaintext)/1024+128))
	writer, err := k.cipher.NewEncryptingWriter(output, associatedData)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(plaintext)
	err = errors.Join(err, writer.Close())
	return output.Bytes(), err
}

func (k *Key) decrypt(ciphertext, associatedData []byte) ([]byte, error) {
	reader, err := k.cipher.NewDecryptingReader(bytes.NewReader(ciphertext), associatedData)
	if err != nil {
		return nil, err
	}
	output := bytes.NewBuffer(make([]byte, 0, len(ciphertext)+bytes.MinRead))
	_, err = io.Copy(output, reader)
	return output.Bytes(), err
}
