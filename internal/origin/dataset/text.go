package dataset

import (
	"math/bits"
	"strconv"
)

// vocabularyBits gives product text 8,191 different words.
const vocabularyBits = 13

// appendTextValue appends a decimal price, a decimal stock or a JSON catalog entry of
// about size bytes. state seeds its content.
func appendTextValue(destination []byte, familyIndex, size int, state uint64) []byte {
	number := generateWord(&state)
	switch Families[familyIndex] {
	case "price":
		return strconv.AppendFloat(destination, float64(number%100_000)/100, 'f', 2, 64)
	case "stock":
		return strconv.AppendUint(destination, number%1000, 10)
	default:
		return appendCatalogEntry(destination, size, &state)
	}
}

func appendCatalogEntry(destination []byte, size int, state *uint64) []byte {
	const titleBytes, suffix = 32, `"}`
	end := len(destination) + size - len(suffix)
	destination = appendWords(append(destination, `{"title":"`...), titleBytes, state)
	destination = strconv.AppendUint(append(destination, `","seller_id":`...), generateWord(state)%1_000_000, 10)
	destination = strconv.AppendUint(append(destination, `,"category_id":`...), generateWord(state)%2000, 10)
	destination = strconv.AppendUint(append(destination, `,"image":"/images/`...), generateWord(state), 16)
	destination = append(destination, `.jpg","description":"`...)
	return append(appendWords(destination, end-len(destination), state), suffix...)
}

// appendWords appends size bytes of synthetic words whose frequencies follow Zipf's
// law. As in a natural language, the frequent words are the short ones.
func appendWords(destination []byte, size int, state *uint64) []byte {
	const consonants, vowels = "bcdfghklmnprstvw", "aeiouaeo"
	end := len(destination) + max(size, 0)
	for len(destination) < end {
		draw := generateWord(state)
		rank := (1<<63 | draw) >> (63 - uint16(draw)%vocabularyBits)
		syllableCount := 1 + bits.Len64(rank)/4
		letters := generateWord(&rank)
		for range syllableCount {
			destination = append(destination, consonants[letters&15], vowels[letters>>4&7])
			letters >>= 7
		}
		destination = append(destination, ' ')
	}
	return destination[:end]
}
