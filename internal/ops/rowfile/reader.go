package rowfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/transform"

	"github.com/puckett-rail/puckett/kv"
)

const (
	defaultChunkBytes = 2 << 20
	// maxRecordBytes exceeds the longest valid record: a value in which every byte is escaped.
	maxRecordBytes = 8 * kv.MaxValueBytes
	// maxTitleLineCount limits the lines above a CSV header.
	maxTitleLineCount = 20
)

// Options configures a Reader.
type Options struct {
	Format Format
	// Columns maps the names in a CSV header or JSON object to field names or IgnoredColumn. A CSV column
	// without a name is ignored by its number, from 1.
	Columns map[string]string
	// ChunkBytes is the minimum size of every chunk but the last. The default is 2 MiB.
	ChunkBytes int
	// Encoding is a name of the WHATWG Encoding Standard. The default is UTF-8, or UTF-16 with a byte order mark.
	Encoding string
	// KeyTemplate replaces the key column of CSV. Each ${NAME} in it stands for the cell of that column.
	KeyTemplate string
	Numbers     NumberFormat
	// KeepsMin accepts a negative counter without a min. The caller checks it against the min of the existing row.
	KeepsMin bool
}

// Chunk is a sequence of whole records. The chunks of a file depend only on its content and the options.
type Chunk struct {
	// Index counts the chunks of a file from 0.
	Index     int
	firstLine int
	data      []byte
}

// GetText returns the text of the records in UTF-8.
func (c Chunk) GetText() []byte { return c.data }

// Reader splits a file into chunks, which can be parsed in parallel.
type Reader struct {
	keepsMin   bool
	input      *bufio.Reader
	encoding   string
	numbers    numberParser
	chunkBytes int
	// renames is Options.Columns with normalized names.
	renames map[string]string
	// header is nil for JSON Lines.
	header     *csvHeader
	lineCount  int
	chunkCount int
}

type recordVisitor func(line int, text *recordText) error

// NewReader checks the options. For CSV it finds the header and the delimiter.
func NewReader(input io.Reader, options Options) (*Reader, error) {
	buffered := bufio.NewReader(input)
	// The encoding must have a name, because readLine checks only then for input that the decoder has replaced.
	if prefix, _ := buffered.Peek(len("\xff\xfe")); options.Encoding == "" {
		options.Encoding = map[string]string{"\xff\xfe": "utf-16le", "\xfe\xff": "utf-16be"}[string(prefix)]
	}
	decoder, decoderErr := newDecoder(options.Encoding)
	numbers, numberErr := newNumberParser(options.Numbers)
	template, templateErr := parseKeyTemplate(options.KeyTemplate)
	if err := errors.Join(decoderErr, numberErr, templateErr); err != nil {
		return nil, err
	}
	r := &Reader{keepsMin: options.KeepsMin,
		input: bufio.NewReaderSize(transform.NewReader(buffered, decoder), maxRecordBytes), encoding: options.Encoding,
		numbers: numbers, chunkBytes: cmp.Or(options.ChunkBytes, defaultChunkBytes), renames: map[string]string{},
	}
	for name, target := range options.Columns {
		r.renames[normalizeName(name)] = normalizeName(target)
	}
	switch {
	case options.Format == FormatCSV:
		return r, r.readHeader(template)
	case template != nil || options.Numbers != NumberFormat{}:
		return nil, fmt.Errorf("a key template and a number format apply only to CSV, and the format is %s", options.Format)
	}
	return r, nil
}

func newDecoder(name string) (transform.Transformer, error) {
	if name == "" {
		return transform.Nop, nil
	}
	encoding, err := htmlindex.Get(name)
	if err != nil {
		return nil, fmt.Errorf("the encoding is %q, expected a name such as windows-1252, iso-8859-2, shift_jis or utf-16le", name)
	}
	return encoding.NewDecoder(), nil
}

func (r *Reader) readHeader(template *keyTemplate) error {
	var titleLines [][]byte
	for r.header == nil {
		line, err := r.readLine(false)
		switch isLast := len(line) == 0 || r.lineCount > maxTitleLineCount; {
		case err != nil:
			return err
		case isLast && template != nil:
			return fmt.Errorf("no header with the key template's columns %q in the first %d lines", template.columnNames, maxTitleLineCount)
		case isLast:
			return fmt.Errorf("no header with a column named key in the first %d lines: start the file with a line such as key,counter or key,value, or pass --column NAME=key or --key TEMPLATE", maxTitleLineCount)
		}
		if r.header, err = parseCSVHeader(line, r.lineCount, r.renames, template); err != nil {
			return err
		}
		if r.header == nil {
			titleLines = append(titleLines, bytes.Clone(line))
		}
	}
	return r.checkTitleLines(titleLines)
}

