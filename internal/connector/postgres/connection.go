package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/connector/postgres/protocol"
)

const (
	// statementTimeout bounds a connection attempt, and each statement that the server does not bound.
	statementTimeout = 10 * time.Second
	// defaultHostTimeout bounds the attempt on each host of a URL without connect_timeout.
	defaultHostTimeout = 4 * time.Second
)

// SQLSTATEs.
const (
	codeDivisionByZero        = "22012"
	codeUniqueViolation       = "23505"
	classInvalidAuthorization = "28"
	classInvalidName          = "3F"
	classAccessRuleViolation  = "42"
	codeInsufficientPrivilege = "42501"
	codeUndefinedObject       = "42704"
	codeUndefinedFunction     = "42883"
	codeTooManyConnections    = "53300"
	codeSlotInvalidated       = "55000"
	codeObjectInUse           = "55006"
	codeLockNotAvailable      = "55P03"
	codeQueryCanceled         = "57014"
	codeWALRemoved            = "58P01"
)

// sessionSettings are what the origin's protocol and the syntax of its parameters need, and undo defaults that would
// end a session. They also reach the defaults and triggers of a write, which must store what they do in an ordinary session.
var sessionSettings = map[string]string{
	"client_encoding": "UTF8", "array_nulls": "on", "jit": "off", "client_min_messages": "warning",
	"idle_session_timeout": "0", "statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0",
}

// querySettings are for all connections but the writer's. No object that another role can create is on their path,
// so the planner must not inline the functions of a CHECK constraint, whose bodies may need another.
// They read tables and catalogs by index whatever their statistics say, because a permit pays for one row.
var querySettings = mergeSettings(map[string]string{
	"search_path": "pg_catalog, pg_temp", "constraint_exclusion": "off", "row_security": "off", "default_transaction_isolation": "read committed",
	"enable_seqscan": "off", "enable_bitmapscan": "off", "enable_indexscan": "on", "enable_tidscan": "on", "enable_partition_pruning": "on", "max_parallel_workers_per_gather": "0",
}, mapping.OutputSettings)

// ignoredParameters are those of libpq that pgconn lacks, and that change neither the server nor the security of a connection.
var ignoredParameters = []string{
	"keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "tcp_user_timeout", "fallback_application_name", "sslcompression", "load_balance_hosts",
}

func extendQuerySettings(settings map[string]string) map[string]string {
	return mergeSettings(settings, querySettings)
}

func mergeSettings(settings, overrides map[string]string) map[string]string {
	maps.Copy(settings, overrides)
	return settings
}

var errPasswordFile = errors.New("read password_file")

// parseURL returns the options of a connection whose settings override sessionSettings. It reads the password
// file each time, so that a rotation needs no restart. The server rejects any unknown parameter by its name.
func parseURL(c *config.Postgres, serverURL, applicationName string, settings map[string]string) (*pgconn.Config, error) {
	parsed, err := pgconn.ParseConfig(serverURL)
	if err != nil {
		return nil, err
	}
	if c.PasswordFile != "" {
		content, err := os.ReadFile(c.PasswordFile)
		if err != nil {
			// The attempt fails only after the host's name is resolved, so that a session can still check its address.
			parsed.DialFunc = func(context.Context, string, string) (net.Conn, error) {
				return nil, fmt.Errorf("%w: %w", errPasswordFile, err)
			}
		}
		parsed.Password = strings.TrimRight(strings.TrimPrefix(string(content), "\ufeff"), "\r\n")
	}
	maps.DeleteFunc(parsed.RuntimeParams, func(name, value string) bool {
		name = strings.ToLower(name)
		return sessionSettings[name] != "" || settings[name] != "" || slices.Contains(ignoredParameters, name) || name == "gssencmode" && value != "require"
	})
	maps.Copy(parsed.RuntimeParams, sessionSettings)
	maps.Copy(parsed.RuntimeParams, settings)
	parsed.RuntimeParams["application_name"] = applicationName
	parsed.BuildFrontend = protocol.BuildLimitedFrontend
	parsed.ConnectTimeout = cmp.Or(parsed.ConnectTimeout, defaultHostTimeout)
	parsed.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		return errors.Join(restoreSettings(ctx, conn, settings), disableTransactionTimeout(ctx, conn))
	}
	return parsed, nil
}

// restoreSettings returns sessionSettings and settings to their startup values, which a login trigger can have overridden.
func restoreSettings(ctx context.Context, conn *pgconn.PgConn, settings map[string]string) error {
	names := slices.AppendSeq(slices.Collect(maps.Keys(sessionSettings)), maps.Keys(settings))
	names = slices.DeleteFunc(names, func(name string) bool { return name == "replication" })
	return conn.Exec(ctx, "RESET "+strings.Join(names, "; RESET ")).Close()
}

// disableTransactionTimeout is not in sessionSettings, because a server rejects a parameter that it lacks.
func disableTransactionTimeout(ctx context.Context, conn *pgconn.PgConn) error {
	if !hasTransactionTimeout(conn) {
		return nil
	}
	return conn.Exec(ctx, "SET transaction_timeout = 0").Close()
}

func hasTransactionTimeout(conn *pgconn.PgConn) bool {
	const firstVersion = 17
	return getMajorVersion(conn) >= firstVersion
}

// connect opens a connection to serverURL, after each of adjustments has changed its options.
func connect(ctx context.Context, c *config.Postgres, serverURL, applicationName string, settings map[string]string, adjustments ...func(*pgconn.Config)) (*pgconn.PgConn, error) {
	options, err := parseURL(c, serverURL, applicationName, settings)
	if err != nil {
		return nil, err
	}
	for _, adjust := range adjustments {
		adjust(options)
	}
	ctx, cancel := context.WithTimeout(ctx, statementTimeout+options.ConnectTimeout*time.Duration(len(options.Fallbacks)))
	defer cancel()
	return pgconn.ConnectConfig(ctx, options)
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
	result := conn.ExecParams(ctx, statement, encodeArguments(arguments...), nil, nil, nil).Read()
	if result.Err != nil || len(result.Rows) == 0 {
		return "", result.Err
	}
	return string(result.Rows[0][0]), nil
}

// querySimpleText returns the first value of a statement that has one. It also works on a replication connection.
func querySimpleText(ctx context.Context, conn *pgconn.PgConn, statement string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	results, err := conn.Exec(ctx, statement).ReadAll()
	if err != nil {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}

// queryObject decodes a statement's first row into the fields of target that have the names of its columns.
func queryObject(ctx context.Context, conn *pgconn.PgConn, target any, statement string, arguments ...string) error {
	text, err := queryText(ctx, conn, "SELECT to_json(result) FROM ("+statement+") result", arguments...)
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(text), target)
}

func encodeArguments(arguments ...string) [][]byte {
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

// hasCode reports whether err is an error of the server whose SQLSTATE starts with one of prefixes.
func hasCode(err error, prefixes ...string) bool {
	failure, _ := errors.AsType[*pgconn.PgError](err)
	return failure != nil && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(failure.Code, prefix) })
}
