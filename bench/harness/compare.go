package harness

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Figure is one measured quantity of one run. Its name is a column heading, with the unit.
type Figure struct {
	Name  string
	Value float64
}

// Contender is one row of a comparison.
type Contender struct {
	Name string
	// Measure makes one timed run. It returns an error if any reply was wrong.
	Measure func(ctx context.Context) ([]Figure, error)
}

// NewScopedContender returns a contender that stops whatever each run has started.
func (e *Env) NewScopedContender(name string, measure func(context.Context) ([]Figure, error)) Contender {
	return Contender{Name: name, Measure: func(ctx context.Context) (figures []Figure, err error) {
		err = e.RunScoped(func() error {
			figures, err = measure(ctx)
			return err
		})
		return figures, err
	}}
}

// Results holds the figures of every run of a comparison.
type Results struct {
	contenderNames, figureNames []string
	values                      map[[2]string][]float64
}

// Compare runs the contenders in turn, --repeats times, and prints the median and range of each figure.
func (e *Env) Compare(ctx context.Context, title string, contenders ...Contender) (*Results, error) {
	results := &Results{}
	for range e.Repeats {
		for _, contender := range contenders {
			figures, err := contender.Measure(ctx)
			if err == nil {
				err = context.Cause(ctx)
			}
			if err != nil {
				return nil, fmt.Errorf("%s: %s: %w", title, contender.Name, err)
			}
			results.Add(contender.Name, figures...)
		}
	}
	results.Print(e.Output, title)
	return results, nil
}

// Add records one run.
func (r *Results) Add(contenderName string, figures ...Figure) {
	if r.values == nil {
		r.values = map[[2]string][]float64{}
	}
	if !slices.Contains(r.contenderNames, contenderName) {
		r.contenderNames = append(r.contenderNames, contenderName)
	}
	for _, figure := range figures {
		if !slices.Contains(r.figureNames, figure.Name) {
			r.figureNames = append(r.figureNames, figure.Name)
		}
		cell := [2]string{contenderName, figure.Name}
		r.values[cell] = append(r.values[cell], figure.Value)
	}
}

// GetMedian returns the median of a contender's figure, or NaN if it has none.
func (r *Results) GetMedian(contenderName, figureName string) float64 {
	values := slices.Sorted(slices.Values(r.values[[2]string{contenderName, figureName}]))
	if len(values) == 0 {
		return math.NaN()
	}
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// Print writes a Markdown table whose cells are "median (minimum-maximum)".
func (r *Results) Print(output io.Writer, title string) {
	fmt.Fprintf(output, "| %s | %s |\n| --- |%s\n", title, strings.Join(r.figureNames, " | "), strings.Repeat(" ---: |", len(r.figureNames)))
	for _, contenderName := range r.contenderNames {
		fmt.Fprintf(output, "| %s |", contenderName)
		for _, figureName := range r.figureNames {
			values := r.values[[2]string{contenderName, figureName}]
			if len(values) > 0 {
				fmt.Fprintf(output, " %s", FormatNumber(r.GetMedian(contenderName, figureName)))
			}
			if len(values) > 1 {
				fmt.Fprintf(output, " (%s-%s)", FormatNumber(slices.Min(values)), FormatNumber(slices.Max(values)))
			}
			fmt.Fprint(output, " |")
		}
		fmt.Fprintln(output)
	}
	fmt.Fprintln(output)
}

// FormatNumber returns value with at least three significant digits. A value
// just below 100 keeps enough decimals to differ from it, as a percentage must.
func FormatNumber(value float64) string {
	decimalCount := 0
	switch magnitude := math.Abs(value); {
	case magnitude > 99 && magnitude < 100:
		decimalCount = 1 - int(math.Floor(math.Log10(100-magnitude)))
	case magnitude > 0 && magnitude < 100:
		decimalCount = 2 - int(math.Floor(math.Log10(magnitude)))
	}
	return strconv.FormatFloat(value, 'f', decimalCount, 64)
}
