package mapping

import (
	"crypto/sha256"
	"fmt"
)

// RowDigest is the SHA-256 hash of a row's Fields. Each contributes 1 if it is NULL, or 0 and its text, and then a zero byte, which no text contains.
type RowDigest [sha256.Size]byte

// ComputeRowDigest takes a result of GetTexts, with nil for NULL.
func ComputeRowDigest(texts [][]byte) RowDigest {
	hash := sha256.New()
	for _, text := range texts {
		prefix := "0"
		if text == nil {
			prefix = "1"
		}
		hash.Write([]byte(prefix))
		hash.Write(text)
		hash.Write([]byte{0})
	}
	return RowDigest(hash.Sum(nil))
}

// BuildPageDigests is BuildPage with two columns: a NULL that names the table, and the row's RowDigest in hexadecimal.
// That of a row with a large value is zero, which matches no row.
func (f *Family) BuildPageDigests(lastKey []string, rowCount int) Statement {
	s := f.buildPageRows(lastKey, rowCount)
	encoded := joinFormatted(f.Fields, " || ", func(_ int, field Field) string {
		// Unlike a cast to text, concat uses the type's output function.
		return fmt.Sprintf("convert_to(concat(num_nulls(found.%[1]s), found.%[1]s), 'UTF8') || decode('00', 'hex')", QuoteIdentifier(field.Name))
	})
	if f.filter != nil {
		encoded += " || convert_to(concat(0, " + f.buildMatchColumn() + "), 'UTF8') || decode('00', 'hex')"
	}
	s.Text = f.buildDescribed("described.*, CASE WHEN "+f.buildLargeValueCheck()+" THEN repeat('0', 64) ELSE encode(sha256("+encoded+"), 'hex') END", s.Text) + f.buildKeyOrder("found")
	return s
}
