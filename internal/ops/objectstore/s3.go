package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/retry"
)

const (
	// The attempts at one request span about 5 s. One that the server rejects as invalid or unauthorized gets maxRejectionCount.
	maxAttemptCount, maxRejectionCount = 10, 3
	minRetryDelay, maxRetryDelay       = 20 * time.Millisecond, 2 * time.Second
	// A download times out after requestTimeout without a byte.
	requestTimeout    = 10 * time.Second
	listTimeout       = 2 * time.Minute
	deleteConcurrency = 16
)

var errTimeout = errors.New("the server has not responded in time")

// bucketStore has the objects whose keys are prefix and a name. It uses no multipart upload, so a crash leaves no hidden parts.
type bucketStore struct {
	client      *minio.Core
	credentials *credentials.Credentials
	// rejectedLease is the writer's lease while its last renewal is a conflict, and otherwise nil.
	rejectedLease atomic.Pointer[lease]
	// prefix is empty or ends with a slash.
	bucket, prefix string
}

func openBucket(location string) (_ Store, err error) {
	b := &bucketStore{credentials: newCredentials()}
	b.bucket, b.prefix, _ = strings.Cut(strings.TrimRight(strings.TrimPrefix(location, s3Scheme), "/"), "/")
	if err := s3utils.CheckValidBucketName(b.bucket); err != nil {
		return nil, fmt.Errorf("location is %q, expected s3://BUCKET/PREFIX: %w", location, err)
	}
	if b.prefix != "" {
		// Servers differ in whether they normalize such a key, so two prefixes could name one location.
		if !fs.ValidPath(b.prefix) || b.prefix == "." {
			return nil, fmt.Errorf(`location is %q, expected a prefix in UTF-8 without an empty, "." or ".." element`, location)
		}
		b.prefix += "/"
	}
	b.client, err = newS3Client(b.credentials)
	return b, err
}

func (b *bucketStore) GetPath(name string) string {
	return s3Scheme + path.Join(b.bucket, b.prefix, name)
}

// sendRequest repeats attempt until it succeeds, or fails with fs.ErrNotExist or ErrConflict.
func (b *bucketStore) sendRequest(ctx context.Context, operation, name string, attempt func() error) error {
	for attemptCount, rejectionCount := 1, 0; ; attemptCount++ {
		err := attempt()
		response, _ := errors.AsType[minio.ErrorResponse](err)
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case response.Code == minio.NoSuchKey:
			return fmt.Errorf("%s %s: %w", operation, b.GetPath(name), fs.ErrNotExist)
		case response.StatusCode == http.StatusPreconditionFailed:
			return fmt.Errorf("%s %s: %w", operation, b.GetPath(name), ErrConflict)
		case errors.Is(err, errNoCredentials), slices.Contains([]int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound}, response.StatusCode):
			// The credentials may have been rotated.
			b.credentials.Expire()
			rejectionCount++
		}
		if attemptCount == maxAttemptCount || rejectionCount == maxRejectionCount {
			kind := ErrUnavailable
			if response.Code == "SlowDown" || response.StatusCode == http.StatusTooManyRequests {
				kind = fmt.Errorf("%w: %w", kind, ErrThrottled)
			}
			// The cause is not wrapped, so that no caller takes it for the end of a file or of its own context.
			return fmt.Errorf("%w: %s %s: %s", kind, operation, b.GetPath(name), strings.TrimSpace(response.Code+" "+err.Error()))
		}
		delay := min(minRetryDelay<<(attemptCount-1), maxRetryDelay)
		if err := retry.Sleep(ctx, delay/2+rand.N(delay/2)); err != nil {
			return err
		}
	}
}

// sendWithTimeout is sendRequest with a timeout for each attempt.
func (b *bucketStore) sendWithTimeout(ctx context.Context, operation, name string, timeout time.Duration, attempt func(context.Context) error) error {
	return b.sendRequest(ctx, operation, name, func() error {
		ctx, cancel := context.WithTimeoutCause(ctx, timeout, errTimeout)
		defer cancel()
		return attempt(ctx)
	})
}

