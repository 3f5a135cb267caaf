package fileutil

import (
	"log/slog"
	"os"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"
)

const descriptorDirectory = "/proc/self/fd/"

var descriptorPathPattern = regexp.MustCompile(descriptorDirectory + `\d+`)

// PinDirectory returns a descriptor path: one that resolves to the open directory even after a rename or a mount over it.
// It is valid in this process until unpin, even if directory is closed. Without /proc, descriptorPath is "".
func PinDirectory(directory *os.File) (descriptorPath string, unpin func() error, _ error) {
	// A duplicate would share the flock of directory, and the garbage collector could close an os.File.
	descriptor, err := unix.Openat(int(directory.Fd()), ".", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", nil, &os.PathError{Op: "open", Path: directory.Name(), Err: err}
	}
	descriptorPath = descriptorDirectory + strconv.Itoa(descriptor)
	opened, openedErr := directory.Stat()
	if resolved, err := os.Stat(descriptorPath); openedErr != nil || err != nil || !os.SameFile(opened, resolved) {
		descriptorPath = ""
	}
	return descriptorPath, func() error { return unix.Close(descriptor) }, nil
}

// ResolveDescriptorPaths replaces each descriptor path in text with the current path of its directory.
func ResolveDescriptorPaths(text string) string {
	return descriptorPathPattern.ReplaceAllStringFunc(text, func(path string) string {
		if target, err := os.Readlink(path); err == nil {
			return target
		}
		return path
	})
}

type resolvedError struct {
	cause error
	text  string
}

func (e *resolvedError) Error() string { return e.text }
func (e *resolvedError) Unwrap() error { return e.cause }

// ResolveErrorPaths applies ResolveDescriptorPaths to the text of err, which may be nil.
func ResolveErrorPaths(err error) error {
	if err == nil || !descriptorPathPattern.MatchString(err.Error()) {
		return err
	}
	return &resolvedError{cause: err, text: ResolveDescriptorPaths(err.Error())}
}

// ResolveAttributePaths is a slog.HandlerOptions.ReplaceAttr that applies ResolveDescriptorPaths to errors, and to the
// attributes "directory" and "message". Other strings may have a client's text, which must stay unchanged.
func ResolveAttributePaths(_ []string, attribute slog.Attr) slog.Attr {
	switch value := attribute.Value.Any().(type) {
	case string:
		if attribute.Key == "directory" || attribute.Key == "message" {
			return slog.String(attribute.Key, ResolveDescriptorPaths(value))
		}
	case error:
		return slog.Any(attribute.Key, ResolveErrorPaths(value))
	}
	return attribute
}
