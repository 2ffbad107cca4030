package plot

import (
	_ "embed"
	"fmt"
	"html/template"
	"strings"
)

//go:embed figure.svg.tmpl
var figureSource string

var figureTemplate = template.Must(template.New("figure").Parse(figureSource))

// RenderSVG returns the plots as one svg element, which is also a complete SVG
// file. It has no script or style sheet, and names and labels in it are escaped.
func RenderSVG(timeline *Timeline) template.HTML {
	var svg strings.Builder
	if err := figureTemplate.Execute(&svg, layOutFigure(timeline)); err != nil {
		panic(fmt.Sprintf("figure.svg.tmpl does not match the figure type: %v", err))
	}
	return template.HTML(svg.String())
}
