package mapping

import (
	"crypto/sha256"
	"fmt"
)

// RowDigest is the SHA-256 hash of a row's Fields. Each contributes 1 if it is NULL, or 0 and its text, and then a zero byte, which no text contains.
type RowDigest [sha256.Size]byte

// ComputeRowDigest takes the texts of a row's Fields, with nil for NULL.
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

// BuildPageDigests is BuildPage with NULL for the Fields, which only describe their source, followed by the row's RowDigest in hexadecimal.
func (f *Family) BuildPageDigests(lastKey []string, rowCount int) Statement {
	s, _ := f.buildPageRows(lastKey, rowCount)
	encoded := joinFormatted(f.Fields, " || ", func(_ int, field Field) string {
		// Unlike a cast to text, concat uses the type's output function.
		return fmt.Sprintf("convert_to(concat(num_nulls(found.%[1]s), found.%[1]s), 'UTF8') || decode('00', 'hex')", QuoteIdentifier(field.Name))
	})
	s.Text = f.buildDescribed("described.*, encode(sha256("+encoded+"), 'hex')", s.Text) + f.buildKeyOrder("found")
	return s
}
