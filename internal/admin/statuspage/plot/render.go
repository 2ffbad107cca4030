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
	return renderFigure(layOutFigure(wideWidth, timeline))
}

// RenderNarrowSVG is RenderSVG for a phone's screen.
func RenderNarrowSVG(timeline *Timeline) template.HTML {
	return renderFigure(layOutFigure(narrowWidth, timeline))
}

func renderFigure(f *figure) template.HTML {
	var svg strings.Builder
	if err := figureTemplate.Execute(&svg, f); err != nil {
		panic(fmt.Sprintf("figure.svg.tmpl does not match the figure type: %v", err))
	}
	return template.HTML(svg.String())
}
