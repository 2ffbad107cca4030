package postgrestest

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestServersFromOneTemplateHaveDistinctSystemIdentifiers(t *testing.T) {
	isUsed := map[string]bool{}
	for range 3 {
		conn, err := pgconn.Connect(t.Context(), StartForShortTest(t).GetURL())
		if err != nil {
			t.Fatal(err)
		}
		result := conn.ExecParams(t.Context(), "SELECT system_identifier FROM pg_control_system()", nil, nil, nil, nil).Read()
		if err := conn.Close(t.Context()); err != nil || result.Err != nil {
			t.Fatal(err, result.Err)
		}
		systemID := string(result.Rows[0][0])
		if isUsed[systemID] {
			t.Fatalf("two servers have the system identifier %s", systemID)
		}
		isUsed[systemID] = true
	}
}