// checkTitleLines refuses the lines above the header that may be rows, as in a file that was sorted with its header.
func (r *Reader) checkTitleLines(lines [][]byte) error {
	var lineErrors ErrorList
	for index, line := range lines {
		// A line that does not fit the header is a title.
		_ = r.header.parseChunk(Chunk{firstLine: index + 1, data: line}, func(lineNumber int, text *recordText) error {
			hasContent := text.fields[fieldCounter] != "" || hasText(text.fields[fieldValue]) || text.fields[fieldValueBase64] != ""
			if _, err := text.getOperation(&r.numbers, true); hasContent && (err == nil || isPathKey(text.fields[fieldKey])) {
				lineErrors.AddLineError(lineNumber, fmt.Errorf("a row precedes the header in line %d: move it below the header, or delete it if it is a title", r.header.line))
			}
			return nil
		})
	}
	return lineErrors.GetError()
}

// readLine returns the next line with its terminator, or nothing at the end of the input. Unless the line starts in
// a quoted cell, it removes a byte order mark, which a concatenation of files has at the start of each part.
func (r *Reader) readLine(isInQuotes bool) ([]byte, error) {
	line, err := r.input.ReadSlice('\n')
	if r.lineCount++; !isInQuotes {
		line = bytes.TrimPrefix(line, []byte(byteOrderMark))
	}
	// A program on Windows that writes CRLF in text mode ends its lines with CR CR LF.
	if bytes.HasSuffix(line, []byte("\r\r\n")) && isInQuotes == hasOddQuoteCount(line) {
		line = append(bytes.TrimRight(line, "\r\n"), '\n')
	}
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		err = fmt.Errorf("more than %d bytes without a line feed", maxRecordBytes)
	case err != nil && !errors.Is(err, io.EOF):
	case r.encoding != "" && bytes.ContainsAny(line, "\x00\ufffd"):
		// A decoder replaces invalid input by U+FFFD.
		err = fmt.Errorf("the text is not %s, or has a NUL byte or a replacement character", r.encoding)
	case !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0:
		err = errors.New("the text is not UTF-8, or has a NUL byte: pass its encoding, as in --encoding windows-1252, or save it as UTF-8")
	case r.lineCount == 1 && bytes.IndexByte(bytes.TrimRight(line, "\r\n"), '\r') >= 0:
		err = errors.New("lines end with a carriage return only: save the file with LF or CRLF line endings")
	default:
		return line, nil
	}
	return nil, &LineError{Line: r.lineCount, Err: err}
}

func hasOddQuoteCount(line []byte) bool { return bytes.Count(line, []byte{'"'})%2 == 1 }

// ReadChunk returns the next chunk, or io.EOF.
func (r *Reader) ReadChunk() (Chunk, error) {
	chunk := Chunk{Index: r.chunkCount, firstLine: r.lineCount + 1, data: make([]byte, 0, r.chunkBytes+r.chunkBytes/8)}
	// A chunk ends only outside a quoted cell. After an unmatched quote it ends at a size limit
	// instead, and ParseChunk reports the quote.
	for isInQuotes := false; len(chunk.data) < r.chunkBytes || isInQuotes && len(chunk.data) < r.chunkBytes+maxRecordBytes; {
		line, err := r.readLine(isInQuotes)
		if err != nil {
			return Chunk{}, err
		}
		if len(line) == 0 {
			break
		}
		chunk.data = append(chunk.data, line...)
		if r.header != nil && hasOddQuoteCount(line) {
			isInQuotes = !isInQuotes
		}
	}
	if len(chunk.data) == 0 {
		return Chunk{}, io.EOF
	}
	r.chunkCount++
	return chunk, nil
}

// ParseChunk calls visit with each record, which is valid only during the call. It continues after an
// error, from visit too, and returns all in an *ErrorList. It is safe for concurrent use, also with ReadChunk.
func (r *Reader) ParseChunk(chunk Chunk, visit func(*Record) error) error {
	var record Record
	visitOperation := func(line int, text *recordText) (err error) {
		record = Record{Line: line, HasMin: text.fields[fieldMin] != "", HasMax: text.fields[fieldMax] != "", MayBeLabel: text.mayBeLabel, keyCells: text.keyCells}
		if record.Operation, err = text.getOperation(&r.numbers, r.keepsMin); err != nil {
			return err
		}
		return visit(&record)
	}
	if r.header == nil {
		return parseJSONLines(chunk, r.renames, visitOperation)
	}
	return r.header.parseChunk(chunk, visitOperation)
}
