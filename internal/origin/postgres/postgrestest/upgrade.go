package postgrestest

// UpgradeFrom runs pg_upgrade from old to s, which must be new. Both must be stopped.
func (s *Server) UpgradeFrom(old *Server, options ...string) error {
	return s.runProgram("pg_upgrade", append(options, "--username=postgres", "--no-sync",
		"--old-bindir", old.programDirectory, "--old-datadir", old.GetDataDirectory(), "--new-datadir", s.GetDataDirectory())...)
}
