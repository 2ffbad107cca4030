package postgrestest

import (
	"errors"
	"os"
	"regexp"
	"strconv"
	"strings"
)

// StatementLogSettings are what CountLoggedReads needs.
var StatementLogSettings = []string{"log_statement = all", "log_line_prefix = '%p %n '"}

// loggedQueryPattern matches the process ID, the time and the keys of a read in the server's log.
var loggedQueryPattern = regexp.MustCompile(`(?m)^(\d+) (\d+)\.(\d+) LOG:  execute <unnamed>: SELECT \*, .*SELECT "id".* ANY .*\n.*DETAIL:  [pP]arameters: \$1 = '(.*)'$`)

// findLoggedReads applies loggedQueryPattern only to the statements that may match. On a whole log it takes many seconds.
func findLoggedReads(content []byte) (matches [][]string) {
	previous := ""
	for line := range strings.Lines(string(content)) {
		if strings.Contains(previous, "execute <unnamed>: SELECT *, ") {
			matches = append(matches, loggedQueryPattern.FindAllStringSubmatch(previous+line, 1)...)
		}
		previous = line
	}
	return matches
}

// FindReaderProcessID returns the process ID of the backend of the last read that CountLoggedReads counts.
func (s *Server) FindReaderProcessID() (int, error) {
	content, err := os.ReadFile(s.GetLogPath())
	if err != nil {
		return 0, err
	}
	matches := findLoggedReads(content)
	if len(matches) == 0 {
		return 0, errors.New("the server's log has no read, expected at least one")
	}
	return strconv.Atoi(matches[len(matches)-1][1])
}

// CountLoggedReads returns the keys that an origin read by a column id, and the most in any 1,000 consecutive milliseconds.
func (s *Server) CountLoggedReads() (total, peak int, err error) {
	content, err := os.ReadFile(s.GetLogPath())
	if err != nil {
		return 0, 0, err
	}
	countsByMillisecond := map[int]int{}
	for _, match := range findLoggedReads(content) {
		millisecond, err := strconv.Atoi(match[2] + match[3])
		if err != nil {
			return 0, 0, err
		}
		countsByMillisecond[millisecond] += strings.Count(match[4], ",") + 1
	}
	for start, count := range countsByMillisecond {
		sum := 0
		for millisecond := start; millisecond < start+1000; millisecond++ {
			sum += countsByMillisecond[millisecond]
		}
		total, peak = total+count, max(peak, sum)
	}
	return total, peak, nil
}
