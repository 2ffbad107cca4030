package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
)

// statementTimeout bounds a connection attempt, and each statement that the server does not bound.
const statementTimeout = 10 * time.Second

// sessionSettings make a value's text the same whether it is decoded, read or exported.
var sessionSettings = map[string]string{
	"client_encoding": "UTF8", "DateStyle": "ISO, MDY", "IntervalStyle": "postgres", "TimeZone": "UTC",
	"extra_float_digits": "3", "bytea_output": "hex", "row_security": "off", "jit": "off",
	"default_transaction_isolation": "read committed", "idle_session_timeout": "0", "statement_timeout": "0",
}

// connect opens a connection to serverURL whose settings override sessionSettings.
// It reads the password file each time, so that a rotation needs no restart.
func connect(ctx context.Context, c *config.Postgres, serverURL, applicationName string, settings map[string]string) (*pgconn.PgConn, error) {
	parsed, err := pgconn.ParseConfig(serverURL)
	if err != nil {
		return nil, err
	}
	if c.PasswordFile != "" {
		content, err := os.ReadFile(c.PasswordFile)
		if err != nil {
			return nil, fmt.Errorf("read password_file: %w", err)
		}
		parsed.Password = strings.TrimRight(strings.TrimPrefix(string(content), "\ufeff"), "\r\n")
	}
	// Names of settings ignore case, and the environment's PGTZ arrives as "timezone".
	maps.DeleteFunc(parsed.RuntimeParams, func(name, _ string) bool {
		for fixedName := range sessionSettings {
			if strings.EqualFold(name, fixedName) {
				return true
			}
		}
		return false
	})
	maps.Copy(parsed.RuntimeParams, sessionSettings)
	maps.Copy(parsed.RuntimeParams, settings)
	parsed.RuntimeParams["application_name"] = applicationName
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	return pgconn.ConnectConfig(ctx, parsed)
}

func closeConnection(conn *pgconn.PgConn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = conn.Close(ctx) // The socket is closed either way.
}

// queryText returns the first value of a statement's result, which is empty for NULL or no row.
func queryText(ctx context.Context, conn *pgconn.PgConn, statement string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	result := conn.ExecParams(ctx, statement, encodeArguments(arguments), nil, nil, nil).Read()
	if result.Err != nil || len(result.Rows) == 0 {
		return "", result.Err
	}
	return string(result.Rows[0][0]), nil
}

// queryObject decodes a statement's first row into the fields of target that have
// the names of its columns, and reports whether there was a row.
func queryObject(ctx context.Context, conn *pgconn.PgConn, target any, statement string, arguments ...string) (bool, error) {
	text, err := queryText(ctx, conn, "SELECT to_json(result) FROM ("+statement+") result", arguments...)
	if err != nil || text == "" {
		return false, err
	}
	return true, json.Unmarshal([]byte(text), target)
}

func encodeArguments(arguments []string) [][]byte {
	values := make([][]byte, len(arguments))
	for index, argument := range arguments {
		values[index] = append([]byte{}, argument...)
	}
	return values
}

// getStatementError returns err if the server rejected one statement and the connection remains usable.
func getStatementError(err error) *pgconn.PgError {
	if failure, _ := errors.AsType[*pgconn.PgError](err); failure != nil && failure.SeverityUnlocalized == "ERROR" {
		return failure
	}
	return nil
}

func quoteIdentifier(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

var arrayEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// formatArray returns the text of an array parameter.
func formatArray(elements []string) string {
	var text strings.Builder
	text.WriteByte('{')
	for index, element := range elements {
		if index > 0 {
			text.WriteByte(',')
		}
		text.WriteString(`"` + arrayEscaper.Replace(element) + `"`)
	}
	return text.String() + "}"
}
