package rowfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxListedErrorCount limits the errors that an ErrorList keeps.
const maxListedErrorCount = 20

// LineError is an error in the input.
type LineError struct {
	Line int
	Err  error
}

// Error names the line and the cause.
func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// Unwrap returns the cause.
func (e *LineError) Unwrap() error { return e.Err }

// ErrorList counts errors in the input, and keeps those with the lowest lines. The zero value is empty.
type ErrorList struct { //nolint:errname // It is a list.
	first []*LineError
	count int
}

// AddError adds a *LineError or the content of an *ErrorList, and returns any other error.
func (l *ErrorList) AddError(err error) error {
	if list, isList := errors.AsType[*ErrorList](err); isList {
		l.first, l.count = append(l.first, list.first...), l.count+list.count
	} else if lineErr, isLineErr := errors.AsType[*LineError](err); isLineErr {
		l.first, l.count = append(l.first, lineErr), l.count+1
	} else {
		return err
	}
	slices.SortStableFunc(l.first, func(a, b *LineError) int { return cmp.Compare(a.Line, b.Line) })
	l.first = l.first[:min(len(l.first), maxListedErrorCount)]
	return nil
}

// AddLineError gives err the number of line, unless it has one. It ignores nil.
func (l *ErrorList) AddLineError(line int, err error) {
	if err != nil && l.AddError(err) != nil {
		_ = l.AddError(&LineError{Line: line, Err: err})
	}
}

// GetError returns l, or nil if it is empty.
func (l *ErrorList) GetError() error {
	if l.count == 0 {
		return nil
	}
	return l
}

// Error puts each of several errors on its own line, and ends with their count.
func (l *ErrorList) Error() string {
	if l.count == 1 {
		return l.first[0].Error()
	}
	var text strings.Builder
	for _, err := range l.first {
		fmt.Fprintf(&text, "\n  %v", err)
	}
	if fmt.Fprintf(&text, "\n%d errors", l.count); l.count > len(l.first) {
		fmt.Fprintf(&text, ", of which these are the first %d", len(l.first))
	}
	return text.String()
}

// Unwrap returns the errors that the list has kept.
func (l *ErrorList) Unwrap() (causes []error) {
	for _, err := range l.first {
		causes = append(causes, err)
	}
	return causes
}
