package clusterfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
)

func TestActiveFormatIsOneDecimalNumber(t *testing.T) {
	config := &Config{Path: filepath.Join(t.TempDir(), FileName)}
	for content, expected := range map[string]format.Version{"6": 6, "\ufeff6\r\n": 6, " 010\n": 10, "": 0, "six": 0, "6 7": 0, "-6": 0, "262": 0} {
		if err := os.WriteFile(config.GetActiveFormatPath(), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := config.LoadActiveFormat(); actual != expected || (err != nil) != (expected == 0) {
			t.Errorf("%q has the format %d and error %v, expected %d", content, actual, err, expected)
		}
	}
}

func TestActiveFormatOnlyRises(t *testing.T) {
	config := &Config{Path: filepath.Join(t.TempDir(), FileName)}
	for _, step := range []struct{ saved, expected format.Version }{{0, 0}, {7, 7}, {6, 7}} {
		saveErr := config.SaveActiveFormat(step.saved)
		if actual, err := config.LoadActiveFormat(); errors.Join(saveErr, err) != nil || actual != step.expected {
			t.Errorf("after saving %d, the format is %d with error %v, expected %d", step.saved, actual, errors.Join(saveErr, err), step.expected)
		}
	}
}