func (b *bucketStore) Put(ctx context.Context, name string, content []byte, expected Version) (version Version, _ error) {
	if l := b.rejectedLease.Load(); l != nil && name != leaseName {
		if err := l.Confirm(ctx); err != nil {
			return Absent, err
		}
	}
	options := minio.PutObjectOptions{DisableContentSha256: true} // This disables the chunked signature, which not all servers support.
	if expected == Absent {
		options.SetMatchETagExcept("*")
	} else if expected != AnyVersion {
		options.SetMatchETag(string(expected))
	}
	// A bucket with Object Lock requires the MD5.
	md5Digest, sha256Digest := md5.Sum(content), sha256.Sum256(content)
	u := &upload{content: content}
	err := b.sendRequest(ctx, "write", name, func() error {
		ctx, body, finishAttempt := u.startAttempt(ctx)
		defer finishAttempt()
		info, err := b.client.PutObject(ctx, b.bucket, b.prefix+name, body, int64(len(content)),
			base64.StdEncoding.EncodeToString(md5Digest[:]), hex.EncodeToString(sha256Digest[:]), options)
		if version = Version(info.ETag); err == nil && version == Absent {
			return errors.New("the response has no ETag")
		}
		return err
	})
	if !errors.Is(err, ErrConflict) && !errors.Is(err, fs.ErrNotExist) {
		return version, err
	}
	// An attempt whose response was lost conflicts with its own repetition.
	stored, version, err := ReadObject(ctx, b, name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(stored, content) {
		return Absent, fmt.Errorf("write %s: %w", b.GetPath(name), ErrConflict)
	}
	return version, err
}

// listObjects returns the keys that begin with the store's prefix and namePrefix, each up to its next slash.
func (b *bucketStore) listObjects(ctx context.Context, namePrefix string) (objects []minio.ObjectInfo, _ error) {
	err := b.sendWithTimeout(ctx, "list", namePrefix, listTimeout, func(ctx context.Context) error {
		objects = nil
		for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix + namePrefix}) {
			if object.Err != nil {
				return object.Err
			}
			objects = append(objects, object)
		}
		// The iterator stops without an error when ctx ends.
		return context.Cause(ctx)
	})
	return objects, err
}

func (b *bucketStore) List(ctx context.Context, directory string) (entries []Entry, _ error) {
	if directory != "" {
		directory += "/"
	}
	objects, err := b.listObjects(ctx, directory)
	if err != nil {
		return nil, err
	}
	for _, object := range objects {
		name, isDirectory := strings.CutSuffix(strings.TrimPrefix(object.Key, b.prefix+directory), "/")
		// A console creates a directory as an object with an empty name.
		if name != "" && !strings.HasPrefix(name, lockNamePrefix) {
			entries = append(entries, Entry{Name: name, IsDirectory: isDirectory, Version: Version(strings.Trim(object.ETag, `"`))})
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, nil
}

func (b *bucketStore) Delete(ctx context.Context, names ...string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(deleteConcurrency)
	for _, name := range names {
		group.Go(func() error {
			err := b.sendWithTimeout(ctx, "delete", name, requestTimeout, func(ctx context.Context) error {
				return b.client.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{})
			})
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func (b *bucketStore) Open(ctx context.Context, name string) (io.ReadCloser, Version, error) {
	d := &download{store: b, ctx: ctx, name: name}
	if err := b.sendRequest(ctx, "read", name, d.openBody); err != nil {
		return nil, Absent, err
	}
	return d, d.version, nil
}

// download continues at its offset after a connection has failed or stalled.
type download struct {
	store             *bucketStore
	ctx               context.Context
	name              string
	version           Version
	offset, byteCount int64
	// body is nil after a failure. cancel ends its request.
	body   io.ReadCloser
	cancel context.CancelCauseFunc
}

func (d *download) startTimeout() *time.Timer {
	cancel := d.cancel
	return time.AfterFunc(requestTimeout, func() { cancel(errTimeout) })
}

func (d *download) openBody() error {
	var options minio.GetObjectOptions
	if d.offset > 0 {
		if err := options.SetRange(d.offset, 0); err != nil {
			return err
		}
	}
	var ctx context.Context
	ctx, d.cancel = context.WithCancelCause(d.ctx)
	defer d.startTimeout().Stop()
	body, info, _, err := d.store.client.GetObject(ctx, d.store.bucket, d.store.prefix+d.name, options)
	if err == nil && d.version == Absent {
		d.version, d.byteCount = Version(info.ETag), info.Size
	}
	if d.body = body; err == nil && (Version(info.ETag) != d.version || info.Size < 0 || info.Size != d.byteCount-d.offset) {
		err = fmt.Errorf("the response has %d bytes of version %s, expected %d of version %s", info.Size, info.ETag, d.byteCount-d.offset, d.version)
	}
	if err != nil {
		return errors.Join(err, d.Close())
	}
	return nil
}

func (d *download) Read(buffer []byte) (byteCount int, _ error) {
	if d.offset == d.byteCount {
		return 0, io.EOF
	}
	err := d.store.sendRequest(d.ctx, "read", d.name, func() (err error) {
		if d.body == nil {
			if err := d.openBody(); err != nil {
				return err
			}
		}
		defer d.startTimeout().Stop()
		if byteCount, err = d.body.Read(buffer); err != nil {
			err = errors.Join(err, d.Close())
		}
		if d.offset += int64(byteCount); byteCount > 0 {
			return nil
		}
		return err
	})
	return byteCount, err
}

func (d *download) Close() (err error) {
	if d.body != nil {
		err, d.body = d.body.Close(), nil
	}
	d.cancel(nil)
	return err
}
