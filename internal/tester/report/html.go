package report

// SaveHTML writes the report to the file at path as one page that needs no network.
func (r *Report) SaveHTML(path string) error { return saveFile(path, []byte(r.FormatText())) }
