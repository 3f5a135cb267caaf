package backup_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

const testKey = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"

func writeKeyFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "backup.key")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func readTestKey(t *testing.T, content string) *backup.Key {
	key, err := backup.ReadKey(writeKeyFile(t, content))
	requireNoError(t, err)
	return key
}

func TestInvalidKeyFileIsRefusedWithoutItsContent(t *testing.T) {
	for content, expected := range map[string]string{
		"": "has 0 digits", testKey[1:]: "has 63 digits", testKey + "00": "has 66 digits", "0x" + testKey: "no hexadecimal digit", testKey + "\n" + testKey: "no hexadecimal digit",
	} {
		if _, err := backup.ReadKey(writeKeyFile(t, content)); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), testKey[2:20]) {
			t.Errorf("key %q has error %v, expected %q and no part of the key", content, err, expected)
		}
	}
}

// writeEncryptedBackup returns a continuous backup with several parts and segments.
func writeEncryptedBackup(t *testing.T, source *clusterfile.Config) backup.Location {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	location, pointCount := backup.Location{Path: t.TempDir(), Key: readTestKey(t, testKey)}, 0
	err := backup.Follow(ctx, source, location, backup.FollowOptions{OnRestorePoint: func(backup.RestorePoint) {
		if pointCount++; pointCount == 3 {
			cancel()
		}
	}})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the follower ended with %v, expected restore points", err)
	}
	return location
}

func TestEncryptedBackup(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, 2).GetConfig()
	c := clienttest.Open(t, source.Path)
	requireNoError(t, c.CreateFeed(t.Context(), kv.Feed{Name: "mail"}))
	commitRound(t, c, 0)
	location := writeEncryptedBackup(t, source)
	for _, path := range findFiles(t, location.Path, "*") {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		const zstdMagicNumber = "\x28\xb5\x2f\xfd"
		if bytes.Contains(content, []byte(zstdMagicNumber)) || bytes.Contains(content, []byte("timestamp")) {
			t.Errorf("%s has plaintext", path)
		}
	}
	t.Run("key files", func(t *testing.T) {
		utf16Key := "\xff\xfe" + strings.Join(strings.Split(testKey+"\r\n", ""), "\x00") + "\x00"
		for _, content := range []string{testKey + "\n", testKey + "\r\n", strings.ToUpper(testKey), "\ufeff" + testKey, utf16Key} {
			requireCommandOutput(t, true, "restore points", "backup", location.Path, "--verify", "--encryption-key-file", writeKeyFile(t, content))
		}
		requireCommandOutput(t, false, "is encrypted, expected its key", "restore", location.Path, t.TempDir())
		wrongKeyPath := writeKeyFile(t, "1"+testKey[1:])
		requireCommandOutput(t, false, "wrong encryption key", "restore", location.Path, t.TempDir(), "--encryption-key-file", wrongKeyPath)
		requireCommandOutput(t, false, "wrong encryption key", "backup", location.Path, "--follow", "--cluster", source.Path, "--encryption-key-file", wrongKeyPath)
	})
	t.Run("every changed object is refused", func(t *testing.T) { testObjectDamage(t, location, writeEncryptedBackup(t, source).Path) })
	t.Run("a generation is restored alone", func(t *testing.T) {
		startFollower(t, source, location.Path, "--copy-interval", "1s", "--encryption-key-file", writeKeyFile(t, testKey))
		alone := backup.Location{Path: filepath.Join(location.Path, "generation-000001"), Key: location.Key}
		var opened *backup.Backup
		waitUntil(t, "the generation opens", func() bool {
			var err error
			opened, err = backup.Open(t.Context(), alone)
			return err == nil
		})
		defer opened.Close()
		requireRestoredState(t, opened, 1, describeState(t, c))
	})
}

// testObjectDamage changes each object in turn. otherDirectory is another backup of the same cluster with the same key.
func testObjectDamage(t *testing.T, location backup.Location, otherDirectory string) {
	paths, otherPaths := findFiles(t, location.Path, "*"), findFiles(t, otherDirectory, "*")
	readFile := func(path string) []byte {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		return content
	}
	for index, path := range paths {
		original := readFile(path)
		altered := slices.Clone(original)
		altered[len(altered)/2] ^= 1
		contents := map[string][]byte{"removed": nil, "altered": altered, "truncated": original[:len(original)-2], "emptied": {}, "extended": append(slices.Clone(original), '0')}
		for _, otherPath := range slices.Concat(paths[:index], paths[index+1:], otherPaths) {
			contents["replaced by "+otherPath] = readFile(otherPath)
		}
		for change, content := range contents {
			if requireNoError(t, os.Remove(path)); content != nil {
				requireNoError(t, os.WriteFile(path, content, 0o600))
			}
			_, openErr := backup.Open(t.Context(), location)
			report, verifyErr := backup.Verify(t.Context(), location)
			if verifyErr = cmp.Or(verifyErr, cmp.Or(report, &backup.Report{}).Damage); !errors.Is(openErr, backup.ErrDamaged) || !errors.Is(verifyErr, backup.ErrDamaged) {
				t.Errorf("%s %s: Open has error %v and Verify %v, expected ErrDamaged", filepath.Base(path), change, openErr, verifyErr)
			}
			requireNoError(t, os.WriteFile(path, original, 0o600))
		}
	}
}

func TestPlaintextBackupIsNotContinuedWithAKey(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS("testdata/format-4-continuous")))
	location := backup.Location{Path: directory, Key: readTestKey(t, testKey)}
	_, openErr := backup.OpenAt(t.Context(), location, time.Now())
	followErr := backup.Follow(t.Context(), clustertest.Start(t, 1).GetConfig(), location, backup.FollowOptions{})
	if !strings.Contains(fmt.Sprint(openErr), "is not encrypted") || !strings.Contains(fmt.Sprint(followErr), "or an encrypted backup") {
		t.Errorf("Open has error %v and Follow %v, expected refusals", openErr, followErr)
	}
}
