package mapping

import (
	"strconv"
	"strings"
)

var arrayEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

var literalEscaper = strings.NewReplacer(`\`, `\\`, `'`, `''`)

// QuoteIdentifier returns name as an SQL identifier.
func QuoteIdentifier(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// QuoteIdentifiers returns names as a list of SQL identifiers.
func QuoteIdentifiers(names []string) string {
	return joinFormatted(names, ", ", func(_ int, name string) string { return QuoteIdentifier(name) })
}

// FormatArray returns the text of an array parameter.
func FormatArray(elements []string) string {
	return "{" + joinFormatted(elements, ",", func(_ int, element string) string { return quoteElement(element) }) + "}"
}

// FormatNumbers returns the text of an array parameter.
func FormatNumbers[T ~uint32](numbers []T) string {
	return "{" + joinFormatted(numbers, ",", func(_ int, number T) string { return strconv.FormatUint(uint64(number), 10) }) + "}"
}

// quoteElement quotes exactly the elements that array_out does.
func quoteElement(element string) string {
	if element != "" && !strings.EqualFold(element, "NULL") && !strings.ContainsAny(element, "\"\\{}, \t\n\r\v\f") {
		return element
	}
	return `"` + arrayEscaper.Replace(element) + `"`
}

// quoteLiteral returns text as an SQL string, whatever standard_conforming_strings is.
func quoteLiteral(text string) string { return "E'" + literalEscaper.Replace(text) + "'" }

func joinFormatted[T any](elements []T, separator string, format func(index int, element T) string) string {
	texts := make([]string, len(elements))
	for index, element := range elements {
		texts[index] = format(index, element)
	}
	return strings.Join(texts, separator)
}
