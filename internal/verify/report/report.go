// Package report writes the result of a fault run as one self-contained HTML
// file, with the plots of the live status page and the faults marked.
package report

import (
	"bytes"
	_ "embed"
	"html/template"
	"os"

	"example.com/lodestar/internal/admin/statuspage/plot"
)

// Document is the content of a report file.
type Document struct {
	Title string
	// Subtitle says when the run ended, and on which build.
	Subtitle string
	Timeline *plot.Timeline
	// Text holds the figures and verdicts, and is shown preformatted.
	Text string
}

//go:embed report.html.tmpl
var reportSource string

var reportTemplate = template.Must(template.New("report").Funcs(template.FuncMap{"renderSVG": plot.RenderSVG}).Parse(reportSource))

// WriteFile creates or replaces the file at path.
func WriteFile(path string, document Document) error {
	var content bytes.Buffer
	if err := reportTemplate.Execute(&content, document); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o666)
}
