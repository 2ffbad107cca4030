package resp

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/security/auth"
)

const (
	// slowCommandThreshold is above Redis's 10 ms, because the duration includes the wait for other processes.
	slowCommandThreshold = 100 * time.Millisecond
	slowLogLength        = 128
	defaultSlowLogCount  = 10
	// An entry has the first maxSlowKeyBytes of the first maxSlowKeyCount keys.
	maxSlowKeyCount = 4
	maxSlowKeyBytes = 128
)

// slowEntry is a data command without its values and options.
type slowEntry struct {
	id       int
	endedAt  time.Time
	duration time.Duration
	// client is nil in an unused entry.
	client     *clientDescription
	definition *command
	keyCount   int
	keys       [maxSlowKeyCount][]byte
	keySizes   [maxSlowKeyCount]int
}

// slowLog is a ring of the last slow commands of all loops.
type slowLog struct {
	mutex   sync.Mutex // guards the fields below
	entries [slowLogLength]slowEntry
	nextID  int
}

// recordIfSlow takes a reply whose last byte has been encoded.
func (p *pipeline) recordIfSlow(r *reply) {
	if len(r.operations) == 0 {
		return
	}
	if duration := p.loop.getRoundTime().Sub(r.receivedAt); duration >= slowCommandThreshold {
		p.loop.server.slowLog.addEntry(r, duration, p.slot.description.Load())
	}
}

// addEntry reuses the buffers of the oldest entry, because every command is slow during an outage.
func (l *slowLog) addEntry(r *reply, duration time.Duration, client *clientDescription) {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	e := &l.entries[l.nextID%slowLogLength]
	e.id, e.endedAt, e.duration, e.client, e.definition, e.keyCount = l.nextID, now, duration, client, r.definition, len(r.operations)
	for index := range min(e.keyCount, maxSlowKeyCount) {
		key := r.operations[index].request.Key
		e.keys[index], e.keySizes[index] = append(e.keys[index][:0], key[:min(len(key), maxSlowKeyBytes)]...), len(key)
	}
	l.nextID++
}

// listEntriesLocked returns the entries that viewer may see, newest first.
func (l *slowLog) listEntriesLocked(viewer *auth.Grant) (entries []*slowEntry) {
	for id := l.nextID - 1; id >= max(l.nextID-slowLogLength, 0); id-- {
		if e := &l.entries[id%slowLogLength]; e.client != nil && e.client.isVisibleTo(viewer) {
			entries = append(entries, e)
		}
	}
	return entries
}

func (c *connection) handleSlowLog(arguments [][]byte) []byte {
	l := &c.server.slowLog
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries := l.listEntriesLocked(c.authentication.grant)
	switch subcommand := arguments[0]; {
	case isKeyword(subcommand, "LEN") && len(arguments) == 1:
		return appendInteger(nil, len(entries))
	case isKeyword(subcommand, "RESET") && len(arguments) == 1:
		if !c.canWrite() {
			return c.explainReadOnly(commands["slowlog"])
		}
		for _, e := range entries {
			e.client = nil
		}
		return okReply
	case isKeyword(subcommand, "GET"):
		return encodeSlowEntries(entries, arguments[1:])
	}
	return explainSubcommand("SLOWLOG", arguments[0], "GET [count], LEN or RESET")
}

func encodeSlowEntries(entries []*slowEntry, arguments [][]byte) []byte {
	count := defaultSlowLogCount
	if len(arguments) > 0 {
		var err error
		if count, err = strconv.Atoi(string(arguments[0])); err != nil || count < -1 {
			return appendErrorf(nil, "ERR count is %s, expected an integer of at least -1", quoteText(arguments[0]))
		}
	}
	if count >= 0 {
		entries = entries[:min(len(entries), count)]
	}
	output := appendArrayHeader(nil, len(entries))
	for _, e := range entries {
		output = appendInteger(appendInteger(appendArrayHeader(output, 6), e.id), int(e.endedAt.Unix()))
		words := e.listWords()
		output = appendBulks(appendArrayHeader(appendInteger(output, int(e.duration.Microseconds())), len(words)), words...)
		output = appendBulks(output, string(appendAddress(nil, e.client.remoteAddress)), e.client.name)
	}
	return output
}

func (e *slowEntry) listWords() []string {
	words := []string{strings.ToUpper(e.definition.name)}
	for index, key := range e.keys[:min(e.keyCount, maxSlowKeyCount)] {
		word := string(key)
		if omittedBytes := e.keySizes[index] - len(key); omittedBytes > 0 {
			word += fmt.Sprintf("... (%d more bytes)", omittedBytes)
		}
		words = append(words, word)
	}
	if e.keyCount > maxSlowKeyCount {
		words = append(words, fmt.Sprintf("... (%d more arguments)", e.keyCount-maxSlowKeyCount))
	}
	return words
}
