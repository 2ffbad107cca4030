package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
)

const exportApplicationName = "lodestar-export"

// exportReader implements cdc.ExportReader.
type exportReader struct {
	connector *connector
	// standby is nil unless the rows are read from standby_url.
	primary, standby *catalogReader
	connections      []*pgconn.PgConn
}

// OpenExport implements cdc.Exporter.
func (s *session) OpenExport(ctx context.Context, server string, start cdc.Sequence) (_ cdc.ExportReader, err error) {
	e := &exportReader{connector: s.connector}
	addConnection := func(conn *pgconn.PgConn, err error) (*catalogReader, error) {
		if err != nil {
			return nil, err
		}
		e.connections = append(e.connections, conn)
		if err := s.labelConnection(ctx, conn); err != nil {
			return nil, err
		}
		return newCatalogReader(ctx, conn, s.searchPath, s.config.GetSlot())
	}
	e.primary, err = addConnection(connectToPrimary(ctx, s.config, s.getExportName(), rowSettings))
	if err == nil && server == host.ServerStandby {
		e.standby, err = addConnection(s.connectToStandby(ctx, pglogrepl.LSN(start)))
	}
	if err != nil {
		e.Close()
		return nil, err
	}
	return e, nil
}

// OpenTable implements cdc.ExportReader.
func (e *exportReader) OpenTable(family *cdc.Family) cdc.TableReader {
	f := getMapping(family)
	return &tableReader{connector: e.connector, family: f, pageReader: newPageReader(f, e.primary, e.standby)}
}

// CheckSession implements cdc.ExportReader. A restart of the server would have ended the connection.
func (e *exportReader) CheckSession(ctx context.Context, current cdc.Session) error {
	return current.(*session).checkSameServer(ctx, e.primary.conn)
}

// Close implements cdc.ExportReader.
func (e *exportReader) Close() {
	for _, conn := range e.connections {
		closeConnection(conn)
	}
}

// tableReader implements cdc.TableReader.
type tableReader struct {
	connector *connector
	family    *mapping.Family
	pageReader
}

// CountOverhead implements cdc.TableReader.
func (r *tableReader) CountOverhead(ctx context.Context) (int, error) {
	release, err := r.connector.reserveLocks(ctx, r.family, r.family.LockCounts.Table)
	if err != nil {
		return 0, err
	}
	defer release()
	overhead, err := r.countOverhead(ctx)
	return overhead, classifyError(r.family, err)
}

// ReadPage implements cdc.TableReader.
func (r *tableReader) ReadPage(ctx context.Context, rowCount int, visit func(origin.Write)) (isLast bool, _ error) {
	release, err := r.connector.reserveLocks(ctx, r.family, r.family.LockCounts.Table)
	if err != nil {
		return false, err
	}
	defer release()
	isLast, err = r.readPage(ctx, rowCount, func(texts [][]byte) {
		state := r.family.BuildWrite(texts)
		r.connector.checkRowPlacement(r.family, state.Key)
		visit(state)
	})
	return isLast, classifyError(r.family, err)
}

// connectToStandby returns a connection to a standby that has replayed past startLSN.
func (s *session) connectToStandby(ctx context.Context, startLSN pglogrepl.LSN) (*pgconn.PgConn, error) {
	if s.config.StandbyURL == "" {
		return nil, errors.New("origin.postgres.standby_url is not set")
	}
	primary, primaryErr := s.identifyServer(ctx, s.config.URL, s.server.endpoint.restrictOptions, requirePrimary)
	standby, standbyErr := s.identifyServer(ctx, s.config.StandbyURL)
	switch {
	case primaryErr != nil || standbyErr != nil:
		return nil, errors.Join(primaryErr, standbyErr)
	case standby.SystemID != primary.SystemID || standby.Timeline != primary.Timeline || standby.DBName != primary.DBName:
		return nil, fmt.Errorf("the standby has database %s of system %s on timeline %d, expected the primary's %s, %s and %d",
			standby.DBName, standby.SystemID, standby.Timeline, primary.DBName, primary.SystemID, primary.Timeline)
	}
	conn, err := connect(ctx, s.config, s.config.StandbyURL, exportApplicationName, rowSettings)
	if err != nil {
		return nil, err
	}
	isCurrent, err := queryText(ctx, conn, "SELECT pg_is_in_recovery() AND pg_last_wal_replay_lsn() > $1::pg_lsn", startLSN.String())
	if err == nil && isCurrent != "t" {
		err = fmt.Errorf("%w: standby_url is not a standby that has replayed past %v", host.ErrUnavailable, startLSN)
	}
	if err != nil {
		closeConnection(conn)
		return nil, err
	}
	return conn, nil
}

func (c *connector) identifyServer(ctx context.Context, serverURL string, adjustments ...func(*pgconn.Config)) (pglogrepl.IdentifySystemResult, error) {
	conn, err := connect(ctx, c.config, serverURL, exportApplicationName, replicationSettings, adjustments...)
	if err != nil {
		return pglogrepl.IdentifySystemResult{}, err
	}
	defer closeConnection(conn)
	return pglogrepl.IdentifySystem(ctx, conn)
}
