package fileutil_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

func TestMessagesNameTheCurrentPathOfAPinnedDirectory(t *testing.T) {
	path := t.TempDir()
	directory, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	descriptorPath, unpin, err := fileutil.PinDirectory(directory)
	if err = errors.Join(err, directory.Close(), os.Rename(path, path+"-renamed")); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unpin() })
	const expectedText = "-renamed/absent"
	absentPath := filepath.Join(descriptorPath, "absent")
	_, statErr := os.Stat(absentPath)
	if err := fileutil.ResolveErrorPaths(statErr); !errors.Is(err, os.ErrNotExist) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("the error is %v, expected os.ErrNotExist with %q", err, expectedText)
	}
	var output strings.Builder
	slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{ReplaceAttr: fileutil.ResolveAttributePaths})).Info("stat", "directory", absentPath, "error", statErr, "action", absentPath)
	if strings.Count(output.String(), expectedText) != 2 || !strings.Contains(output.String(), "action="+absentPath) {
		t.Errorf("the log entry is %q, expected %q in directory and error, and an unchanged action", output.String(), expectedText)
	}
}
